package dev.trivet.session.statement;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.AccessCommand;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.NameResolver;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One GRANT or REVOKE of privileges. Only an object's owner has grant options. */
record PrivilegeGrant(StatementContext context, AccessCommand.GrantPrivileges grant) {
  Result applyGrant() {
    String command = grant.granted() ? "GRANT" : "REVOKE";
    Transaction _ = context.beginWrite(command);
    List<CatalogObject> objects = grant.names().stream().flatMap(this::resolveObjects).toList();
    List<String> grantees =
        grant.grantees().stream().map(new UserCommands(context)::resolveGrantee).toList();
    for (CatalogObject object : objects) {
      Set<Privilege> privileges = resolvePrivileges(object.kind());
      if (context.isOwner(object)) {
        updateAcl(object, grantees, privileges);
      } else {
        reportMissingGrantOption(object);
      }
    }
    return Result.ofTag(command);
  }

  private void updateAcl(CatalogObject object, List<String> grantees, Set<Privilege> privileges) {
    context.requireOwner(object);
    Acl previous = object.findAcl(context.getState()).orElseThrow();
    Acl acl = previous;
    for (String grantee : grantees) {
      acl = acl.withPrivileges(grantee, privileges, grant.granted());
    }
    context.getAccessChanges().setAcl(object, previous, acl);
  }

  /** As in PostgreSQL, it is only a warning for a user who has some privilege on {@code object}. */
  private void reportMissingGrantOption(CatalogObject object) {
    if (!context.hasAnyPrivilege(object)) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for " + object.describeObject(context.getState()));
    }
    context
        .getSession()
        .client()
        .sendWarning(
            grant.granted() ? SqlState.PRIVILEGE_NOT_GRANTED : SqlState.PRIVILEGE_NOT_REVOKED,
            "no privileges %s for \"%s\""
                .formatted(grant.granted() ? "were granted" : "could be revoked", object.name()));
  }

  private Stream<CatalogObject> resolveObjects(QualifiedName name) {
    NameResolver names = context.getNames();
    return switch (grant.target()) {
      case RELATIONS ->
          new SchemaCommands(context)
              .findExisting(name, false, "relation").map(CatalogObject::ofRelation).stream();
      case SCHEMAS -> Stream.of(names.resolveSchema(name.name()));
      case ALL_RELATIONS_IN_SCHEMAS -> {
        context.requirePrivilege(names.resolveSchema(name.name()), Privilege.USAGE);
        yield context.getState().listRelations(name.name()).stream().map(CatalogObject::ofRelation);
      }
      case DATABASES -> {
        if (!name.name().equals(CatalogObject.DATABASE.name())) {
          throw new TrivetException(
              SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
        }
        yield Stream.of(CatalogObject.DATABASE);
      }
    };
  }

  private Set<Privilege> resolvePrivileges(CatalogObject.Kind kind) {
    return grant.privileges().isEmpty()
        ? kind.getPrivileges()
        : grant.privileges().stream()
            .map(name -> resolvePrivilege(name, kind))
            .collect(Collectors.toSet());
  }

  private static Privilege resolvePrivilege(String name, CatalogObject.Kind kind) {
    Privilege privilege =
        Arrays.stream(Privilege.values())
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.SYNTAX_ERROR, "unrecognized privilege type " + name));
    if (!kind.getPrivileges().contains(privilege)) {
      throw new TrivetException(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type %s for %s".formatted(name, kind.name().toLowerCase(Locale.ROOT)));
    }
    return privilege;
  }
}

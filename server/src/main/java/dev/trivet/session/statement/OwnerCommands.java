package dev.trivet.session.statement;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Permission;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Roles;
import dev.trivet.catalog.Schema;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.AccessCommand;
import dev.trivet.sql.ast.RoleName;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** OWNER TO, REASSIGN OWNED and DROP OWNED. */
record OwnerCommands(StatementContext context) {
  /** Returns a role of which the user is a member. */
  String resolveOwnRole(RoleName role) {
    String name = new UserCommands(context).resolveRole(role);
    if (!context.isMember(name)) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"" + name + "\"");
    }
    if (!name.equals(context.getUserName())) {
      Roles.getEffectiveRoles(context.getState().users(), context.getUserName())
          .forEach(context.getAccessChanges()::requireRole);
    }
    return name;
  }

  /** Only a superuser can give an object to a role that could not have created it. */
  void setOwner(CatalogObject object, RoleName role) {
    String owner = resolveOwnRole(role);
    if (object.kind() == CatalogObject.Kind.SCHEMA) {
      context.requirePrivilege(CatalogObject.DATABASE, Privilege.CREATE);
    } else if (!context.getUser().superuser()) {
      context.requirePermission(
          new Permission(
              owner,
              CatalogObject.ofSchema(object.getSchemaName(context.getState())),
              Privilege.CREATE));
    }
    updateAcl(object, acl -> acl.withOwner(owner));
  }

  Result setSchemaOwner(AccessCommand.SetSchemaOwner alter) {
    Transaction _ = context.beginWrite("ALTER SCHEMA");
    CatalogObject schema = context.getNames().resolveSchema(alter.name());
    context.requireOwner(schema);
    setOwner(schema, alter.owner());
    return Result.ofTag("ALTER SCHEMA");
  }

  Result reassignOwned(AccessCommand.ReassignOwned reassign) {
    Transaction _ = context.beginWrite("REASSIGN OWNED");
    String newOwner = resolveOwnRole(reassign.newOwner());
    for (CatalogObject object :
        findOwned(reassign.roles().stream().map(this::resolveOwnRole).toList())) {
      updateAcl(object, acl -> acl.withOwner(newOwner));
    }
    return Result.ofTag("REASSIGN OWNED");
  }

  /** Also revokes the roles' privileges on all other objects. */
  Result dropOwned(AccessCommand.DropOwned drop) {
    Transaction transaction = context.beginWrite("DROP OWNED");
    List<String> roles = drop.roles().stream().map(this::resolveOwnRole).toList();
    List<CatalogObject> owned = findOwned(roles);
    owned.forEach(context::requireOwner);
    owned.forEach(context.getAccessChanges()::requireAcl);
    Stream.concat(Stream.of(CatalogObject.DATABASE), streamObjects())
        .forEach(object -> updateAcl(object, acl -> acl.withoutGrantees(roles)));
    new AccessCommands(context)
        .dropObjects(
            transaction,
            selectNames(owned, CatalogObject.Kind.RELATION),
            selectNames(owned, CatalogObject.Kind.SCHEMA),
            drop.cascade());
    return Result.ofTag("DROP OWNED");
  }

  private void updateAcl(CatalogObject object, UnaryOperator<Acl> update) {
    Acl previous = getAcl(object);
    Acl acl = update.apply(previous);
    if (!acl.equals(previous)) {
      context.getAccessChanges().setAcl(object, previous, acl);
    }
  }

  /** Temporary objects stay with their sessions. */
  private List<CatalogObject> findOwned(List<String> roles) {
    return streamObjects()
        .filter(object -> !Schema.isTemporary(object.getSchemaName(context.getState())))
        .filter(object -> roles.contains(getAcl(object).owner()))
        .toList();
  }

  private Stream<CatalogObject> streamObjects() {
    CatalogState state = context.getState();
    return state.schemas().definitions().keySet().stream()
        .flatMap(
            name ->
                Stream.concat(
                    Stream.of(CatalogObject.ofSchema(name)),
                    state.listRelations(name).stream().map(CatalogObject::ofRelation)));
  }

  private Acl getAcl(CatalogObject object) {
    return object.findAcl(context.getState()).orElseThrow();
  }

  private static List<String> selectNames(List<CatalogObject> objects, CatalogObject.Kind kind) {
    return objects.stream()
        .filter(object -> object.kind() == kind)
        .map(CatalogObject::name)
        .toList();
  }
}

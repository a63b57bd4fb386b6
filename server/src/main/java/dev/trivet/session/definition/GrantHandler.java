package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** GRANT and REVOKE of privileges on relations, schemas or the database. */
public record GrantHandler(Statement.Grant grant) implements DefinitionHandler {
  @Override
  public String getTag() {
    return grant.change().revoke() ? "REVOKE" : "GRANT";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    Map<Long, CatalogObject> objects = new LinkedHashMap<>();
    grant.names().stream()
        .flatMap(name -> streamObjects(name, context))
        .forEach(object -> objects.put(object.id(), object));
    PrivilegeEdits edits = PrivilegeEdits.resolveGrantees(grant.change(), context);
    // A new owner becomes the grantor of the former one's grants, which a REVOKE would then miss.
    objects.keySet().forEach(transaction.getObjectChanges()::requireOwner);
    // A copy with the grants could take the name of an object.
    objects.values().stream()
        .filter(edits::mayRevokeGrant)
        .forEach(object -> transaction.getObjectChanges().requireName(object.id()));
    transaction
        .getObjectChanges()
        .editObjects(
            objects.values().stream()
                .map(
                    object ->
                        new ObjectEdit.EditAcl(
                            object.id(),
                            edits.createEdit(
                                findGrantorIds(
                                    object, edits.listPrivileges(object.getKind()), context))))
                .toList());
  }

  private Stream<? extends CatalogObject> streamObjects(
      QualifiedName name, DefinitionContext context) {
    TimeSlice.checkpoint();
    CatalogObject named = context.getResolver().getObject(grant.kind(), name);
    if (!grant.allTables()) {
      return Stream.of(named);
    }
    context.getAccess().checkPrivilege(named, Privilege.USAGE);
    context
        .getAccess()
        .checkNoNewObjects(
            object ->
                object instanceof StoredRelation relation && relation.getSchemaId() == named.id());
    return context.getSnapshot().getState().listRelations(named.id()).stream();
  }

  /** As in PostgreSQL, a missing grant option is only a warning if the role has some privilege. */
  private Map<Privilege, Long> findGrantorIds(
      CatalogObject object, Collection<Privilege> privileges, DefinitionContext context) {
    Map<Privilege, Long> grantorIds = context.getAccess().checkGrant(object, privileges);
    if (grantorIds.isEmpty() || grantorIds.size() < grant.change().privileges().size()) {
      boolean revoke = grant.change().revoke();
      context.sendWarning(
          revoke ? SqlState.PRIVILEGE_NOT_REVOKED : SqlState.PRIVILEGE_NOT_GRANTED,
          "%s privileges %s for \"%s\""
              .formatted(
                  grantorIds.isEmpty() ? "no" : "not all",
                  revoke ? "could be revoked" : "were granted",
                  object.name()));
    }
    return grantorIds;
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** DROP OWNED: drops the roles' relations and schemas, and revokes their grants. */
public record DropOwnedHandler(Statement.DropOwned drop) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "DROP OWNED";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    List<Long> roleIds =
        drop.roles().stream().map(name -> context.resolveRole(name, Privilege.USAGE).id()).toList();
    for (long roleId : roleIds) {
      context.getAccess().checkNoNewObjects(object -> object.getOwnerId() == roleId);
      context.getAccess().checkNoNewObjects(object -> object.getAcl().refersToRole(roleId));
    }
    CatalogState state = context.getSnapshot().getState();
    List<Schema> schemas =
        state.database().schemas().stream()
            .filter(schema -> !schema.isTemporary() && roleIds.contains(schema.getOwnerId()))
            .toList();
    schemas.forEach(schema -> transaction.getObjectChanges().requireOwner(schema.id()));
    List<StoredRelation> relations =
        state
            .streamRelations()
            .filter(relation -> roleIds.contains(relation.getOwnerId()))
            .sorted(Comparator.comparing(StoredRelation::getKey))
            .toList();
    relations.forEach(relation -> transaction.getObjectChanges().requireOwner(relation.id()));
    new RelationChanges(context, transaction).dropObjects(schemas, relations, drop.cascade());
    transaction
        .getObjectChanges()
        .editObjects(
            roleIds.stream()
                .map(roleId -> createRevocation(roleId, context, transaction))
                .toList());
  }

  /** Membership in a role gives no right to revoke what other owners have granted to it. */
  private static ObjectEdit createRevocation(
      long roleId, DefinitionContext context, Transaction transaction) {
    List<Long> objectIds = new ArrayList<>();
    for (CatalogObject object : context.getSnapshot().getState().streamObjects().toList()) {
      if (object.getOwnerId() == roleId || !object.getAcl().refersToRole(roleId)) {
        continue;
      }
      if (context.getAccess().hasPrivilege(object, Privilege.OWN)) {
        context.getAccess().checkPrivilege(object, Privilege.OWN);
        transaction.getObjectChanges().requireOwner(object.id());
        transaction.getObjectChanges().requireName(object.id());
        objectIds.add(object.id());
      } else {
        context.sendWarning(
            SqlState.PRIVILEGE_NOT_REVOKED,
            "no privileges could be revoked for \"" + object.name() + "\"");
      }
    }
    return new ObjectEdit.RevokeAll(roleId, objectIds);
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.Acl;
import dev.trivet.catalog.AclEdit;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;
import java.util.Objects;

/** UNDROP TABLE, which restores the table of that name that was dropped last. */
public record UndropTableHandler(QualifiedName name) implements DefinitionHandler {
  public record Target(Schema schema, TableHistory.DroppedTable dropped) {}

  @Override
  public String getTag() {
    return "UNDROP TABLE";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    Target target = getTarget(context);
    Table table = target.dropped.table();
    AccessControl access = context.getAccess();
    access.checkPrivilege(table, Privilege.OWN);
    access.checkPrivilege(target.schema, Privilege.CREATE);
    Precondition.SameDrop.findDrop(transaction.getCommittedState(), table.id())
        .ifPresent(transaction::addPrecondition);
    transaction
        .getObjectChanges()
        .undropTable(
            table,
            target.schema.id(),
            access.getRole().id(),
            target.dropped.withdrawnLabelIds().size());
    restorePublicGrants(table, context, transaction);
  }

  /** {@code UndropTable} omits these, and stored entries must replay unchanged. */
  private static void restorePublicGrants(
      Table table, DefinitionContext context, Transaction transaction) {
    long ownerId =
        context
            .getSnapshot()
            .getState()
            .findRole(table.getOwnerId())
            .orElse(context.getAccess().getRole())
            .id();
    List<Acl.Grant> grants =
        table.getAcl().grants().stream()
            .filter(grant -> grant.granteeId() == ObjectIds.PUBLIC_ROLE)
            .map(
                grant ->
                    grant.grantorId() == table.getOwnerId()
                        ? new Acl.Grant(grant.granteeId(), ownerId, grant.privilege(), false)
                        : grant)
            .toList();
    if (!grants.isEmpty()) {
      // With cascade, a grant whose grantor was dropped is left out.
      AclEdit edit = new AclEdit(grants, false, true);
      transaction.getObjectChanges().editObjects(List.of(new ObjectEdit.EditAcl(table.id(), edit)));
    }
  }

  /** Returns the table that the statement restores, and its schema. */
  public Target getTarget(DefinitionContext context) {
    for (Schema schema : context.getResolver().listSchemas(name)) {
      List<Table> tables = context.getResolver().listDroppedTables(schema, name);
      if (!tables.isEmpty()) {
        TableHistory history =
            context.getSnapshot().getState().retention().getHistory(tables.getFirst().id());
        return new Target(schema, Objects.requireNonNull(history.dropped()));
      }
    }
    context.getResolver().checkSchemaExists(name);
    throw new SqlException(
        SqlState.UNDEFINED_TABLE,
        "no dropped table \"%s\" is retained; see system.retention".formatted(name),
        name.position());
  }
}

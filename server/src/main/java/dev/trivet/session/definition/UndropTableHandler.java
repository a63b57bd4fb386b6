package dev.trivet.session.definition;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import java.util.List;

/** UNDROP TABLE, which restores the table of that name that was dropped last. */
public record UndropTableHandler(QualifiedName name) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "UNDROP TABLE";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    for (Schema schema : context.getResolver().listSchemas(name)) {
      List<Table> tables = context.getResolver().listDroppedTables(schema, name);
      if (!tables.isEmpty()) {
        AccessControl access = context.getAccess();
        access.checkPrivilege(tables.getFirst(), Privilege.OWN);
        access.checkPrivilege(schema, Privilege.CREATE);
        Precondition.SameDrop.findDrop(transaction.getCommittedState(), tables.getFirst().id())
            .ifPresent(transaction::addPrecondition);
        transaction
            .getObjectChanges()
            .undropTable(tables.getFirst(), schema.id(), access.getRole().id());
        return;
      }
    }
    context.getResolver().checkSchemaExists(name);
    throw new SqlException(
        SqlState.UNDEFINED_TABLE,
        "no dropped table \"%s\" is retained; see system.retention".formatted(name),
        name.position());
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;

/** ALTER SCHEMA with RENAME TO. */
public record RenameSchemaHandler(Statement.RenameSchema rename) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER SCHEMA";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    Schema schema = context.getResolver().getSchema(rename.name());
    context.getAccess().checkPrivilege(schema, Privilege.OWN);
    CreateSchemaHandler.checkNewName(rename.newName(), context);
    transaction.getObjectChanges().renameSchema(schema, rename.newName());
  }
}

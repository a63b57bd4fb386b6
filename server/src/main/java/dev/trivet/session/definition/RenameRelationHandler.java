package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.NameResolver;

/** ALTER TABLE or ALTER VIEW with RENAME TO. As in PostgreSQL, the former accepts a view too. */
public record RenameRelationHandler(Statement.RenameRelation rename) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER " + rename.kind();
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    RelationChanges changes = new RelationChanges(context, transaction);
    StoredRelation relation =
        changes.findExisting(rename.name(), rename.ifExists(), "relation").orElse(null);
    if (relation == null) {
      return;
    }
    context.getAccess().checkPrivilege(relation, Privilege.OWN);
    context
        .getAccess()
        .checkPrivilege(context.getSnapshot().getState().getSchema(relation), Privilege.CREATE);
    switch (relation) {
      case Table table ->
          transaction.renameTable(
              NameResolver.requireKind(table, rename.kind()).id(), rename.newName());
      case View view -> transaction.getObjectChanges().renameView(view, rename.newName());
    }
  }
}

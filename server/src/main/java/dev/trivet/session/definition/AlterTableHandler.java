package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.Privilege;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import java.util.List;

/** ALTER TABLE that changes columns. */
public record AlterTableHandler(Statement.AlterTable alter) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "ALTER " + alter.kind().formatTag();
  }

  @Override
  public List<QualifiedName> listTargets() {
    return List.of(alter.table());
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    if (new RelationChanges(context, transaction)
        .findExisting(alter.table(), alter.ifExists(), "relation")
        .isPresent()) {
      long tableId = context.resolveTable(alter.table(), Privilege.OWN).id();
      CatalogObject _ = context.getResolver().getObject(alter.kind(), alter.table());
      alter
          .alterations()
          .forEach(new TableAlteration(context, transaction, tableId)::applyAlteration);
    }
  }
}

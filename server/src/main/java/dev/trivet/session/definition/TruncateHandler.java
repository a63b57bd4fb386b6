package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import java.util.List;

/** TRUNCATE. */
public record TruncateHandler(Statement.Truncate truncate) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "TRUNCATE TABLE";
  }

  @Override
  public List<QualifiedName> listTargets() {
    return truncate.tables();
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    truncate.tables().forEach(context.getResolver()::checkSchemaExists);
    for (QualifiedName name : truncate.tables()) {
      long tableId = context.resolveTable(name, Privilege.TRUNCATE).id();
      transaction.truncateTable(tableId);
      transaction.getLabeledLoads().recordTruncation(tableId);
    }
  }
}

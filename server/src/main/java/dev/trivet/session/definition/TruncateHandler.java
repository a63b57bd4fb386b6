package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;

/** TRUNCATE. */
public record TruncateHandler(Statement.Truncate truncate) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "TRUNCATE TABLE";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    truncate
        .tables()
        .forEach(
            name -> transaction.truncateTable(context.resolveTable(name, Privilege.TRUNCATE).id()));
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;

/** CREATE TABLE with a column list. */
public record CreateTableHandler(Statement.CreateTable create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE TABLE";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    new RelationChanges(context, transaction)
        .prepareCreation(create.table(), create.ifNotExists())
        .ifPresent(
            properties -> {
              TableDefinition definition =
                  TableDefinitions.define(
                      create, name -> context.resolveTable(name, Privilege.SELECT));
              transaction.createTable(definition.name(), definition.layout(), properties);
            });
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.Privilege;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.List;

/** CREATE TABLE with a column list. */
public record CreateTableHandler(Statement.CreateTable create) implements DefinitionHandler {
  @Override
  public String getTag() {
    return "CREATE TABLE";
  }

  @Override
  public List<QualifiedName> listTargets() {
    return List.of(create.table());
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    RelationChanges changes = new RelationChanges(context, transaction);
    changes
        .prepareCreation(create.table(), create.ifNotExists())
        .ifPresent(
            schema -> {
              TableDefinition definition =
                  TableDefinitions.define(
                      create, name -> context.resolveTable(name, Privilege.SELECT));
              changes.createTable(schema, definition, create.commitAction());
            });
  }
}

package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.KeyConstraint;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.TableConstraints.ColumnDefault;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.KeyDefinition;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
              Table table = changes.createTable(schema, definition, create.commitAction());
              addConstraints(context, transaction, table.id());
            });
  }

  private void addConstraints(DefinitionContext context, Transaction transaction, long tableId) {
    List<Alteration> alterations = new ArrayList<>();
    Map<String, ColumnDefault> copiedDefaults = new HashMap<>();
    List<KeyDefinition> keys = new ArrayList<>();
    for (Statement.TableElement element : create.columns()) {
      switch (element) {
        case KeyDefinition key -> keys.add(key);
        case Statement.ColumnDefinition column -> {
          keys.addAll(column.keys());
          if (column.defaultSql() != null) {
            alterations.add(new Alteration.SetDefault(column.name(), column.defaultSql()));
          }
        }
        case Statement.LikeTable like -> {
          Table source = context.resolveTable(like.table(), Privilege.SELECT);
          transaction.getObjectChanges().recordDefinitionCopy(source.id());
          TableConstraints copied = source.getConstraints();
          copiedDefaults.putAll(like.copiesDefaults() ? copied.defaults() : Map.of());
          copied.keys().stream()
              .filter(key -> like.copiesKeys() && key.reference() == null)
              .forEach(
                  key ->
                      keys.add(
                          new KeyDefinition(
                              null, key.kind(), key.columnNames(), key.timing(), null)));
        }
      }
    }
    selectKeys(keys).forEach(key -> alterations.add(new Alteration.AddKey(key)));
    if (!alterations.isEmpty() || !copiedDefaults.isEmpty()) {
      try (CatalogSnapshot staged = transaction.openStagedSnapshot()) {
        TableAlteration alteration =
            new TableAlteration(context.withState(staged.getState()), transaction, tableId);
        copiedDefaults.forEach(alteration::setDefault);
        var _ = alteration.applyAlterations(alterations);
      }
    }
  }

  /** Puts foreign keys last, since they may refer to the others, and omits a repeated UNIQUE. */
  private static List<KeyDefinition> selectKeys(List<KeyDefinition> keys) {
    Set<List<String>> columnLists = new HashSet<>();
    List<KeyDefinition> selected = new ArrayList<>();
    for (KeyDefinition key :
        keys.stream().sorted(Comparator.comparing(KeyDefinition::kind)).toList()) {
      if (columnLists.add(key.columnNames())
          || key.kind() != KeyConstraint.Kind.UNIQUE
          || key.name() != null) {
        selected.add(key);
      }
    }
    return selected;
  }
}

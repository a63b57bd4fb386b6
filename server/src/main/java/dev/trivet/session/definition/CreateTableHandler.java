package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Constraint.Enforcement;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.catalog.TableConstraints.ColumnDefault;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.ConstraintDefinition;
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
    List<ConstraintDefinition> constraints = new ArrayList<>();
    for (Statement.TableElement element : create.columns()) {
      switch (element) {
        case ConstraintDefinition constraint -> constraints.add(constraint);
        case Statement.ColumnDefinition column -> {
          constraints.addAll(column.constraints());
          if (column.defaultSql() != null) {
            alterations.add(new Alteration.SetDefault(column.name(), column.defaultSql()));
          }
        }
        case Statement.LikeTable like -> {
          Table source = context.resolveTable(like.table(), Privilege.SELECT);
          transaction.getObjectChanges().recordDefinitionCopy(source.id());
          TableConstraints copied = source.getConstraints();
          copiedDefaults.putAll(like.copiesDefaults() ? copied.defaults() : Map.of());
          copied.entries().stream()
              .filter(
                  entry ->
                      (like.copiesKeys() && entry.isUniqueKey())
                          || (like.copiesChecks() && entry.condition() != null))
              .map(CreateTableHandler::copyConstraint)
              .forEach(constraints::add);
        }
      }
    }
    selectConstraints(constraints)
        .forEach(constraint -> alterations.add(new Alteration.AddConstraint(constraint)));
    if (!alterations.isEmpty() || !copiedDefaults.isEmpty()) {
      try (CatalogSnapshot staged = transaction.openStagedSnapshot()) {
        TableAlteration alteration =
            new TableAlteration(context.withState(staged.getState()), transaction, tableId);
        copiedDefaults.forEach(alteration::setDefault);
        var _ = alteration.applyAlterations(alterations);
      }
    }
  }

  /** As in PostgreSQL, a CHECK keeps its name, and a key gets a new one. */
  private static ConstraintDefinition copyConstraint(Constraint source) {
    Constraint.Condition condition = source.condition();
    Enforcement enforcement = source.isEnforced() ? Enforcement.ENFORCED : Enforcement.NOT_ENFORCED;
    if (condition == null) {
      return new ConstraintDefinition(
          null,
          source.kind(),
          source.columnNames(),
          source.timing(),
          null,
          null,
          source.nullsNotDistinct(),
          enforcement);
    }
    return new ConstraintDefinition(
        source.name(),
        source.kind(),
        condition.columnIndexes().stream().map(source.columnNames()::get).toList(),
        source.timing(),
        null,
        new ConstraintDefinition.Check(
            source.formatCondition(Identifiers::quoteName),
            condition.textParts(),
            condition.timeZone()),
        false,
        enforcement);
  }

  /** Puts foreign keys last, since they may refer to the others, and omits a repeated UNIQUE. */
  private static List<ConstraintDefinition> selectConstraints(
      List<ConstraintDefinition> constraints) {
    Set<KeySignature> signatures = new HashSet<>();
    List<ConstraintDefinition> selected = new ArrayList<>();
    for (ConstraintDefinition constraint :
        constraints.stream().sorted(Comparator.comparing(ConstraintDefinition::kind)).toList()) {
      if (signatures.add(
              new KeySignature(
                  constraint.columnNames(),
                  constraint.timing(),
                  constraint.nullsNotDistinct(),
                  constraint.enforcement()))
          || constraint.kind() != Constraint.Kind.UNIQUE
          || constraint.name() != null) {
        selected.add(constraint);
      }
    }
    return selected;
  }

  /** Two keys with the same signature reject the same rows at the same time. */
  private record KeySignature(
      List<String> columnNames,
      Constraint.Timing timing,
      boolean nullsNotDistinct,
      Enforcement enforcement) {}
}

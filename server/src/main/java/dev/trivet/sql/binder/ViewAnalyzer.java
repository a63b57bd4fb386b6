package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.parser.TableReferences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds how changes of the relations that {@code view} reads affect its text. */
public record ViewAnalyzer(CatalogSnapshot snapshot, SessionContext session, View view) {
  /** Returns a text that gives the view's relations and columns now, under the session's path. */
  public String formatDefinition() {
    BindContext context = createContext();
    boolean mayHideColumns =
        !view.visibleColumnCounts().isEmpty()
            || view.systemVersion() <= View.LAST_FORMAT_WITHOUT_IDS;
    if (!mayHideColumns
        && view.dependencies().stream().allMatch(key -> isCurrent(key, context.getResolver()))) {
      return view.sql();
    }
    Relation rows = new RelationBinder(context).bindView(view);
    boolean listsColumns = mayHideColumns && !isUnaffectedByAddedColumns(rows, context);
    Map<Integer, TableReferences.Replacement> replacements = new HashMap<>();
    for (NameBinding binding : context.getNameBindings()) {
      View reader = binding.reader();
      if (reader == null || reader.id() != view.id()) {
        continue;
      }
      StoredRelation relation = binding.relation();
      QualifiedName name = binding.name();
      String schemaName =
          relation == null
              ? binding.schemaName()
              : snapshot.getState().getSchema(relation).getLocalName();
      List<String> columnNames = listsColumns ? listPinnedColumns(binding, reader) : List.of();
      if (!columnNames.isEmpty()
          || !schemaName.equals(binding.schemaName())
          || (relation != null
              && !isCurrent(
                  RelationKeys.createKey(name.schema(), name.name()), context.getResolver()))) {
        replacements.put(
            name.position(),
            new TableReferences.Replacement(
                schemaName,
                relation == null ? name.name() : relation.name(),
                binding.columnPositions(),
                columnNames));
      }
    }
    return TableReferences.replaceNames(view.sql(), replacements);
  }

  private boolean isUnaffectedByAddedColumns(Relation rows, BindContext original) {
    return bindsTo(rows, original, createContext(), view.unpinColumns());
  }

  /** Returns the columns that {@code reader} sees of a relation, or none if it sees all. */
  private List<String> listPinnedColumns(NameBinding binding, View reader) {
    StoredRelation relation = binding.relation();
    if (relation != null) {
      return relation.getColumnNames().stream()
          .limit(reader.findVisibleColumnCount(relation.id()).orElse(0))
          .toList();
    }
    IntFunction<List<String>> listColumns =
        version ->
            session
                .getVirtualTables()
                .listColumnNames(binding.schemaName(), binding.name().name(), version);
    List<String> names = listColumns.apply(reader.systemVersion());
    return names.equals(listColumns.apply(View.CURRENT_SYSTEM_VERSION)) ? List.of() : names;
  }

  /** Returns whether the written name {@code key} would denote the same relation in a new query. */
  private boolean isCurrent(String key, NameResolver resolver) {
    QualifiedName name =
        new QualifiedName(
            RelationKeys.findQualifier(key).orElse(null), RelationKeys.getName(key), 0);
    StoredRelation relation =
        new ViewNames(snapshot, session.getVirtualTables(), view).findDependency(name).orElse(null);
    return relation == null
        || (relation.name().equals(name.name())
            && snapshot
                .getState()
                .getSchema(relation)
                .getLocalName()
                .equals(view.getOriginalSchemaName(relation.id()))
            && (name.schema() != null
                || resolver
                    .findRelation(name)
                    .filter(found -> found.id() == relation.id())
                    .isPresent()));
  }

  /**
   * Returns whether the view has the same plan if the column gets {@code newName}, or is dropped
   * for null.
   */
  public boolean isUnaffected(Table table, int columnIndex, @Nullable String newName) {
    return hasSamePlan(view, table, columnIndex, newName);
  }

  /**
   * Returns a text that has the view's plan once the column is dropped, or nothing if the view uses
   * the column. Column aliases apply by position, so the text lacks those of that column.
   */
  public Optional<String> findTextWithoutColumn(Table table, int columnIndex) {
    if (isUnaffected(table, columnIndex, null)) {
      return Optional.of(view.sql());
    }
    Map<Integer, Set<Integer>> aliasIndexes = findColumnAliases(table, columnIndex);
    return aliasIndexes.isEmpty()
        ? Optional.empty()
        : Optional.of(TableReferences.removeColumnAliases(view.sql(), aliasIndexes))
            .filter(sql -> hasSamePlan(view.withSql(sql), table, columnIndex, null));
  }

  /** Returns the indexes of the column in each alias list, by the position of the table alias. */
  private Map<Integer, Set<Integer>> findColumnAliases(Table table, int columnIndex) {
    BindContext context = createContext();
    Set<Column> scannedColumns = new HashSet<>();
    context.setTableEditor(
        (read, rows) -> {
          if (read.id() == table.id()
              && isBinding(context, view)
              && columnIndex < rows.columns().size()) {
            scannedColumns.add(rows.columns().get(columnIndex));
          }
          return rows;
        });
    Map<Integer, Set<Integer>> aliasIndexes = new HashMap<>();
    context.setAliasListener(
        (item, columns) -> {
          for (int index = 0; index < item.columnNames().size(); index++) {
            if (isBinding(context, view) && scannedColumns.contains(columns.get(index))) {
              aliasIndexes.computeIfAbsent(item.position(), _ -> new HashSet<>()).add(index);
            }
          }
        });
    Relation _ = new RelationBinder(context).bindView(view);
    return aliasIndexes;
  }

  private static boolean isBinding(BindContext context, View query) {
    return context.findCurrentView().equals(Optional.of(query));
  }

  private boolean hasSamePlan(View edited, Table table, int columnIndex, @Nullable String newName) {
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.id() == table.id()
                    && isBinding(context, edited)
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);

    BindContext original = createContext();
    Relation before = new RelationBinder(original).bindView(view);
    return bindsTo(before, original, context, edited);
  }

  /** {@code original} has bound {@code expected}, and holds the terms of its recursive CTEs. */
  private static boolean bindsTo(
      Relation expected, BindContext original, BindContext context, View query) {
    try {
      return expected.equals(new RelationBinder(context).bindView(query))
          && original
              .getPlans()
              .getRecursiveTables()
              .equals(context.getPlans().getRecursiveTables());
    } catch (TrivetException error) {
      if (!error.getSqlState().isCausedByStatementText()) {
        throw error;
      }
      return false;
    }
  }

  private static Relation editColumn(Relation rows, int columnIndex, @Nullable String newName) {
    List<Column> columns = new ArrayList<>(rows.columns());
    List<String> names = new ArrayList<>(rows.names());
    if (newName == null) {
      columns.remove(columnIndex);
      names.remove(columnIndex);
    } else {
      names.set(columnIndex, newName);
    }
    return Relation.of(rows.plan(), columns, names);
  }

  private BindContext createContext() {
    BindContext context = new BindContext(snapshot, session, Parameters.ofValues(List.of()), false);
    context.omitVirtualRows();
    return context;
  }
}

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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds how changes of the relations that {@code view} reads affect its text. */
public record ViewAnalyzer(CatalogSnapshot snapshot, SessionContext session, View view) {
  /** Returns the view's text with names that denote its relations now, under the session's path. */
  public String formatDefinition() {
    BindContext context = createContext();
    if (view.dependencies().stream().allMatch(key -> isCurrent(key, context.getResolver()))) {
      return view.sql();
    }
    Relation _ = new RelationBinder(context).bindView(view);
    Map<Integer, TableReferences.Replacement> replacements = new HashMap<>();
    for (NameBinding binding : context.getNameBindings()) {
      StoredRelation relation = binding.relation();
      if (relation != null && view.equals(binding.reader())) {
        String schemaName = snapshot.getState().getSchema(relation).getLocalName();
        QualifiedName name = binding.name();
        if (!schemaName.equals(binding.schemaName())
            || !isCurrent(
                RelationKeys.createKey(name.schema(), name.name()), context.getResolver())) {
          replacements.put(
              name.position(),
              new TableReferences.Replacement(
                  schemaName, relation.name(), binding.columnPositions()));
        }
      }
    }
    return TableReferences.replaceNames(view.sql(), replacements);
  }

  /** Returns whether the written name {@code key} would denote the same relation in a new query. */
  private boolean isCurrent(String key, NameResolver resolver) {
    QualifiedName name =
        new QualifiedName(
            RelationKeys.findQualifier(key).orElse(null), RelationKeys.getName(key), 0);
    StoredRelation relation =
        resolver.findDependency(view, name.schema(), name.name()).orElse(null);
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
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.id() == table.id()
                    && context.findCurrentView().equals(Optional.of(view))
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);

    BindContext original = createContext();
    Relation before = new RelationBinder(original).bindView(view);
    try {
      return before.equals(new RelationBinder(context).bindView(view))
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

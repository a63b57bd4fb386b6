package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.sql.parser.TableReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds how a change of {@code table} affects {@code view}, which is stored as text and reads it.
 */
public record ViewAnalyzer(
    CatalogSnapshot snapshot, SessionContext session, View view, Table table) {
  /** Returns the view's text for the table's new name. */
  public String renameTable(String newName) {
    View source = unqualifyColumns();
    BindContext context = createContext();
    Relation _ = new RelationBinder(context).bindView(source);
    return TableReferences.renameTable(
        source.sql(), context.getRelationPositions(source, table.name()), newName);
  }

  /**
   * The old name becomes an alias, which a column name with a schema does not match. The schema
   * stays if the name would refer to another alias without it.
   */
  private View unqualifyColumns() {
    String sql = TableReferences.removeColumnSchemas(view.sql(), table.name());
    View unqualified = view.renameDependency(table.name(), table.name(), sql);
    return !sql.equals(view.sql()) && hasSamePlan(createContext(), unqualified)
        ? unqualified
        : view;
  }

  /**
   * Returns whether the view has the same plan if the column gets {@code newName}, or is dropped
   * for null.
   */
  public boolean isUnaffected(int columnIndex, @Nullable String newName) {
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.id() == table.id()
                    && context.findCurrentView().equals(Optional.of(view))
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);
    return hasSamePlan(context, view);
  }

  private boolean hasSamePlan(BindContext context, View changed) {
    Relation before = new RelationBinder(createContext()).bindView(view);
    try {
      return before.equals(new RelationBinder(context).bindView(changed));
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

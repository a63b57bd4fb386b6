package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds how a change of the relation {@code key} affects {@code view}, which is stored as text and
 * reads it.
 */
public record ViewAnalyzer(
    CatalogSnapshot snapshot, SessionContext session, View view, String key) {

  /**
   * Returns whether the view has the same plan if the column gets {@code newName}, or is dropped
   * for null.
   */
  public boolean isUnaffected(int columnIndex, @Nullable String newName) {
    BindContext original = createContext();
    Relation before = new RelationBinder(original).bindView(view);
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.name().equals(key)
                    && context.findCurrentView().equals(Optional.of(view))
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);
    try {
      return before.equals(new RelationBinder(context).bindView(view))
          && original
              .getPlans()
              .getRecursiveTables()
              .equals(context.getPlans().getRecursiveTables());
    } catch (TrivetException _) {
      Futures.checkInterrupted();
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
    context.omitSystemRows();
    return context;
  }
}

package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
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
    BindContext context = createContext();
    Relation _ = new RelationBinder(context).bindView(view);
    return TableReferences.renameTable(
        view.sql(), context.getRelationPositions(view, table.name()), newName);
  }

  /**
   * Returns whether the view has the same plan if the column gets {@code newName}, or is dropped
   * for null.
   */
  public boolean isUnaffected(int columnIndex, @Nullable String newName) {
    Relation before = new RelationBinder(createContext()).bindView(view);
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.id() == table.id()
                    && context.findCurrentView().equals(Optional.of(view))
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);
    try {
      return before.equals(new RelationBinder(context).bindView(view));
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
    return new BindContext(snapshot, session, Parameters.ofValues(List.of()), false);
  }
}

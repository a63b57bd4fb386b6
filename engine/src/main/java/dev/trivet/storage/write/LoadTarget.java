package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.TableLayout;

/** The destination of one load: all that a {@code LoadWriter} needs from the catalog. */
public record LoadTarget(
    long loadId, long tableId, String tableName, TableLayout layout, ReplicaMap replicaMap) {
  /** Throws unless the column permits NULL. */
  public void checkNullable(int columnIndex) {
    TableLayout.ColumnLayout column = layout.columns().get(columnIndex);
    if (column.notNull()) {
      throw new TrivetException(
          SqlState.NOT_NULL_VIOLATION,
          "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
              .formatted(column.name(), tableName));
    }
  }
}

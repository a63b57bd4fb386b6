package dev.trivet.catalog;

/**
 * Identifies the committed rows and columns of a table, however they are stored. It is not unique
 * for uncommitted changes, whose version another transaction may commit.
 */
public record TableWatermark(long tableId, long rowsVersion, long alterationCount, long rowCount) {
  public static TableWatermark of(Table table) {
    return new TableWatermark(
        table.id(), table.rowsVersion(), table.alterationCount(), table.getRowCount());
  }

  /** Returns whether the table had {@code other} before it had this watermark. */
  public boolean isAfter(TableWatermark other) {
    return rowsVersion > other.rowsVersion || alterationCount > other.alterationCount;
  }
}

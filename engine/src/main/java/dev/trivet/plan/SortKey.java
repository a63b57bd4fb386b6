package dev.trivet.plan;

/** One key of an ordering. */
public record SortKey(Column column, boolean descending, boolean nullsFirst) {
  public SortKey withColumn(Column newColumn) {
    return new SortKey(newColumn, descending, nullsFirst);
  }
}

package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.estimate.RowSize;

/** The CPU nanoseconds of each operator, summed over all tasks. */
public final class CpuCosts {
  /** One message, at the sender and the receiver together. */
  static final double MESSAGE_NANOS = 60_000;

  private static final double DECODE_NANOS_PER_VALUE = 1.5;
  private static final double DECODE_NANOS_PER_BYTE = 4;
  private static final double EXPRESSION_NANOS = 1.5;
  private static final double COPY_NANOS_PER_VALUE = 1.5;
  private static final double COPY_NANOS_PER_STRING_BYTE = 3;
  private static final double ROUTE_NANOS = 10;
  private static final double TRANSFER_NANOS_PER_BYTE = 1.5;
  private static final double INSERT_NANOS = 12;
  private static final double LOOKUP_NANOS = 4;
  private static final double INDEX_BUILD_NANOS = 60;
  private static final double INDEX_SEARCH_NANOS = 20;
  private static final double FILTER_TEST_NANOS = 3;
  private static final double COMPARISON_NANOS = 5;
  private static final double CACHE_MISS_NANOS = 16;
  private static final double CACHE_BYTES = 512 * 1024;

  /**
   * The further cost of a table that exceeds the shared cache: half of that of random keys, since
   * keys that arrive in order avoid it.
   */
  private static final double MEMORY_MISS_NANOS = 12;

  private static final double SHARED_CACHE_BYTES = 32 << 20;

  private CpuCosts() {}

  public static double getScanNanos(double valueCount, double storedBytes) {
    return valueCount * DECODE_NANOS_PER_VALUE + storedBytes * DECODE_NANOS_PER_BYTE;
  }

  public static double getExpressionNanos(double rowCount, long expressionCount) {
    return rowCount * expressionCount * EXPRESSION_NANOS;
  }

  /** Returns the time to gather, pack or unpack {@code rows} once. */
  public static double getCopyNanos(RowSize rows) {
    return rows.rowCount()
        * (rows.columnCount() * COPY_NANOS_PER_VALUE
            + rows.stringBytes() * COPY_NANOS_PER_STRING_BYTE);
  }

  /** Returns the time to encode {@code rows} and write them, or to read and decode them. */
  public static double getTransferNanos(RowSize rows) {
    return getCopyNanos(rows) + rows.getEncodedBytes() * TRANSFER_NANOS_PER_BYTE;
  }

  static double getSendNanos(RowSize rows) {
    return rows.rowCount() * ROUTE_NANOS + getTransferNanos(rows);
  }

  /** Returns the time to insert {@code rows} into hash tables of {@code tableBytes} each. */
  public static double getBuildNanos(RowSize rows, double tableBytes) {
    return rows.rowCount() * (INSERT_NANOS + getCacheMissNanos(tableBytes)) + getCopyNanos(rows);
  }

  /**
   * Returns the time to look {@code rowCount} rows up in hash tables of {@code tableBytes} each.
   */
  public static double getLookupNanos(double rowCount, int keyCount, double tableBytes) {
    return rowCount
        * (LOOKUP_NANOS + keyCount * COPY_NANOS_PER_VALUE + getCacheMissNanos(tableBytes));
  }

  public static double getIndexBuildNanos(double rowCount) {
    return rowCount * INDEX_BUILD_NANOS;
  }

  public static double getIndexSearchNanos(double rowCount) {
    return rowCount * INDEX_SEARCH_NANOS;
  }

  public static double getFilterTestNanos(double rowCount, double filterBytes) {
    return rowCount * (FILTER_TEST_NANOS + getCacheMissNanos(filterBytes));
  }

  /**
   * Returns the time to find the first {@code keptRowCount} of {@code rowCount} rows on each task.
   */
  public static double getSortNanos(double rowCount, double keptRowCount) {
    return rowCount
        * COMPARISON_NANOS
        * (1 + Math.min(1, keptRowCount / rowCount) * Math.log1p(keptRowCount));
  }

  private static double getCacheMissNanos(double bytes) {
    return CACHE_MISS_NANOS * bytes / (bytes + 4 * CACHE_BYTES)
        + MEMORY_MISS_NANOS * bytes / (bytes + 4 * SHARED_CACHE_BYTES);
  }
}

package dev.trivet.reuse;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.coordinator.query.QueryResult;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows as encoded batches, which any number of threads may read.
 *
 * @param readerBytes the decoded size of the largest batch
 * @param decodedBytes the decoded size of all batches
 */
record StoredRows(
    List<DataType> types,
    List<byte[]> batches,
    long rowCount,
    long readerBytes,
    long decodedBytes) {
  private static final int BATCH_OVERHEAD_BYTES = 24;

  /** A constant, its list, and their copies in the optimizer and the executor. */
  private static final int BYTES_PER_EXPANDED_VALUE = 200;

  /**
   * Returns a copy of all rows of {@code result}, or null if they decode to over {@code maxBytes}.
   */
  static @Nullable StoredRows copyResult(QueryResult result, List<Column> columns, long maxBytes) {
    long remainingBytes =
        maxBytes - result.getRowCount() * Math.max(1, columns.size()) * Long.BYTES;
    if (remainingBytes < 0) {
      return null;
    }
    List<DataType> types = Column.getTypes(columns);
    List<byte[]> batches = new ArrayList<>();
    long readerBytes = 0;
    try (BatchReader reader = result.openReader()) {
      for (Batch batch; (batch = reader.read()) != null; ) {
        TimeSlice.checkpoint();
        long stringBytes = BatchSizes.getMaxStringBytes(batch);
        remainingBytes -= stringBytes;
        if (remainingBytes < 0) {
          return null;
        }
        batches.add(BatchCodec.encode(types, batch));
        readerBytes =
            Math.max(
                readerBytes, stringBytes + (long) batch.rowCount() * types.size() * Long.BYTES);
      }
    }
    return new StoredRows(
        types, List.copyOf(batches), result.getRowCount(), readerBytes, maxBytes - remainingBytes);
  }

  long getRetainedBytes() {
    return (long) types.size() * BATCH_OVERHEAD_BYTES
        + batches.stream().mapToLong(batch -> batch.length + (long) BATCH_OVERHEAD_BYTES).sum();
  }

  /** An open cursor retains the rows after their eviction, so they count as its memory. */
  ResultRows openRows() {
    return new ResultRows(openReader(), rowCount, readerBytes + getRetainedBytes());
  }

  /** Returns the heap that a plan with {@link #toValues} needs. */
  long getExpandedBytes() {
    return rowCount * Math.max(1, types.size()) * BYTES_PER_EXPANDED_VALUE + 3 * decodedBytes;
  }

  Values toValues(List<Column> outputs) {
    List<List<Expression>> rows = new ArrayList<>();
    for (byte[] bytes : batches) {
      TimeSlice.checkpoint();
      Batch batch = BatchCodec.decode(types, bytes);
      for (int row = 0; row < batch.rowCount(); row++) {
        Expression[] values = new Expression[types.size()];
        for (int column = 0; column < values.length; column++) {
          values[column] = Constants.fromVector(types.get(column), batch.getColumn(column), row);
        }
        rows.add(List.of(values));
      }
    }
    return new Values(outputs, rows);
  }

  private BatchReader openReader() {
    Iterator<byte[]> remaining = batches.iterator();
    return () -> remaining.hasNext() ? BatchCodec.decode(types, remaining.next()) : null;
  }
}

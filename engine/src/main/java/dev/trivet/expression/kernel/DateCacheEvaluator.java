package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorGatherer;

/**
 * Evaluates a function of one column once per {@link CalendarKey} instead of once per row. A table
 * has few dates, and calendar arithmetic is slow. The function must return a long, and NULL only
 * for NULL.
 */
public final class DateCacheEvaluator implements CompiledExpression {
  /** Dates that are less than 11 years apart never share a slot. */
  private static final int SLOT_COUNT = 1 << 12;

  /** No date is 2^62 days from the epoch, so a flipped bit tells a date from an empty slot. */
  private static final long KEY_FLAG = 1L << 62;

  private final CalendarKey calendarKey;
  private final CompiledExpression dates;
  private final CompiledExpression function;
  private final ResultBuffer buffer = new ResultBuffer();
  private final ResultBuffer keyBuffer = new ResultBuffer();
  private final VectorGatherer gatherer = new VectorGatherer();
  private long[] keys = new long[0];
  private long[] results = new long[0];

  /** {@code function} reads batches of one column. */
  public DateCacheEvaluator(
      CalendarKey calendarKey, CompiledExpression dates, CompiledExpression function) {
    this.calendarKey = calendarKey;
    this.dates = dates;
    this.function = function;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongVector input = (LongVector) dates.evaluate(batch);
    if (keys.length == 0) {
      if (BufferLimits.getCurrent().rowCount() < Batch.DEFAULT_ROW_COUNT) {
        return function.evaluate(new Batch(rowCount, input));
      }
      keys = new long[SLOT_COUNT];
      results = new long[SLOT_COUNT];
    }
    long[] rowKeys = calendarKey.computeKeys(input.values(), rowCount, keyBuffer);
    long[] output = buffer.getValues(rowCount);
    int[] missedRows = buffer.getRows(rowCount);
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int slot = (int) rowKeys[row] & (SLOT_COUNT - 1);
      output[row] = results[slot];
      if (keys[slot] != (rowKeys[row] ^ KEY_FLAG) && !input.isNull(row)) {
        missedRows[missCount++] = row;
      }
    }
    if (missCount > 0) {
      Batch missed = new Batch(missCount, gatherer.gather(input, missedRows, missCount));
      long[] computed = ((LongVector) function.evaluate(missed)).values();
      for (int i = 0; i < missCount; i++) {
        long key = rowKeys[missedRows[i]];
        keys[(int) key & (SLOT_COUNT - 1)] = key ^ KEY_FLAG;
        results[(int) key & (SLOT_COUNT - 1)] = computed[i];
        output[missedRows[i]] = computed[i];
      }
    }
    return new LongVector(output, input.nulls());
  }
}

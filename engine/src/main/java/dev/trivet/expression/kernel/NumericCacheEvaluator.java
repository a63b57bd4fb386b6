package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;

/**
 * Evaluates a NUMERIC function of one long column once per value instead of once per row. Amounts
 * repeat, and an exact logarithm, root or power takes microseconds.
 */
public final class NumericCacheEvaluator implements CompiledExpression {
  private static final int MAX_ENTRY_COUNT = 1 << 15;
  private static final int MAX_RESULT_BYTES = 512 << 10;

  private final CompiledExpression argument;
  private final CompiledExpression function;
  private final ResultBuffer buffer = new ResultBuffer();
  private final BytesVectorBuilder output = new BytesVectorBuilder();
  private final LongVectorBuilder newValues = new LongVectorBuilder();
  private final BytesVectorBuilder results = new BytesVectorBuilder();

  /** A linear-probing table of pairs: a value, and the index of its result plus one. */
  private long[] slots = new long[0];

  private int entryCount;
  private int nullIndex;
  private int maxResultBytes;

  /** {@code function} reads batches of one column. */
  public NumericCacheEvaluator(CompiledExpression argument, CompiledExpression function) {
    this.argument = argument;
    this.function = function;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    LongVector input = (LongVector) argument.evaluate(batch);
    reserveEntries(rowCount);
    int[] indexes = buffer.getRows(rowCount);
    newValues.clear();
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = findOrAddEntry(input, row);
    }
    int newCount = newValues.getRowCount();
    if (newCount > 0) {
      results.appendRange(function.evaluate(new Batch(newCount, newValues.build())), 0, newCount);
      for (int index = entryCount - newCount; index < entryCount; index++) {
        maxResultBytes = Math.max(maxResultBytes, results.getLength(index));
      }
    }
    if ((long) maxResultBytes * rowCount > BufferLimits.getMaxStringBytes(rowCount)) {
      throw new BufferLimits.OverflowException();
    }
    output.clear();
    output.appendRows(results.build(), indexes, 0, rowCount);
    return output.build();
  }

  /**
   * Starts an empty, larger table if this one is full, or if an error left entries without results.
   */
  private void reserveEntries(int rowCount) {
    int capacity = slots.length / 4;
    int maxBytes = Math.min(MAX_RESULT_BYTES, BufferLimits.getCurrent().stringBytes());
    if (entryCount + rowCount <= capacity
        && entryCount == results.getRowCount()
        && results.getStringBytes() <= maxBytes) {
      return;
    }
    int maxCapacity = Math.min(MAX_ENTRY_COUNT, BufferLimits.getCurrent().rowCount());
    int newCapacity = Math.max(rowCount, Math.min(maxCapacity, 2 * (entryCount + rowCount)));
    slots = HeapAccount.allocateLongs(4 * Integer.highestOneBit(2 * newCapacity + 1));
    results.clear();
    entryCount = 0;
    nullIndex = -1;
    maxResultBytes = 0;
  }

  private int findOrAddEntry(LongVector input, int row) {
    if (input.isNull(row)) {
      if (nullIndex < 0) {
        newValues.appendNull();
        nullIndex = entryCount++;
      }
      return nullIndex;
    }
    long value = input.values()[row];
    int mask = slots.length - 2;
    int slot = (int) KeyHasher.mix(value) & mask;
    while (slots[slot + 1] != 0 && slots[slot] != value) {
      slot = (slot + 2) & mask;
    }
    if (slots[slot + 1] == 0) {
      newValues.append(value);
      slots[slot] = value;
      slots[slot + 1] = ++entryCount;
    }
    return (int) slots[slot + 1] - 1;
  }
}

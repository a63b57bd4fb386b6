package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/** {@code count}, with or without an argument. */
final class CountAccumulator extends Accumulator {
  private long[] counts = new long[0];
  private long[] output = new long[0];

  CountAccumulator(CallInput input) {
    super(input);
  }

  long getCount(int group) {
    return counts[group];
  }

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    boolean[] skipped = input.findSkippedRows(batch);
    long[] states = counts;
    int rowCount = batch.rowCount();
    if (skipped == null) {
      for (int row = 0; row < rowCount; row++) {
        states[groups[row]]++;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        states[groups[row]] += skipped[row] ? 0 : 1;
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    counts[group]++;
  }

  @Override
  public void merge(int target, int source) {
    counts[target] += counts[source];
  }

  @Override
  public Vector emit(int start, int end) {
    if (output.length < end - start) {
      output = new long[end - start];
    }
    System.arraycopy(counts, start, output, 0, end - start);
    return new LongVector(output, null);
  }

  @Override
  public void reset(int start, int end) {
    Arrays.fill(counts, start, end, 0);
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(counts);
  }
}

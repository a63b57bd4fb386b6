package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.columnar.LongVector;

/** Appends the local keys of {@link KeyStripes} to one lane's rows, as their last column. */
final class LocalKeyAppender {
  private final KeyStripes stripes;
  private int[] tasks = new int[0];
  private boolean[] nulls = new boolean[0];

  LocalKeyAppender(KeyStripes stripes) {
    this.stripes = stripes;
  }

  /** Returns rows for an owner's join. A row without a local key gets NULL. */
  Batch appendNullableKeys(Batch batch) {
    int rowCount = batch.rowCount();
    if (tasks.length < rowCount) {
      tasks = new int[Math.max(rowCount, 2 * tasks.length)];
      nulls = new boolean[tasks.length];
    }
    long[] keys = stripes.locateRows(batch, tasks);
    boolean hasNulls = false;
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = keys[row] == KeyStripes.NO_LOCAL_KEY;
      hasNulls |= nulls[row];
    }
    return batch.appendColumn(new LongVector(keys, hasNulls ? nulls : null));
  }
}

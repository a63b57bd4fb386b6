package dev.trivet.columnar.encoding;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link LongEncoder} wrote, into reused arrays. */
final class LongDecoder {
  private static final Transform[] TRANSFORMS = Transform.values();
  private static final int MIN_FILLED_RUN_LENGTH = 64;

  private final BinDecoder lengthDecoder = new BinDecoder();
  private final BinDecoder residualDecoder = new BinDecoder();
  private long[] expandedValues = new long[0];
  private boolean[] expandedNulls = new boolean[0];
  private Transform transform = Transform.NONE;
  private long divisor;
  private boolean hasRuns;
  private @Nullable PageRuns lastRuns;

  void readModel(ByteInput input) {
    lastRuns = null;
    int flags = input.readByte();
    transform = TRANSFORMS[flags & LongEncoder.TRANSFORM_MASK];
    divisor = (flags & LongEncoder.HAS_DIVISOR) == 0 ? 1 : input.readVarLong();
    hasRuns = (flags & LongEncoder.HAS_RUNS) != 0;
    if (hasRuns) {
      lengthDecoder.readModel(input, false);
    }
    residualDecoder.readModel(input, (flags & LongEncoder.HAS_NULLS) != 0);
  }

  /** Returns a page, valid until the next call. */
  LongVector readPage(ByteInput input, PageRows rows) {
    int rowCount = rows.rowCount();
    if (!hasRuns && transform != Transform.DELTA && residualDecoder.isConstant()) {
      LongVector constant = readValues(input, PageRows.ofAll(rowCount));
      lastRuns = new PageRuns(1, constant, new long[] {rowCount});
      return constant;
    }
    if (!hasRuns) {
      return readValues(input, transform == Transform.DELTA ? PageRows.ofAll(rowCount) : rows);
    }
    if (expandedValues.length < rowCount) {
      expandedValues = HeapAccount.allocateLongs(rowCount);
      expandedNulls = new boolean[rowCount];
    }
    int runCount = input.readVarInt();
    long[] lengths = lengthDecoder.readValues(input, PageRows.ofAll(runCount)).values();
    LongVector runs = readValues(input, PageRows.ofAll(runCount));
    lastRuns = new PageRuns(runCount, runs, lengths);
    expandValues(runs.values(), lengths, runCount, rowCount);
    boolean[] runNulls = runs.nulls();
    for (int run = 0, row = 0; runNulls != null && run < runCount; run++) {
      Arrays.fill(expandedNulls, row, row + (int) lengths[run], runNulls[run]);
      row += (int) lengths[run];
    }
    return new LongVector(expandedValues, runNulls == null ? null : expandedNulls);
  }

  /** Returns the runs of the last page, or null if the chunk stores single rows. */
  @Nullable PageRuns getRuns() {
    return lastRuns;
  }

  private LongVector readValues(ByteInput input, PageRows rows) {
    int count = rows.rowCount();
    long base = transform == Transform.NONE ? 0 : input.readSignedVarLong();
    LongVector vector = residualDecoder.readValues(input, rows);
    transform.invert(vector.values(), count, base);
    if (divisor != 1) {
      multiply(vector.values(), count, divisor);
    }
    return vector;
  }

  private void expandValues(long[] runValues, long[] lengths, int runCount, int rowCount) {
    long[] output = expandedValues;
    if (runCount * MIN_FILLED_RUN_LENGTH <= rowCount) {
      for (int run = 0, row = 0; run < runCount; run++) {
        Arrays.fill(output, row, row + (int) lengths[run], runValues[run]);
        row += (int) lengths[run];
      }
      return;
    }
    // A loop per short run would mispredict at every end, so write each step and sum the steps.
    Arrays.fill(output, 0, rowCount, 0);
    long previous = 0;
    for (int run = 0, row = 0; run < runCount; run++) {
      output[row] = runValues[run] - previous;
      previous = runValues[run];
      row += (int) lengths[run];
    }
    Transform.DELTA.invert(output, rowCount, 0);
  }

  private static void multiply(long[] values, int count, long factor) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }
}

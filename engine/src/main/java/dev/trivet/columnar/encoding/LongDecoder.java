package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link LongEncoder} wrote, into reused arrays. */
final class LongDecoder {
  private static final Transform[] TRANSFORMS = Transform.values();

  private ValueDecoder lengthDecoder = new BinDecoder();
  private ValueDecoder residualDecoder = new BinDecoder();
  private final RunExpander runExpander = new RunExpander();
  private Transform transform = Transform.NONE;
  private long divisor;
  private boolean hasRuns;

  void readModel(ByteInput input) {
    int flags = input.readByte();
    transform = TRANSFORMS[flags & LongEncoder.TRANSFORM_MASK];
    divisor = (flags & LongEncoder.HAS_DIVISOR) == 0 ? 1 : input.readVarLong();
    hasRuns = (flags & LongEncoder.HAS_RUNS) != 0;
    if (hasRuns) {
      lengthDecoder = selectDecoder(lengthDecoder, (flags & LongEncoder.HAS_RANKED_LENGTHS) != 0);
      lengthDecoder.readModel(input, false);
    }
    residualDecoder =
        selectDecoder(residualDecoder, (flags & LongEncoder.HAS_RANKED_RESIDUALS) != 0);
    residualDecoder.readModel(input, (flags & LongEncoder.HAS_NULLS) != 0);
  }

  /** Returns a page, valid until the next call. */
  LongVector readPage(ByteInput input, PageRows rows) {
    PageRuns runs = readRuns(input, rows.rowCount());
    return runs == null
        ? readValues(input, transform == Transform.DELTA ? PageRows.ofAll(rows.rowCount()) : rows)
        : (LongVector) runExpander.expandRuns(runs, rows);
  }

  /** Returns a page as runs, or null without moving {@code input} if the chunk stores rows. */
  @Nullable PageRuns readRuns(ByteInput input, int rowCount) {
    if (hasRuns) {
      PageRows runs = PageRows.ofAll(input.readVarInt());
      long[] lengths = lengthDecoder.readValues(input, runs).values();
      return new PageRuns(runs.rowCount(), readValues(input, runs), lengths);
    }
    return transform != Transform.DELTA && residualDecoder.isConstant()
        ? new PageRuns(1, readValues(input, PageRows.ofAll(1)), new long[] {rowCount})
        : null;
  }

  /** Returns a positive divisor of all values of the chunk. */
  long getDivisor() {
    return divisor;
  }

  /** Reuses {@code previous} and its arrays if it has the required type. */
  private static ValueDecoder selectDecoder(ValueDecoder previous, boolean isRanked) {
    if (isRanked) {
      return previous instanceof RankDecoder ? previous : new RankDecoder();
    }
    return previous instanceof BinDecoder ? previous : new BinDecoder();
  }

  private LongVector readValues(ByteInput input, PageRows rows) {
    int count = rows.rowCount();
    long base = transform == Transform.NONE ? 0 : input.readSignedVarLong();
    LongVector vector = residualDecoder.readValues(input, rows);
    transform.invert(vector.values(), count, base);
    if (divisor != 1) {
      multiplyValues(vector.values(), count, divisor);
    }
    return vector;
  }

  static void multiplyValues(long[] values, int count, long factor) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }
}

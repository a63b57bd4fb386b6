package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** Copies selected rows of a vector into reused arrays, and keeps dictionary encoding. */
public final class VectorGatherer {
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];
  private @Nullable BytesVectorBuilder strings;

  /** Returns the first {@code count} of {@code rows}. The result is valid until the next call. */
  public Vector gather(Vector source, int[] rows, int count) {
    return switch (source) {
      case LongVector longs ->
          new LongVector(
              gatherLongs(longs.values(), rows, count), gatherNulls(source, rows, count));
      case DictionaryVector coded ->
          new DictionaryVector(
              gatherLongs(coded.codes(), rows, count),
              coded.dictionary(),
              gatherNulls(source, rows, count));
      case BytesVector flat -> {
        if (strings == null) {
          strings = new BytesVectorBuilder();
        }
        strings.clear();
        strings.appendRows(flat, rows, 0, count);
        yield strings.build();
      }
    };
  }

  private long[] gatherLongs(long[] input, int[] rows, int count) {
    if (values.length < count) {
      values = HeapAccount.allocateLongs(Math.max(count, values.length * 2));
    }
    long[] output = values;
    for (int i = 0; i < count; i++) {
      output[i] = input[rows[i]];
    }
    return output;
  }

  private boolean @Nullable [] gatherNulls(Vector source, int[] rows, int count) {
    boolean[] input = source.nulls();
    if (input == null) {
      return null;
    }
    if (nulls.length < count) {
      nulls = new boolean[Math.max(count, nulls.length * 2)];
    }
    boolean[] output = nulls;
    boolean hasNulls = false;
    for (int i = 0; i < count; i++) {
      boolean isNull = input[rows[i]];
      output[i] = isNull;
      hasNulls |= isNull;
    }
    return hasNulls ? output : null;
  }
}

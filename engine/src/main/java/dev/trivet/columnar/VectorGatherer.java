package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Copies selected rows of a vector into reused arrays, and keeps dictionary encoding and packing.
 */
public final class VectorGatherer {
  private long[][] words = {new long[0]};
  private boolean[] nulls = new boolean[0];
  private @Nullable BytesVectorBuilder strings;

  /** Returns the first {@code count} of {@code rows}. The result is valid until the next call. */
  public Vector gather(Vector source, int[] rows, int count) {
    return switch (source) {
      case LongVector longs ->
          new LongVector(
              gatherLongs(0, longs.values(), rows, count), gatherNulls(source, rows, count));
      case DictionaryVector coded ->
          new DictionaryVector(
              gatherLongs(0, coded.codes(), rows, count),
              coded.dictionary(),
              gatherNulls(source, rows, count));
      case BytesVector flat -> {
        PackedStrings packed = flat.getPacked();
        if (packed != null) {
          yield new BytesVector(
              gatherPacked(packed, rows, count), gatherNulls(source, rows, count));
        }
        if (strings == null) {
          strings = new BytesVectorBuilder();
        }
        strings.clear();
        strings.appendRows(flat, rows, 0, count);
        yield strings.build();
      }
    };
  }

  private PackedStrings gatherPacked(PackedStrings source, int[] rows, int count) {
    long[][] output = new long[source.words().length][];
    if (words.length < output.length) {
      words = new long[output.length][0];
    }
    for (int word = 0; word < output.length; word++) {
      output[word] = gatherLongs(word, source.words()[word], rows, count);
    }
    return new PackedStrings(source.layout(), output, count);
  }

  private long[] gatherLongs(int word, long[] input, int[] rows, int count) {
    if (words[word].length < count) {
      words[word] = HeapAccount.allocateLongs(Math.max(count, words[word].length * 2));
    }
    long[] output = words[word];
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

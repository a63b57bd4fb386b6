package dev.trivet.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Strings as the words of a {@link PatternLayout}, with one array for each word. */
public record PackedStrings(PatternLayout layout, long[][] words, int rowCount) {
  /** Lets readers of whole words pass the last string's end. */
  private static final int PADDING_BYTES = 3 * Long.BYTES;

  /** Returns a copy that shares no array. */
  public PackedStrings copyWords() {
    return new PackedStrings(
        layout,
        Arrays.stream(words).map(word -> Arrays.copyOf(word, rowCount)).toArray(long[][]::new),
        rowCount);
  }

  int getMaxLength() {
    return layout.getMaxLength();
  }

  /** Returns the rows as bytes. Those that {@code nulls} flags are empty. */
  BytesVector expand(boolean @Nullable [] nulls) {
    long[][] byteWords = layout.getExpander().translate(words, rowCount, new long[0][]);
    int wordCount = byteWords.length - 1;
    int[] offsets = sumLengths(byteWords[wordCount], nulls);
    byte[] data =
        HeapAccount.allocateBytes(offsets[rowCount] + layout.getMaxLength() + PADDING_BYTES);
    // Each row overwrites what the previous one wrote past its end.
    for (int row = 0; row < rowCount; row++) {
      for (int word = 0; word < wordCount; word++) {
        ByteRanges.writeWord(data, offsets[row] + word * Long.BYTES, byteWords[word][row]);
      }
    }
    return new BytesVector(data, offsets, nulls);
  }

  private int[] sumLengths(long[] lengths, boolean @Nullable [] nulls) {
    int[] offsets = new int[rowCount + 1];
    for (int row = 0, offset = 0; row < rowCount; row++) {
      offset += nulls != null && nulls[row] ? 0 : (int) lengths[row];
      offsets[row + 1] = offset;
    }
    return offsets;
  }
}

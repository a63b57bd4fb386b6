package dev.trivet.columnar.encoding;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.StringPattern;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The form in which a {@link PackedPage} keeps {@link PackedStrings}. */
record PackedWords(StringPattern pattern, List<PackedLongs> words) {
  /** Overwrites the words of {@code strings}. */
  static PackedWords packStrings(PackedStrings strings, boolean @Nullable [] nulls) {
    return new PackedWords(
        strings.layout().getPattern(),
        Arrays.stream(strings.words())
            .map(word -> new PackedLongs(new LongVector(word, nulls), strings.rowCount(), 1))
            .toList());
  }

  /** Returns the size without the pattern, which the pages of a chunk share. */
  long getRetainedBytes() {
    return words.stream().mapToLong(PackedLongs::getRetainedBytes).sum();
  }

  BytesVector unpackRows(PageRows rows, PageBuffer buffer) {
    long[][] output = new long[words.size()][];
    boolean[] nulls = null;
    PageBuffer wordBuffer = buffer;
    for (int word = 0; word < output.length; word++) {
      LongVector values = words.get(word).unpackRows(rows, wordBuffer);
      output[word] = values.values();
      nulls = values.nulls();
      wordBuffer = wordBuffer.getNextWordBuffer();
    }
    return new BytesVector(
        new PackedStrings(buffer.getLayout(pattern), output, words.getFirst().getCount()), nulls);
  }
}

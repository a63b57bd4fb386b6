package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.StringPattern;
import org.jspecify.annotations.Nullable;

/**
 * The strings of one chunk, with what both their encoder and their domain need.
 *
 * @param rows flat with empty NULL rows, or codes of distinct entries that all occur
 * @param values every non-NULL string of {@code rows}: the entries, or the flat rows themselves
 * @param pattern that of {@code values}, if they have one
 */
public record StringChunk(
    ByteStringVector rows,
    int rowCount,
    BytesVector values,
    int valueCount,
    @Nullable StringPattern pattern) {
  private static final int MAX_DICTIONARY_SIZE = 1 << 15;
  private static final int MAX_DICTIONARY_BYTES = 1 << 18;

  /** The NULL rows of a flat vector must be empty. */
  public static StringChunk analyzeStrings(ByteStringVector strings, int rowCount) {
    // A dictionary pays if each value occurs at least twice on average.
    DictionaryVector coded =
        DictionaryBuilder.encodeStrings(
            strings, rowCount, Math.min(rowCount / 2, MAX_DICTIONARY_SIZE), MAX_DICTIONARY_BYTES);
    BytesVector values =
        coded == null ? flattenStrings(strings, rowCount) : coded.dictionary().entries();
    int valueCount = coded == null ? rowCount : coded.dictionary().size();
    return new StringChunk(
        coded == null ? values : coded,
        rowCount,
        values,
        valueCount,
        StringPattern.find(values, valueCount));
  }

  private static BytesVector flattenStrings(ByteStringVector strings, int rowCount) {
    if (strings instanceof BytesVector flat) {
      return flat;
    }
    BytesVectorBuilder builder = new BytesVectorBuilder();
    builder.appendRange(strings, 0, rowCount);
    return builder.build();
  }
}

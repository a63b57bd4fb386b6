package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.StringPattern;
import java.util.SplittableRandom;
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
  private static final int SAMPLE_ROW_COUNT = 2048;
  private static final int MIN_SAMPLE_GAP = 8;
  private static final int MIN_REPETITION_COUNT = 4;

  /** The NULL rows of a flat vector must be empty. */
  public static StringChunk analyzeStrings(ByteStringVector strings, int rowCount) {
    // A dictionary pays if each value occurs at least twice on average.
    DictionaryVector coded =
        hasOnlyRareValues(strings, rowCount)
            ? null
            : DictionaryBuilder.encodeStrings(
                strings,
                rowCount,
                Math.min(rowCount / 2, MAX_DICTIONARY_SIZE),
                MAX_DICTIONARY_BYTES);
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

  /**
   * Spares the filling of a dictionary that would overflow. If one fitted, the sample would have
   * dozens of repetitions on average. The sample is the same on every node.
   */
  private static boolean hasOnlyRareValues(ByteStringVector strings, int rowCount) {
    int meanGap = rowCount / SAMPLE_ROW_COUNT;
    if (meanGap < MIN_SAMPLE_GAP) {
      return false;
    }
    SplittableRandom random = new SplittableRandom(0);
    DictionaryBuilder sample = new DictionaryBuilder(2 * SAMPLE_ROW_COUNT, Integer.MAX_VALUE);
    int distinctCount = 0;
    int repetitionCount = 0;
    for (int row = 0;
        row < rowCount && repetitionCount < MIN_REPETITION_COUNT;
        row += random.nextInt(1, 2 * meanGap)) {
      if (!strings.isNull(row) && sample.add(strings, row) == distinctCount) {
        distinctCount++;
      } else {
        repetitionCount++;
      }
    }
    return repetitionCount < MIN_REPETITION_COUNT;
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

package dev.trivet.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates byte strings to their indexes in a dictionary whose entries are in ascending order.
 */
public final class DictionaryEncoder {
  private final Dictionary target;
  private @Nullable Dictionary source;
  private long[] sourceCodes = new long[0];
  private boolean keepsCodes;
  private long[] codes = new long[0];

  public DictionaryEncoder(Dictionary target) {
    this.target = target;
  }

  /**
   * Returns each row's index, or -1 if it has none. The array is read-only, and valid until the
   * next call and no longer than {@code strings}.
   */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  public long[] encode(ByteStringVector strings, int rowCount) {
    if (codes.length < rowCount) {
      codes = new long[Math.max(rowCount, codes.length * 2)];
    }
    if (!(strings instanceof DictionaryVector coded)) {
      findAll(strings, rowCount, codes);
      return codes;
    }
    if (coded.dictionary() != source) {
      source = coded.dictionary();
      sourceCodes = new long[source.size()];
      findAll(source.entries(), source.size(), sourceCodes);
      keepsCodes = IntStream.range(0, source.size()).allMatch(code -> sourceCodes[code] == code);
    }
    if (keepsCodes) {
      return coded.codes();
    }
    translate(coded.codes(), sourceCodes, codes, rowCount);
    return codes;
  }

  private static void translate(long[] input, long[] translation, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = translation[(int) input[row]];
    }
  }

  private void findAll(ByteStringVector strings, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = find(strings.data(), strings.getStart(row), strings.getEnd(row));
    }
  }

  private int find(byte[] data, int start, int end) {
    BytesVector entries = target.entries();
    int low = 0;
    int high = target.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(
              entries.data(), entries.getStart(middle), entries.getEnd(middle), data, start, end);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }
}

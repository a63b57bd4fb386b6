package dev.trivet.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates byte strings to their indexes in a dictionary whose entries are distinct. */
public final class DictionaryEncoder {
  private final Dictionary target;
  private @Nullable Dictionary source;
  private long[] sourceCodes = new long[0];
  private boolean keepsCodes;
  private long[] codes = new long[0];

  /** A hash table of the target's indexes, with linear probing. Built when first needed. */
  private int[] slots = new int[0];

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

  static void translate(long[] input, long[] translation, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = translation[(int) input[row]];
    }
  }

  private void findAll(ByteStringVector strings, int rowCount, long[] output) {
    if (slots.length == 0) {
      slots = new int[8 * Integer.highestOneBit(target.size())];
      Arrays.fill(slots, -1);
      for (int index = 0; index < target.size(); index++) {
        slots[findSlot(target.entries(), index)] = index;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      output[row] = slots[findSlot(strings, row)];
    }
  }

  /** Returns the slot that has the string, or else the free one where it belongs. */
  private int findSlot(ByteStringVector strings, int row) {
    BytesVector entries = target.entries();
    byte[] data = strings.data();
    int start = strings.getStart(row);
    int end = strings.getEnd(row);
    for (int hash = (int) KeyHasher.hashBytes(data, start, end); ; hash++) {
      int slot = hash & (slots.length - 1);
      int index = slots[slot];
      if (index < 0
          || ByteRanges.areEqual(
              entries.data(), entries.getStart(index), entries.getEnd(index), data, start, end)) {
        return slot;
      }
    }
  }
}

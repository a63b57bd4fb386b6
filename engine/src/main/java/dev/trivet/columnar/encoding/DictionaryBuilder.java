package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.KeyHasher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct byte strings in order of first appearance, up to a limit. */
public final class DictionaryBuilder {
  public static final int FULL = -1;

  private final BytesVectorBuilder builder = new BytesVectorBuilder();
  private final int maxEntryCount;
  private final int maxByteCount;

  /** An open-addressing table of codes plus one, at most half full. */
  private final int[] slots;

  private BytesVector entries = builder.build();

  public DictionaryBuilder(int maxEntryCount, int maxByteCount) {
    this.maxEntryCount = maxEntryCount;
    this.maxByteCount = maxByteCount;
    slots = new int[Integer.highestOneBit(maxEntryCount | 1) * 4];
  }

  /**
   * Returns {@code strings} with a dictionary of distinct entries, or null if that would pass a
   * limit or if all rows are NULL.
   */
  public static @Nullable DictionaryVector encodeStrings(
      ByteStringVector strings, int rowCount, int maxEntryCount, int maxByteCount) {
    DictionaryBuilder builder = new DictionaryBuilder(maxEntryCount, maxByteCount);
    long[] codes = new long[rowCount];
    boolean fits =
        strings instanceof DictionaryVector coded
            ? builder.addCoded(coded, codes)
            : builder.addFlat(strings, codes);
    Dictionary dictionary = builder.build();
    return fits && dictionary.size() > 0
        ? new DictionaryVector(codes, dictionary, strings.nulls())
        : null;
  }

  private boolean addFlat(ByteStringVector strings, long[] codes) {
    for (int row = 0; row < codes.length; row++) {
      codes[row] = strings.isNull(row) ? 0 : add(strings, row);
      if (codes[row] == FULL) {
        return false;
      }
    }
    return true;
  }

  /** Hashes each entry of the source once. */
  private boolean addCoded(DictionaryVector source, long[] codes) {
    int[] codesPlusOne = new int[source.dictionary().size()];
    for (int row = 0; row < codes.length; row++) {
      if (!source.isNull(row)) {
        int entry = (int) source.codes()[row];
        if (codesPlusOne[entry] == 0) {
          codesPlusOne[entry] = add(source, row) + 1;
        }
        codes[row] = codesPlusOne[entry] - 1L;
        if (codes[row] == FULL) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the code of a non-NULL row, or {@link #FULL} if a new entry would pass a limit. */
  public int add(ByteStringVector strings, int row) {
    byte[] data = strings.data();
    int start = strings.getStart(row);
    int end = strings.getEnd(row);
    int slot = (int) KeyHasher.hashBytes(data, start, end) & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int code = slots[slot] - 1;
      if (Arrays.equals(
          data, start, end, entries.data(), entries.getStart(code), entries.getEnd(code))) {
        return code;
      }
    }
    int code = builder.getRowCount();
    if (code == maxEntryCount || end - start > maxByteCount - entries.offsets()[code]) {
      return FULL;
    }
    builder.append(data, start, end);
    entries = builder.build();
    slots[slot] = code + 1;
    return code;
  }

  /** Returns the entries so far; there may be none. */
  public Dictionary build() {
    return new Dictionary(entries, builder.getRowCount());
  }
}

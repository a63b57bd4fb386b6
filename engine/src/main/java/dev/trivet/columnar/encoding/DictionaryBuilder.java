package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteRanges;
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

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final BytesVectorBuilder builder;
  private final int maxEntryCount;
  private final int maxByteCount;

  /** An open-addressing table of codes plus one, at most half full. */
  private final int[] slots;

  private BytesVector entries;

  /** For each entry, its hash above a zero byte, or the word of a short string. */
  private long[] keys = new long[8];

  public DictionaryBuilder(int maxEntryCount, int maxByteCount) {
    this(new BytesVectorBuilder(), maxEntryCount, maxByteCount);
  }

  /** Appends the entries to {@code builder}, whose present rows count but match no string. */
  public DictionaryBuilder(BytesVectorBuilder builder, int maxEntryCount, int maxByteCount) {
    this.builder = builder;
    this.maxEntryCount = maxEntryCount;
    this.maxByteCount = maxByteCount;
    entries = builder.build();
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
    return builder.addRows(strings, rowCount, codes, 0) == rowCount
            && builder.builder.getRowCount() > 0
        ? new DictionaryVector(codes, builder.build(), strings.nulls())
        : null;
  }

  /**
   * Stores the rows' codes from {@code codes[offset]}, with 0 for NULL. Returns {@code rowCount},
   * or the first row whose entry would pass a limit.
   */
  public int addRows(ByteStringVector strings, int rowCount, long[] codes, int offset) {
    if (strings instanceof DictionaryVector coded && coded.dictionary().size() <= 2 * rowCount) {
      return addCoded(coded, rowCount, codes, offset);
    }
    byte[] data = strings.data();
    boolean[] nulls = strings.nulls();
    for (int row = 0; row < rowCount; row++) {
      int code =
          nulls != null && nulls[row]
              ? 0
              : addBytes(data, strings.getStart(row), strings.getEnd(row));
      if (code == FULL) {
        return row;
      }
      codes[offset + row] = code;
    }
    return rowCount;
  }

  /** Hashes each entry of the source once. */
  private int addCoded(DictionaryVector source, int rowCount, long[] codes, int offset) {
    int[] codesPlusOne = new int[source.dictionary().size() + 1];
    codesPlusOne[0] = 1; // NULL precedes the entries.
    long[] sourceCodes = source.codes();
    boolean[] nulls = source.nulls();
    for (int row = 0; row < rowCount; row++) {
      int index = ((int) sourceCodes[row] + 1) & (nulls == null ? -1 : (nulls[row] ? 1 : 0) - 1);
      if (codesPlusOne[index] == 0) {
        codesPlusOne[index] = add(source, row) + 1;
        if (codesPlusOne[index] == FULL + 1) {
          return row;
        }
      }
      codes[offset + row] = codesPlusOne[index] - 1L;
    }
    return rowCount;
  }

  /** Returns the code of a non-NULL row, or {@link #FULL} if a new entry would pass a limit. */
  public int add(ByteStringVector strings, int row) {
    return addBytes(strings.data(), strings.getStart(row), strings.getEnd(row));
  }

  private int addBytes(byte[] data, int start, int end) {
    int length = end - start;
    boolean isShort = length < Long.BYTES;
    // A short string is its own key, which spares the hash function and the comparison.
    long key =
        isShort
            ? readShortWord(data, start, length)
            : KeyHasher.hashBytes(data, start, end) << Byte.SIZE;
    int slot = (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int code = slots[slot] - 1;
      if (keys[code] == key && (isShort || isEntry(code, data, start, end))) {
        return code;
      }
    }
    return addEntry(data, start, end, slot, key);
  }

  /** Returns the bytes, and in the lowest byte the length plus one. */
  private static long readShortWord(byte[] data, int start, int length) {
    return ByteRanges.readPrefix(data, start, length) | (length + 1);
  }

  private boolean isEntry(int code, byte[] data, int start, int end) {
    int[] offsets = entries.offsets();
    return ByteRanges.areEqual(data, start, end, entries.data(), offsets[code], offsets[code + 1]);
  }

  private int addEntry(byte[] data, int start, int end, int slot, long key) {
    int code = builder.getRowCount();
    if (code == maxEntryCount || end - start > maxByteCount - builder.getStringBytes()) {
      return FULL;
    }
    builder.append(data, start, end);
    entries = builder.build();
    if (code >= keys.length) {
      keys = Arrays.copyOf(keys, 2 * code);
    }
    keys[code] = key;
    slots[slot] = code + 1;
    return code;
  }

  /** Returns the entries so far; there may be none. */
  public Dictionary build() {
    return new Dictionary(entries, builder.getRowCount());
  }
}

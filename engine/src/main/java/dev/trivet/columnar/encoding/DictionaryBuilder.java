package dev.trivet.columnar.encoding;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.KeyHasher;
import java.util.Arrays;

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

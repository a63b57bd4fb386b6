package dev.trivet.columnar;

import dev.trivet.columnar.RowLayout.BitRange;
import dev.trivet.columnar.RowLayout.Slot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Inverts {@link RowPacker}. Strings from a value list become {@link DictionaryVector}s. */
public final class RowUnpacker {
  private final int wordCount;
  private final Slot[] slots;
  private final long[][] values;
  private final boolean[][] nulls;

  public RowUnpacker(RowLayout layout) {
    wordCount = layout.getWordCount();
    slots = layout.getSlots().toArray(Slot[]::new);
    values = new long[slots.length][0];
    nulls = new boolean[slots.length][0];
  }

  /** Returns all fields. The result is valid until the next call, and no longer than the input. */
  public Batch unpack(Batch packed) {
    Vector[] columns = new Vector[slots.length];
    for (int field = 0; field < slots.length; field++) {
      columns[field] = unpackField(packed, field);
    }
    return new Batch(packed.rowCount(), columns);
  }

  /** Returns one field. The result is valid until that field is unpacked again. */
  public Vector unpackField(Batch packed, int field) {
    Slot slot = slots[field];
    if (slot.stringIndex() >= 0) {
      return packed.getColumn(wordCount + slot.stringIndex());
    }
    int rowCount = packed.rowCount();
    if (values[field].length < rowCount) {
      values[field] = HeapAccount.allocateLongs(Math.max(rowCount, values[field].length * 2));
    }
    long[] output = values[field];
    BitRange range = slot.value();
    if (range.bitCount() == 0) {
      Arrays.fill(output, 0, rowCount, slot.base());
    } else {
      unpackValues(
          getWord(packed, range), range.shift(), range.getMask(), slot.base(), output, rowCount);
    }
    Dictionary dictionary = slot.dictionary();
    return dictionary == null
        ? new LongVector(output, unpackNulls(packed, field))
        : new DictionaryVector(output, dictionary, unpackNulls(packed, field));
  }

  private static void unpackValues(
      long[] word, int shift, long mask, long base, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = ((word[row] >>> shift) & mask) + base;
    }
  }

  private boolean @Nullable [] unpackNulls(Batch packed, int field) {
    BitRange flag = slots[field].nullFlag();
    if (flag.bitCount() == 0) {
      return null;
    }
    int rowCount = packed.rowCount();
    long[] word = getWord(packed, flag);
    int shift = flag.shift();
    long usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      usedBits |= word[row];
    }
    if ((usedBits & (1L << shift)) == 0) {
      return null;
    }
    if (nulls[field].length < rowCount) {
      nulls[field] = new boolean[values[field].length];
    }
    boolean[] output = nulls[field];
    for (int row = 0; row < rowCount; row++) {
      // The JIT converts an int to a boolean without a branch, but not a long.
      output[row] = ((int) (word[row] >>> shift) & 1) != 0;
    }
    return output;
  }

  private static long[] getWord(Batch packed, BitRange range) {
    return ((LongVector) packed.getColumn(range.word())).values();
  }
}

package dev.trivet.columnar;

import dev.trivet.columnar.RowLayout.BitRange;
import dev.trivet.columnar.RowLayout.Slot;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Inverts {@link RowPacker}. Strings from a value list become {@link DictionaryVector}s, and those
 * of a pattern stay {@link PackedStrings}.
 */
public final class RowUnpacker {
  private final int wordCount;
  private final Slot[] slots;

  /** For each field, an array for each of its value ranges. */
  private final long[][][] values;

  private final boolean[][] nulls;

  public RowUnpacker(RowLayout layout) {
    wordCount = layout.getWordCount();
    slots = layout.getSlots().toArray(Slot[]::new);
    values = new long[slots.length][][];
    Arrays.setAll(values, field -> new long[slots[field].values().size()][0]);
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
    long[][] outputs = values[field];
    for (int i = 0; i < outputs.length; i++) {
      if (outputs[i].length < rowCount) {
        outputs[i] = HeapAccount.allocateLongs(Math.max(rowCount, outputs[i].length * 2));
      }
      unpackRange(packed, slot.values().get(i), slot.base(), outputs[i]);
    }
    boolean[] nullFlags = unpackNulls(packed, field);
    PatternLayout pattern = slot.pattern();
    if (pattern != null) {
      return new BytesVector(new PackedStrings(pattern, outputs, rowCount), nullFlags);
    }
    Dictionary dictionary = slot.dictionary();
    return dictionary == null
        ? new LongVector(outputs[0], nullFlags)
        : new DictionaryVector(outputs[0], dictionary, nullFlags);
  }

  /** Returns an unpacked {@code field} with other NULL flags. It must not be a string column. */
  public static Vector replaceNulls(Vector field, boolean[] nulls) {
    return switch (field) {
      case LongVector longs -> new LongVector(longs.values(), nulls);
      case DictionaryVector coded -> new DictionaryVector(coded.codes(), coded.dictionary(), nulls);
      case BytesVector flat -> new BytesVector(Objects.requireNonNull(flat.getPacked()), nulls);
    };
  }

  private static void unpackRange(Batch packed, BitRange range, long base, long[] output) {
    int rowCount = packed.rowCount();
    if (range.bitCount() == 0) {
      Arrays.fill(output, 0, rowCount, base);
    } else {
      unpackValues(getWord(packed, range), range.shift(), range.getMask(), base, output, rowCount);
    }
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
      nulls[field] = new boolean[values[field][0].length];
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

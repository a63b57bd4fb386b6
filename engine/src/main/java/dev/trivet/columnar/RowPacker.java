package dev.trivet.columnar;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.RowLayout.BitRange;
import dev.trivet.columnar.RowLayout.Slot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Packs batches by a {@link RowLayout}. A value outside its domain is an error, never truncated.
 */
public final class RowPacker {
  private final RowLayout layout;
  private final Slot[] slots;
  private final @Nullable DictionaryEncoder[] encoders;
  private final @Nullable StringPacker[] stringPackers;
  private long[][] words;
  private int capacity;

  public RowPacker(RowLayout layout) {
    this.layout = layout;
    slots = layout.getSlots().toArray(Slot[]::new);
    encoders = new DictionaryEncoder[slots.length];
    stringPackers = new StringPacker[slots.length];
    for (int i = 0; i < slots.length; i++) {
      Dictionary dictionary = slots[i].dictionary();
      encoders[i] = dictionary == null ? null : new DictionaryEncoder(dictionary);
      PatternLayout pattern = slots[i].pattern();
      stringPackers[i] = pattern == null ? null : new StringPacker(pattern);
    }
    words = new long[layout.getWordCount()][0];
  }

  /**
   * Returns the words as {@link LongVector}s without NULLs, followed by the string columns
   * unchanged. The result is valid until the next call, and no longer than {@code batch}.
   */
  public Batch pack(Batch batch) {
    int rowCount = batch.rowCount();
    if (capacity < rowCount) {
      capacity = Math.max(rowCount, capacity * 2);
      words = new long[words.length][capacity];
    }
    Vector[] packed = new Vector[words.length + layout.getStringCount()];
    for (int word = 0; word < words.length; word++) {
      Arrays.fill(words[word], 0, rowCount, 0);
      packed[word] = new LongVector(words[word], null);
    }
    for (int i = 0; i < slots.length; i++) {
      Vector vector = batch.getColumn(i);
      if (slots[i].stringIndex() >= 0) {
        packed[words.length + slots[i].stringIndex()] = vector;
      } else {
        packField(slots[i], encodeValues(i, vector, rowCount), vector.nulls(), rowCount);
      }
    }
    return new Batch(rowCount, packed);
  }

  /** Returns an array for each of the field's value ranges. */
  private long[][] encodeValues(int field, Vector vector, int rowCount) {
    if (vector instanceof LongVector longs) {
      return new long[][] {longs.values()};
    }
    DictionaryEncoder encoder = encoders[field];
    return encoder == null
        ? requireNonNull(stringPackers[field]).pack((ByteStringVector) vector, rowCount)
        : new long[][] {encoder.encode((ByteStringVector) vector, rowCount)};
  }

  /** Loops over NULL flags are not vectorized, and grouping sets make whole batches NULL or not. */
  private void packField(Slot slot, long[][] values, boolean @Nullable [] nulls, int rowCount) {
    if (nulls == null
        || rowCount == 0
        || !Arrays.equals(nulls, 1, rowCount, nulls, 0, rowCount - 1)) {
      packRows(slot, values, nulls, rowCount);
    } else if (nulls[0] && slot.nullFlag().bitCount() > 0) {
      setBit(words[slot.nullFlag().word()], slot.nullFlag().shift(), rowCount);
    } else {
      packRows(slot, values, nulls[0] ? nulls : null, rowCount);
    }
  }

  private static void setBit(long[] word, int shift, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      word[row] |= 1L << shift;
    }
  }

  private void packRows(Slot slot, long[][] values, boolean @Nullable [] nulls, int rowCount) {
    boolean fits = nulls == null || packNulls(slot.nullFlag(), nulls, rowCount);
    for (int i = 0; i < values.length; i++) {
      fits &= packRange(slot.values().get(i), values[i], slot.base(), nulls, rowCount);
    }
    if (!fits) {
      throw new IllegalStateException("a value lies outside the domain of " + slot.field());
    }
  }

  /** Returns false if a value does not fit {@code range}. */
  private boolean packRange(
      BitRange range, long[] values, long base, boolean @Nullable [] nulls, int rowCount) {
    long usedBits = 0;
    if (range.bitCount() == 0) {
      for (int row = 0; row < rowCount; row++) {
        usedBits |= nulls != null && nulls[row] ? 0 : values[row] - base;
      }
    } else if (nulls == null) {
      usedBits = packValues(values, base, words[range.word()], range.shift(), rowCount);
    } else {
      usedBits =
          packNullableValues(values, nulls, base, words[range.word()], range.shift(), rowCount);
    }
    return (usedBits & ~range.getMask()) == 0;
  }

  private static long packValues(long[] values, long base, long[] word, int shift, int rowCount) {
    long usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long code = values[row] - base;
      usedBits |= code;
      word[row] |= code << shift;
    }
    return usedBits;
  }

  // The JIT converts a boolean to an int without a branch, but not to a long.
  private static long packNullableValues(
      long[] values, boolean[] nulls, long base, long[] word, int shift, int rowCount) {
    long usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long code = (values[row] - base) & ((nulls[row] ? 1 : 0) - 1);
      usedBits |= code;
      word[row] |= code << shift;
    }
    return usedBits;
  }

  /** Returns false if a row is NULL and the field has no flag for it. */
  private boolean packNulls(BitRange flag, boolean[] nulls, int rowCount) {
    if (flag.bitCount() == 0) {
      boolean hasNulls = false;
      for (int row = 0; row < rowCount; row++) {
        hasNulls |= nulls[row];
      }
      return !hasNulls;
    }
    long[] word = words[flag.word()];
    int shift = flag.shift();
    for (int row = 0; row < rowCount; row++) {
      word[row] |= (long) (nulls[row] ? 1 : 0) << shift;
    }
    return true;
  }
}

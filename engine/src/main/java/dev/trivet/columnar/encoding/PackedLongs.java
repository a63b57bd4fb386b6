package dev.trivet.columnar.encoding;

import dev.trivet.columnar.LongVector;
import java.lang.reflect.Array;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Immutable longs as offsets from a base, in the narrowest primitive array that holds them. The JIT
 * vectorizes the widening loops, and a single value costs one load.
 */
final class PackedLongs {
  private static final int OVERHEAD_BYTES = 96;
  private static final int LINE_BYTES = 64;

  /** Widening all values is as fast as reading one in this many. */
  private static final int MIN_SPARSE_STRIDE = 8;

  private final int count;
  private final long base;
  private final long multiplier;
  private final int elementBytes;

  /** An array of signed {@link #elementBytes} integers, or null if all values are equal. */
  private final @Nullable Object offsets;

  private final @Nullable NullBitmap nulls;

  /** Packs {@code count} multiples of the positive {@code divisor}, and overwrites them. */
  PackedLongs(LongVector vector, int count, long divisor) {
    this.count = count;
    multiplier = divisor;
    long[] values = vector.values();
    nulls = NullBitmap.create(vector.nulls(), count);
    if (nulls != null) {
      nulls.replaceNullValues(values);
    }
    if (divisor != 1) {
      divideExactly(values, count, divisor);
    }
    long minimum = findMinimum(values, count);
    int width = BitPacking.getWidth(combineDifferences(values, count, minimum));
    elementBytes = Integer.highestOneBit(Math.max(0, 2 * Math.ceilDiv(width, Byte.SIZE) - 1));
    base = width == 0 ? minimum : minimum + (1L << (elementBytes * Byte.SIZE - 1));
    offsets =
        switch (elementBytes) {
          case 0 -> null;
          case Byte.BYTES -> narrowToBytes(values, count, base);
          case Short.BYTES -> narrowToShorts(values, count, base);
          case Integer.BYTES -> narrowToInts(values, count, base);
          default -> addBase(values, -base, new long[count], count);
        };
  }

  int getCount() {
    return count;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) count * elementBytes
        + (nulls == null ? 0 : nulls.getRetainedBytes());
  }

  int prefetchHeader() {
    return offsets == null ? 0 : Array.getLength(offsets);
  }

  /** Returns the values of {@code rows}, in the arrays of {@code buffer}. */
  LongVector unpackRows(PageRows rows, PageBuffer buffer) {
    long[] output = buffer.getValues(count);
    boolean isSparse = rows.selectedCount() * MIN_SPARSE_STRIDE < count;
    if (isSparse) {
      unpackSelected(rows.selection(), rows.selectedCount(), output);
    } else {
      buffer.prefetchedSum = prefetchOffsets();
      unpackAll(output);
    }
    if (multiplier != 1) {
      LongDecoder.multiplyValues(output, count, multiplier);
    }
    if (nulls == null) {
      return new LongVector(output, null);
    }
    boolean[] flags = buffer.getNulls(count);
    if (isSparse) {
      nulls.unpackSelected(rows.selection(), rows.selectedCount(), flags);
    } else {
      nulls.unpackAll(flags);
    }
    return new LongVector(output, flags);
  }

  /** Loads one element of each cache line. More misses overlap here than in a widening loop. */
  private int prefetchOffsets() {
    int sum = 0;
    switch (offsets) {
      case byte[] bytes -> {
        for (int i = 0; i < bytes.length; i += LINE_BYTES) {
          sum += bytes[i];
        }
      }
      case short[] shorts -> {
        for (int i = 0; i < shorts.length; i += LINE_BYTES / Short.BYTES) {
          sum += shorts[i];
        }
      }
      case int[] ints -> {
        for (int i = 0; i < ints.length; i += LINE_BYTES / Integer.BYTES) {
          sum += ints[i];
        }
      }
      case null, default -> {}
    }
    return sum;
  }

  private void unpackAll(long[] output) {
    switch (offsets) {
      case null -> Arrays.fill(output, 0, count, base);
      case byte[] bytes -> widenBytes(bytes, base, output);
      case short[] shorts -> widenShorts(shorts, base, output);
      case int[] ints -> widenInts(ints, base, output);
      default -> addBase((long[]) offsets, base, output, count);
    }
  }

  private void unpackSelected(int[] selection, int selectedCount, long[] output) {
    long addend = base;
    switch (offsets) {
      case byte[] bytes -> {
        for (int i = 0; i < selectedCount; i++) {
          output[selection[i]] = addend + bytes[selection[i]];
        }
      }
      case short[] shorts -> {
        for (int i = 0; i < selectedCount; i++) {
          output[selection[i]] = addend + shorts[selection[i]];
        }
      }
      case int[] ints -> {
        for (int i = 0; i < selectedCount; i++) {
          output[selection[i]] = addend + ints[selection[i]];
        }
      }
      case long[] longs -> {
        for (int i = 0; i < selectedCount; i++) {
          output[selection[i]] = addend + longs[selection[i]];
        }
      }
      case null, default -> unpackAll(output);
    }
  }

  private static void widenBytes(byte[] input, long base, long[] output) {
    for (int i = 0; i < input.length; i++) {
      output[i] = base + input[i];
    }
  }

  private static void widenShorts(short[] input, long base, long[] output) {
    for (int i = 0; i < input.length; i++) {
      output[i] = base + input[i];
    }
  }

  private static void widenInts(int[] input, long base, long[] output) {
    for (int i = 0; i < input.length; i++) {
      output[i] = base + input[i];
    }
  }

  private static long[] addBase(long[] input, long base, long[] output, int count) {
    for (int i = 0; i < count; i++) {
      output[i] = base + input[i];
    }
    return output;
  }

  private static byte[] narrowToBytes(long[] values, int count, long base) {
    byte[] output = new byte[count];
    for (int i = 0; i < count; i++) {
      output[i] = (byte) (values[i] - base);
    }
    return output;
  }

  private static short[] narrowToShorts(long[] values, int count, long base) {
    short[] output = new short[count];
    for (int i = 0; i < count; i++) {
      output[i] = (short) (values[i] - base);
    }
    return output;
  }

  private static int[] narrowToInts(long[] values, int count, long base) {
    int[] output = new int[count];
    for (int i = 0; i < count; i++) {
      output[i] = (int) (values[i] - base);
    }
    return output;
  }

  private static long findMinimum(long[] values, int count) {
    long minimum = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
    }
    return minimum;
  }

  /** Returns the bitwise OR of the unsigned differences from {@code minimum}. */
  private static long combineDifferences(long[] values, int count, long minimum) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= values[i] - minimum;
    }
    return bits;
  }

  /** Divides multiples of {@code divisor} by multiplying with its odd part's inverse mod 2^64. */
  private static void divideExactly(long[] values, int count, long divisor) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long oddPart = divisor >> shift;
    long inverse = oddPart;
    while (oddPart * inverse != 1) {
      inverse *= 2 - oddPart * inverse; // A Newton step doubles the number of correct bits.
    }
    for (int i = 0; i < count; i++) {
      values[i] = (values[i] >> shift) * inverse;
    }
  }
}

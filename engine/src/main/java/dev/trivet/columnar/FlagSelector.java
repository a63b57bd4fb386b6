package dev.trivet.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns a flag for each row into the indexes of the flagged rows, for one thread. It gathers 64
 * flags in a word, so an unflagged row costs almost nothing.
 */
public final class FlagSelector {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Moves the lowest bit of each byte into the highest byte. */
  private static final long GATHER_MULTIPLIER = 0x0102040810204080L;

  private byte[] flags = new byte[0];

  /** Sets the element of each NULL row to 0. */
  public static void clearNullRows(boolean[] nulls, int rowCount, int[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] &= (nulls[row] ? 1 : 0) - 1;
    }
  }

  /** Returns the array in which the caller must set {@code rowCount} flags to 0 or 1. */
  public byte[] getFlags(int rowCount) {
    if (flags.length < rowCount) {
      flags = new byte[Math.max(rowCount, 2 * flags.length)];
    }
    return flags;
  }

  /** Returns the number of flagged rows. It may overwrite {@code rowCount} of {@code rows}. */
  public int selectRows(int rowCount, int[] rows) {
    byte[] input = flags;
    int count = 0;
    int row = 0;
    for (; row <= rowCount - Long.SIZE; row += Long.SIZE) {
      long mask = 0;
      for (int i = 0; i < Long.SIZE; i += Byte.SIZE) {
        long product = (long) LONG_VIEW.get(input, row + i) * GATHER_MULTIPLIER;
        mask |= (product >>> (Long.SIZE - Byte.SIZE)) << i;
      }
      int end = count + Long.bitCount(mask);
      for (; mask != 0; count += 4) {
        for (int i = 0; i < 4; i++) {
          rows[count + i] = row + Long.numberOfTrailingZeros(mask);
          mask &= mask - 1;
        }
      }
      count = end;
    }
    for (; row < rowCount; row++) {
      rows[count] = row;
      count += input[row];
    }
    return count;
  }

  /** Replaces flags of 0 or 1 with the indexes of the ones, and returns their number. */
  public int compactFlags(int[] wideFlags, int rowCount) {
    byte[] output = getFlags(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = (byte) wideFlags[row];
    }
    return selectRows(rowCount, wideFlags);
  }
}

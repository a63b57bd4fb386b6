package dev.trivet.execution.remote;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The packed keys that one window has for each owner. A key that equals its owner's previous one is
 * not stored again, which removes runs of equal keys and most rows of a hot key.
 */
final class OwnerKeys {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] NO_KEYS = {};
  private static final int MIN_GROWTH_BYTES = 256;

  private final int keyBytes;
  private final byte[][] buffers;
  private final int[] usedBytes;
  private final long[] lastKeys;

  OwnerKeys(int ownerCount, int keyBitCount) {
    keyBytes = Math.max(1, Math.ceilDiv(keyBitCount, Byte.SIZE));
    buffers = new byte[ownerCount][];
    Arrays.fill(buffers, NO_KEYS);
    usedBytes = new int[ownerCount];
    lastKeys = new long[ownerCount];
    Arrays.fill(lastKeys, -1);
  }

  /** Adds keys, and puts each row's owner and whether its key was stored into {@code tagWords}. */
  void addKeys(long[] keys, int[] owners, int rowCount, long[] tagWords) {
    for (int row = addKeysThatFit(keys, owners, 0, rowCount, tagWords);
        row < rowCount;
        row = addKeysThatFit(keys, owners, row, rowCount, tagWords)) {
      byte[] buffer = buffers[owners[row]];
      buffers[owners[row]] = Arrays.copyOf(buffer, buffer.length * 3 / 2 + MIN_GROWTH_BYTES);
    }
  }

  int findMaxKeyCount() {
    int maxBytes = 0;
    for (int bytes : usedBytes) {
      maxBytes = Math.max(maxBytes, bytes);
    }
    return maxBytes / keyBytes;
  }

  /** Returns the memory of the keys, or that of {@code replyBitCount} bits for each if larger. */
  long computePeakBytes(int replyBitCount) {
    long retainedBytes = 0;
    long totalBytes = 0;
    for (int owner = 0; owner < buffers.length; owner++) {
      retainedBytes += buffers[owner].length;
      totalBytes += usedBytes[owner];
    }
    return Math.max(retainedBytes, totalBytes / keyBytes * replyBitCount / Byte.SIZE);
  }

  /** Moves the keys of {@code owner} to {@code output}, and returns their number. */
  int takeKeys(int owner, long[] output) {
    byte[] buffer = buffers[owner];
    int count = usedBytes[owner] / keyBytes;
    long mask = (1L << (keyBytes * Byte.SIZE)) - 1;
    for (int i = 0; i < count; i++) {
      output[i] = (long) LONG_VIEW.get(buffer, i * keyBytes) & mask;
    }
    buffers[owner] = NO_KEYS;
    usedBytes[owner] = 0;
    return count;
  }

  /** Returns the first row whose owner's buffer is full, or {@code end}. */
  private int addKeysThatFit(long[] keys, int[] owners, int start, int end, long[] tagWords) {
    for (int row = start; row < end; row++) {
      int owner = owners[row];
      byte[] buffer = buffers[owner];
      int offset = usedBytes[owner];
      if (offset > buffer.length - Long.BYTES) {
        return row;
      }
      long key = keys[row];
      long difference = key ^ lastKeys[owner];
      int isNew = (int) ((difference | -difference) >>> (Long.SIZE - 1));
      lastKeys[owner] = key;
      LONG_VIEW.set(buffer, offset, key);
      usedBytes[owner] = offset + (keyBytes & -isNew);
      tagWords[row] |= (owner << 1) | isNew;
    }
    return end;
  }
}

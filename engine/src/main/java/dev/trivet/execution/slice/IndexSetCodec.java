package dev.trivet.execution.slice;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Encodes a set of indexes as a bitmap, or as a byte for each gap if that is shorter. */
final class IndexSetCodec {
  /** The index count, and the length of the gaps or {@link #BITMAP}. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int BITMAP = -1;

  /** Adds this much to the next gap. */
  private static final int ESCAPE = 255;

  /** {@link #listBits} writes this many indexes at once. */
  private static final int STEP = 4;

  private int[] indexes = new int[0];
  private long[] bitmap = new long[0];

  /** Returns the {@code count} bits of {@code words}, followed by {@code extraBytes} zeros. */
  byte[] encodeSet(long[] words, int count, int extraBytes) {
    if (count == 0) {
      return allocate(extraBytes).array();
    }
    int maxGapBytes = count + words.length * Long.SIZE / ESCAPE;
    if (maxGapBytes >= words.length * Long.BYTES) {
      byte[] bytes = new byte[HEADER_BYTES + words.length * Long.BYTES + extraBytes];
      ByteBuffer.wrap(bytes)
          .order(ByteOrder.LITTLE_ENDIAN)
          .putInt(count)
          .putInt(BITMAP)
          .asLongBuffer()
          .put(words);
      return bytes;
    }
    listBits(words, words.length, count);
    byte[] gaps = new byte[maxGapBytes];
    int length = 0;
    for (int index = 0, previous = 0; index < count; previous = indexes[index++]) {
      int gap = indexes[index] - previous;
      for (; gap >= ESCAPE; gap -= ESCAPE) {
        gaps[length++] = (byte) ESCAPE;
      }
      gaps[length++] = (byte) gap;
    }
    return allocate(length + extraBytes).putInt(count).putInt(length).put(gaps, 0, length).array();
  }

  /**
   * Decodes a set of indexes below {@code limit} into {@link #getIndexes}, and returns its size.
   */
  int decodeSet(byte[] bytes, int limit) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int count = input.getInt();
    int length = input.getInt();
    if (length == BITMAP) {
      int wordCount = limit / Long.SIZE;
      bitmap = bitmap.length < wordCount ? new long[wordCount] : bitmap;
      input.asLongBuffer().get(bitmap, 0, wordCount);
      listBits(bitmap, wordCount, count);
      return count;
    }
    int[] output = reserveIndexes(count);
    for (int offset = 0, position = 0, index = 0; offset < length; offset++) {
      int gap = Byte.toUnsignedInt(bytes[HEADER_BYTES + offset]);
      index += gap;
      output[position] = index;
      position += 1 - ((gap + 1) >>> Byte.SIZE);
    }
    return count;
  }

  /** Returns the bytes that the set of indexes below {@code limit} takes in {@code bytes}. */
  static int getLength(byte[] bytes, int limit) {
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(Integer.BYTES);
    return HEADER_BYTES + (length == BITMAP ? limit / Byte.SIZE : length);
  }

  /** Returns the ascending indexes, in an array that is valid until the next call. */
  int[] getIndexes() {
    return indexes;
  }

  private static ByteBuffer allocate(int bodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private int[] reserveIndexes(int count) {
    if (indexes.length < count + STEP) {
      indexes = new int[count + count / 4 + STEP];
    }
    return indexes;
  }

  private void listBits(long[] words, int wordCount, int count) {
    int[] output = reserveIndexes(count);
    for (int word = 0, position = 0; word < wordCount; word++) {
      long bits = words[word];
      int end = position + Long.bitCount(bits);
      do {
        for (int step = 0; step < STEP; step++) {
          output[position + step] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          bits &= bits - 1;
        }
        position += STEP;
      } while (bits != 0);
      position = end;
    }
  }
}

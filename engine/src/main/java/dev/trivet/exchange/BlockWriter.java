package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * Scatters packed rows into one {@link Blocks block} per target, and emits each when it is full.
 *
 * <p>All blocks are regions of one array, so the scatter loop has no indirection. The regions start
 * small, because most exchanges are tiny, and then follow the size that the budget allows.
 */
final class BlockWriter {
  private static final int GROWTH_FACTOR = 16;

  interface Output {
    void emitBlock(int target, byte[] block, boolean isLast);
  }

  private final RowLayout layout;
  private final int rowBits;
  private final int origin;
  private final IntSupplier blockBytesLimit;
  private final Output output;
  private final StringBuffers strings;

  /** For each target, the bit of {@link #words} at which its next row starts. */
  private final int[] cursors;

  /** For each target, the cursor at which its block is full. Strings lower it. */
  private final int[] limits;

  private long[] words = new long[0];
  private int[] positions = new int[0];
  private int blockBytes;
  private int regionLongs;

  BlockWriter(
      RowLayout layout, int targetCount, int origin, IntSupplier blockBytesLimit, Output output) {
    this.layout = layout;
    this.origin = origin;
    this.blockBytesLimit = blockBytesLimit;
    this.output = output;
    rowBits = Blocks.getRowBits(layout);
    strings = new StringBuffers(targetCount);
    cursors = new int[targetCount];
    limits = new int[targetCount];
  }

  /** Appends each row of {@code packed} to the block of its element of {@code targets}. */
  void appendRows(Batch packed, int[] targets) {
    int rowCount = packed.rowCount();
    if (blockBytes == 0) {
      resizeRegions(BufferBudget.MIN_BLOCK_BYTES);
    }
    if (positions.length < rowCount) {
      positions = new int[Math.max(rowCount, positions.length * 2)];
    }
    for (int start = 0, end; start < rowCount; start = end) {
      end =
          layout.getStringCount() == 0
              ? assignPositions(targets, start, rowCount)
              : assignPositionsWithStrings(packed, targets, start);
      for (int word = 0, bitOffset = 0; word < layout.getWordCount(); word++) {
        long[] values = ((LongVector) packed.getColumn(word)).values();
        scatterWord(values, positions, bitOffset, words, start, end);
        bitOffset += layout.getWordBits(word);
      }
      if (isFull(targets[end - 1])) {
        makeRoom(targets[end - 1]);
      }
    }
  }

  /** Emits the remaining rows. Writers start at different targets, to load all links evenly. */
  void finish() {
    for (int i = 0; i < cursors.length; i++) {
      int target = (getFirstTarget() + i) % cursors.length;
      if (getUsedBits(target) > 0) {
        emitBlock(target, true);
      }
    }
    words = new long[0];
    strings.trim();
  }

  /** Stops after the first row that fills a block, and returns the next row. */
  private int assignPositions(int[] targets, int start, int end) {
    int[] rowPositions = positions;
    int[] targetCursors = cursors;
    int[] targetLimits = limits;
    int stride = rowBits;
    for (int row = start; row < end; row++) {
      int target = targets[row];
      int position = targetCursors[target];
      rowPositions[row] = position;
      targetCursors[target] = position + stride;
      if (position + stride >= targetLimits[target]) {
        return row + 1;
      }
    }
    return end;
  }

  private int assignPositionsWithStrings(Batch packed, int[] targets, int start) {
    for (int row = start; row < packed.rowCount(); row++) {
      int target = targets[row];
      positions[row] = cursors[target];
      cursors[target] += rowBits;
      for (int column = layout.getWordCount(); column < packed.columns().length; column++) {
        long byteCount = strings.append(target, (ByteStringVector) packed.getColumn(column), row);
        limits[target] = (int) Math.max(0, limits[target] - byteCount * Byte.SIZE);
      }
      if (isFull(target)) {
        return row + 1;
      }
    }
    return packed.rowCount();
  }

  private static void scatterWord(
      long[] values, int[] positions, int bitOffset, long[] words, int start, int end) {
    for (int row = start; row < end; row++) {
      int bit = positions[row] + bitOffset;
      long value = values[row];
      int index = bit >>> 6;
      // Shifts count modulo 64. The second is split so that it yields 0 for an aligned value.
      words[index] |= value << bit;
      words[index + 1] |= (value >>> 1) >>> ~bit;
    }
  }

  private void makeRoom(int target) {
    int allowedBytes = blockBytesLimit.getAsInt();
    // The margins keep small changes of the budget from copying all regions.
    if (allowedBytes > blockBytes + blockBytes / 4) {
      resizeRegions(Math.min(allowedBytes, blockBytes * GROWTH_FACTOR));
      if (blockBytes == allowedBytes) {
        staggerLimits();
      }
    } else if (allowedBytes < blockBytes - blockBytes / 8) {
      for (int other = 0; other < cursors.length; other++) {
        if (getUsedBits(other) >= (long) allowedBytes * Byte.SIZE) {
          emitBlock(other, false);
        }
      }
      resizeRegions(allowedBytes);
      strings.trim();
    }
    if (isFull(target)) {
      emitBlock(target, false);
    }
  }

  /**
   * Ends the next blocks at evenly spread sizes. Uniform keys would otherwise fill all blocks at
   * the same moment, and leave the link idle until then.
   */
  private void staggerLimits() {
    for (int i = 0; i < cursors.length; i++) {
      int target = (getFirstTarget() + i) % cursors.length;
      long freeBits = Math.max(0, limits[target] - cursors[target]);
      limits[target] = cursors[target] + (int) (freeBits * (i + 1) / cursors.length);
    }
  }

  private void resizeRegions(int newBlockBytes) {
    // The row that fills a block may overhang it, and scatterWord touches one more long.
    int newRegionLongs = Math.ceilDiv(newBlockBytes * Byte.SIZE + rowBits, Long.SIZE) + 1;
    long[] newWords = new long[newRegionLongs * cursors.length];
    for (int target = 0; target < cursors.length; target++) {
      int bitCount = cursors[target] - getStartBit(target);
      int newStart = target * newRegionLongs;
      System.arraycopy(
          words, target * regionLongs, newWords, newStart, Math.ceilDiv(bitCount, Long.SIZE));
      cursors[target] = newStart * Long.SIZE + bitCount;
      long stringBits = (long) strings.getLength(target) * Byte.SIZE;
      limits[target] =
          newStart * Long.SIZE + (int) Math.max(0, newBlockBytes * (long) Byte.SIZE - stringBits);
    }
    words = newWords;
    regionLongs = newRegionLongs;
    blockBytes = newBlockBytes;
  }

  private void emitBlock(int target, boolean isLast) {
    int bitCount = cursors[target] - getStartBit(target);
    int longCount = Math.ceilDiv(bitCount, Long.SIZE);
    int stringOffset = Blocks.HEADER_BYTES + longCount * Long.BYTES;
    byte[] block = new byte[stringOffset + strings.getLength(target)];
    ByteBuffer buffer = Blocks.wrap(block);
    buffer.putInt(block.length).putInt(bitCount / rowBits).putInt(origin);
    int start = target * regionLongs;
    buffer.asLongBuffer().put(words, start, longCount);
    Arrays.fill(words, start, start + longCount, 0);
    strings.moveTo(target, block, stringOffset);
    cursors[target] = getStartBit(target);
    limits[target] = cursors[target] + blockBytes * Byte.SIZE;
    output.emitBlock(target, block, isLast);
  }

  private boolean isFull(int target) {
    return cursors[target] >= limits[target];
  }

  private long getUsedBits(int target) {
    return cursors[target] - getStartBit(target) + (long) strings.getLength(target) * Byte.SIZE;
  }

  private int getStartBit(int target) {
    return target * regionLongs * Long.SIZE;
  }

  private int getFirstTarget() {
    return (origin + 1) % cursors.length;
  }
}

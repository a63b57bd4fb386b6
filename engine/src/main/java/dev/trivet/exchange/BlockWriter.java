package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.RowLayout;
import java.util.function.IntSupplier;

/**
 * Scatters packed rows into one {@link Blocks block} per target, and emits each when it is full.
 *
 * <p>All blocks are regions of one array, and rows start on whole bytes, so the scatter loop only
 * stores. The regions start small, because most exchanges are tiny, and then follow the size that
 * the budget allows.
 */
final class BlockWriter {
  private static final int GROWTH_FACTOR = 16;

  interface Output {
    void emitBlock(int target, byte[] block, boolean isLast);
  }

  private final RowLayout layout;
  private final int rowBytes;
  private final int origin;
  private final IntSupplier blockBytesLimit;
  private final Output output;
  private final WordCompactor compactor;
  private final StringBuffers strings;

  /** For each target, the offset in {@link #regions} at which its next row starts. */
  private final int[] cursors;

  /** For each target, the cursor at which its block is full. Strings lower it. */
  private final int[] limits;

  private byte[] regions = new byte[0];
  private int[] positions = new int[0];
  private int blockBytes;
  private int regionBytes;

  BlockWriter(
      RowLayout layout, int targetCount, int origin, IntSupplier blockBytesLimit, Output output) {
    this.layout = layout;
    this.origin = origin;
    this.blockBytesLimit = blockBytesLimit;
    this.output = output;
    rowBytes = Blocks.getRowBytes(layout);
    compactor = new WordCompactor(layout);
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
    long[][] words = compactor.compactWords(packed);
    for (int start = 0, end; start < rowCount; start = end) {
      end =
          layout.getStringCount() == 0
              ? assignPositions(targets, start, rowCount)
              : assignPositionsWithStrings(packed, targets, start);
      // The last word goes first, because its store may run over into the next row's first word.
      for (int word = words.length - 1; word >= 0; word--) {
        scatterWord(words[word], positions, word * Long.BYTES, regions, start, end);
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
      if (getUsedBytes(target) > 0) {
        emitBlock(target, true);
      }
    }
    regions = new byte[0];
    strings.trim();
  }

  /** Stops after the first row that fills a block, and returns the next row. */
  private int assignPositions(int[] targets, int start, int end) {
    int[] rowPositions = positions;
    int[] targetCursors = cursors;
    int[] targetLimits = limits;
    int stride = rowBytes;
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
      cursors[target] += rowBytes;
      for (int column = layout.getWordCount(); column < packed.columns().length; column++) {
        limits[target] -= strings.append(target, (ByteStringVector) packed.getColumn(column), row);
      }
      if (isFull(target)) {
        return row + 1;
      }
    }
    return packed.rowCount();
  }

  private static void scatterWord(
      long[] values, int[] positions, int offset, byte[] output, int start, int end) {
    for (int row = start; row < end; row++) {
      Blocks.LONG_VIEW.set(output, positions[row] + offset, values[row]);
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
        if (getUsedBytes(other) >= allowedBytes) {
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
      long freeBytes = Math.max(0, limits[target] - cursors[target]);
      limits[target] = cursors[target] + (int) (freeBytes * (i + 1) / cursors.length);
    }
  }

  private void resizeRegions(int newBlockBytes) {
    // The row that fills a block may end beyond it, and its last store beyond that.
    int newRegionBytes = newBlockBytes + rowBytes + Long.BYTES;
    byte[] newRegions = new byte[newRegionBytes * cursors.length];
    for (int target = 0; target < cursors.length; target++) {
      int byteCount = cursors[target] - getRegionStart(target);
      int newStart = target * newRegionBytes;
      System.arraycopy(regions, getRegionStart(target), newRegions, newStart, byteCount);
      cursors[target] = newStart + byteCount;
      limits[target] = newStart + newBlockBytes - strings.getLength(target);
    }
    regions = newRegions;
    regionBytes = newRegionBytes;
    blockBytes = newBlockBytes;
  }

  private void emitBlock(int target, boolean isLast) {
    int start = getRegionStart(target);
    int byteCount = cursors[target] - start;
    int stringOffset = Blocks.HEADER_BYTES + byteCount + Blocks.PADDING_BYTES;
    byte[] block = new byte[stringOffset + strings.getLength(target)];
    Blocks.wrap(block)
        .putInt(block.length)
        .putInt(byteCount / rowBytes)
        .putInt(target)
        .put(regions, start, byteCount);
    strings.moveTo(target, block, stringOffset);
    cursors[target] = start;
    limits[target] = start + blockBytes;
    output.emitBlock(target, block, isLast);
  }

  private boolean isFull(int target) {
    return cursors[target] >= limits[target];
  }

  private int getUsedBytes(int target) {
    return cursors[target] - getRegionStart(target) + strings.getLength(target);
  }

  private int getRegionStart(int target) {
    return target * regionBytes;
  }

  private int getFirstTarget() {
    return (origin + 1) % cursors.length;
  }
}

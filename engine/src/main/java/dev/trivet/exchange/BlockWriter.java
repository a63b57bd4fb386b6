package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.RowLayout;

/**
 * Scatters packed rows into one {@link Blocks block} per target, and emits each when it is full.
 *
 * <p>All blocks are regions of one array, and rows start on whole bytes, so the scatter loop only
 * stores. The regions start small, because most exchanges are tiny, and then follow the size that
 * the output allows. Only a block of a single row exceeds that size.
 */
final class BlockWriter {
  static final int MIN_BLOCK_BYTES = 256;

  /** Larger messages save no more CPU, and fall out of the cache. */
  static final int MAX_BLOCK_BYTES = 128 << 10;

  static final int GROWTH_FACTOR = 4;

  private static final int OVERHEAD_BYTES = Blocks.HEADER_BYTES + Blocks.PADDING_BYTES;

  /** Separates a full region's rows from its strings, because the stores of both overrun. */
  private static final int GAP_BYTES = Math.max(Long.BYTES, StringSection.OVERRUN_BYTES);

  interface Output {
    /** Returns the block size that the writer may use if it asks for {@code requestedBytes}. */
    int acquireBlockBytes(int requestedBytes);

    /** Follows each {@link #acquireBlockBytes}, once no block is larger than {@code blockBytes}. */
    default void confirmBlockBytes(int blockBytes) {}

    /** Precedes the last blocks, of which none is larger than {@code blockBytes}. */
    default void beginLastBlocks(int blockBytes) {}

    /**
     * Returns an array for a block of {@code length} bytes. It may be longer, and not be zeroed.
     */
    default byte[] allocateBlock(int length) {
      return new byte[length];
    }

    void emitBlock(int target, byte[] block, boolean isLast);
  }

  private final boolean hasStrings;
  private final int rowBytes;
  private final int origin;
  private final Output output;
  private final WordCompactor compactor;
  private final StringSection strings;

  /** For each target, the offset in {@link #regions} at which its next row starts. */
  private final int[] cursors;

  /** For each target, the offset that no row may pass. Strings lower it. */
  private final int[] limits;

  /** For each target, the offset at which its next row's strings end. */
  private final int[] stringStarts;

  private byte[] regions = new byte[0];
  private int[] positions = new int[0];
  private int blockBytes;
  private int regionBytes;

  BlockWriter(RowLayout layout, int targetCount, int origin, Output output) {
    this.origin = origin;
    this.output = output;
    hasStrings = layout.getStringCount() > 0;
    rowBytes = Blocks.getRowBytes(layout);
    compactor = new WordCompactor(layout);
    strings = new StringSection(layout);
    cursors = new int[targetCount];
    limits = new int[targetCount];
    stringStarts = new int[targetCount];
  }

  /** Appends each row of {@code packed} to the block of its element of {@code targets}. */
  void appendRows(Batch packed, int[] targets) {
    int rowCount = packed.rowCount();
    if (blockBytes == 0) {
      resizeRegions(MIN_BLOCK_BYTES);
    }
    if (positions.length < rowCount) {
      positions = new int[Math.max(rowCount, positions.length * 2)];
    }
    long[][] words = compactor.compactWords(packed);
    int[] stringSizes = strings.measureRows(packed);
    for (int start = 0, end; start < rowCount; start = end) {
      end =
          hasStrings
              ? assignPositionsWithStrings(targets, stringSizes, start, rowCount)
              : assignPositions(targets, start, rowCount);
      scatterWords(words, regions, start, end);
      if (end < rowCount && !makeRoom(targets[end], rowBytes + stringSizes[end])) {
        emitOversizedRow(targets[end], words, end, stringSizes[end]);
        end++;
      }
    }
  }

  /** Emits the remaining rows. Writers start at different targets, to load all links evenly. */
  void finish() {
    int largestBytes = 0;
    for (int target = 0; target < cursors.length; target++) {
      largestBytes = Math.max(largestBytes, OVERHEAD_BYTES + getUsedBytes(target));
    }
    output.beginLastBlocks(largestBytes);
    for (int i = 0; i < cursors.length; i++) {
      flushBlock((getFirstTarget() + i) % cursors.length, true);
    }
    regions = new byte[0];
  }

  /** Emits the open block of {@code target}, unless it is empty. */
  void flushBlock(int target, boolean isLast) {
    if (getUsedBytes(target) > 0) {
      emitBlock(target, isLast);
    }
  }

  /** Returns the first row that does not fit its block, or {@code end}. */
  private int assignPositions(int[] targets, int start, int end) {
    int[] rowPositions = positions;
    int[] targetCursors = cursors;
    int[] targetLimits = limits;
    int stride = rowBytes;
    for (int row = start; row < end; row++) {
      int target = targets[row];
      int position = targetCursors[target];
      if (position + stride > targetLimits[target]) {
        return row;
      }
      rowPositions[row] = position;
      targetCursors[target] = position + stride;
    }
    return end;
  }

  private int assignPositionsWithStrings(int[] targets, int[] stringSizes, int start, int end) {
    for (int row = start; row < end; row++) {
      int target = targets[row];
      int position = cursors[target];
      int limit = limits[target] - stringSizes[row];
      if (position + rowBytes > limit) {
        return row;
      }
      positions[row] = position;
      cursors[target] = position + rowBytes;
      limits[target] = limit;
      stringStarts[target] = strings.writeRow(row, regions, stringStarts[target]);
    }
    return end;
  }

  private void scatterWords(long[][] words, byte[] destination, int start, int end) {
    // The last word goes first, because its store may run over into the next row's first word.
    for (int word = words.length - 1; word >= 0; word--) {
      scatterWord(words[word], positions, word * Long.BYTES, destination, start, end);
    }
  }

  private static void scatterWord(
      long[] values, int[] positions, int offset, byte[] output, int start, int end) {
    for (int row = start; row < end; row++) {
      Blocks.LONG_VIEW.set(output, positions[row] + offset, values[row]);
    }
  }

  /**
   * Grows or emits the block of {@code target}. Returns false if even an empty one is too small.
   */
  private boolean makeRoom(int target, int byteCount) {
    int requestedBytes =
        (int) Math.min(MAX_BLOCK_BYTES, (long) Math.max(blockBytes, byteCount) * GROWTH_FACTOR);
    int allowedBytes = Math.max(MIN_BLOCK_BYTES, output.acquireBlockBytes(requestedBytes));
    // The margins keep small changes of the budget from copying all regions.
    if (allowedBytes > blockBytes + blockBytes / 16) {
      boolean isLastLargeStep =
          allowedBytes < requestedBytes && allowedBytes > blockBytes + blockBytes / 4;
      resizeRegions(allowedBytes);
      if (isLastLargeStep || allowedBytes == MAX_BLOCK_BYTES) {
        staggerLimits();
      }
    } else if (allowedBytes < blockBytes - blockBytes / 32) {
      for (int other = 0; other < cursors.length; other++) {
        if (OVERHEAD_BYTES + getUsedBytes(other) > allowedBytes) {
          emitBlock(other, false);
        }
      }
      resizeRegions(allowedBytes);
    }
    output.confirmBlockBytes(blockBytes);
    if (cursors[target] + byteCount > limits[target]) {
      flushBlock(target, false);
      limits[target] = stringStarts[target] - GAP_BYTES;
    }
    return cursors[target] + byteCount <= limits[target];
  }

  /**
   * Ends the next blocks at evenly spread sizes. Uniform keys would otherwise fill all blocks at
   * the same moment, and leave the link idle until then.
   */
  private void staggerLimits() {
    for (int i = 0; i < cursors.length; i++) {
      int target = (getFirstTarget() + i) % cursors.length;
      long freeBytes = (long) limits[target] - cursors[target];
      limits[target] = cursors[target] + (int) (freeBytes * (i + 1) / cursors.length);
    }
  }

  private void resizeRegions(int newBlockBytes) {
    int newRegionBytes = newBlockBytes - OVERHEAD_BYTES + GAP_BYTES;
    byte[] newRegions = new byte[newRegionBytes * cursors.length];
    for (int target = 0; target < cursors.length; target++) {
      int byteCount = cursors[target] - getRegionStart(target);
      int stringBytes = getStringBytes(target);
      int newStart = target * newRegionBytes;
      int newStringStart = newStart + newRegionBytes - stringBytes;
      System.arraycopy(regions, getRegionStart(target), newRegions, newStart, byteCount);
      System.arraycopy(regions, stringStarts[target], newRegions, newStringStart, stringBytes);
      cursors[target] = newStart + byteCount;
      stringStarts[target] = newStringStart;
      limits[target] = newStringStart - GAP_BYTES;
    }
    regions = newRegions;
    regionBytes = newRegionBytes;
    blockBytes = newBlockBytes;
  }

  private void emitBlock(int target, boolean isLast) {
    int start = getRegionStart(target);
    int byteCount = cursors[target] - start;
    int stringBytes = getStringBytes(target);
    int length = OVERHEAD_BYTES + byteCount + stringBytes;
    byte[] block = output.allocateBlock(length);
    Blocks.writeHeader(block, length, byteCount / rowBytes, target);
    System.arraycopy(regions, start, block, Blocks.HEADER_BYTES, byteCount);
    System.arraycopy(regions, stringStarts[target], block, length - stringBytes, stringBytes);
    cursors[target] = start;
    stringStarts[target] = start + regionBytes;
    output.emitBlock(target, block, isLast);
  }

  private void emitOversizedRow(int target, long[][] words, int row, int stringBytes) {
    byte[] block =
        HeapAccount.allocateBytes(Blocks.HEADER_BYTES + rowBytes + GAP_BYTES + stringBytes);
    Blocks.writeHeader(block, block.length, 1, target);
    var _ = strings.writeRow(row, block, block.length);
    positions[row] = Blocks.HEADER_BYTES;
    scatterWords(words, block, row, row + 1);
    output.emitBlock(target, block, false);
  }

  /** Returns the bytes of the rows in the open block of {@code target}. */
  int getUsedBytes(int target) {
    return cursors[target] - getRegionStart(target) + getStringBytes(target);
  }

  private int getStringBytes(int target) {
    return getRegionStart(target + 1) - stringStarts[target];
  }

  private int getRegionStart(int target) {
    return target * regionBytes;
  }

  private int getFirstTarget() {
    return (origin + 1) % cursors.length;
  }
}

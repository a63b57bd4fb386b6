package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.cpu.TimeSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds an {@link ArrayTable}. Each lane stores the rows of a range of cells at a time. */
final class ArrayTableBuilder {
  /** A table of this size fits the first-level cache, and may be arbitrarily sparse. */
  private static final int MAX_SPARSE_BYTES = 32 << 10;

  /** A probe makes a pass for each page. */
  private static final int MAX_PAGE_COUNT = 8;

  private static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final JoinSpec spec;
  private final ArrayTable.Layout layout;
  private final LaneTeam team;
  private final byte[][] pages;
  private volatile boolean hasDuplicates;

  private ArrayTableBuilder(JoinSpec spec, ArrayTable.Layout layout, LaneTeam team) {
    this.spec = spec;
    this.layout = layout;
    this.team = team;
    pages = new byte[(int) layout.getPageCount()][];
  }

  /**
   * Consumes {@code input}, or returns null and leaves it unchanged if its codes are sparse or have
   * duplicates that matter, or if {@code memory} cannot hold the table beside it. The caller leads
   * {@code team}.
   */
  static @Nullable ArrayTable tryBuild(
      JoinSpec spec, BuildInput input, LaneTeam team, MemoryReservation memory) {
    if (!spec.allowsLookup || spec.wordCount > 1) {
      return null;
    }
    int cellBytes = Math.ceilDiv(spec.buildLayout.getWordBits(0) - spec.getMatchBit(), Byte.SIZE);
    ArrayTable.Layout layout =
        new ArrayTable.Layout(
            input.minimumCode(), input.codeRange(), cellBytes, input.strings().maxPageBytes);
    long rowCount = input.rowCount();
    long inputBytes =
        (rowCount + SlotPartitions.getUnusedWordCount(rowCount, team.getLaneCount())) * Long.BYTES;
    if (layout.getPageCount() > MAX_PAGE_COUNT
        || layout.getTotalBytes() > Math.max(MAX_SPARSE_BYTES, rowCount * spec.getFixedRowBytes())
        || (layout.cellCount() < rowCount && !spec.ignoresDuplicates)
        || !memory.tryResizeBriefly(
            Math.max(memory.getBytes(), inputBytes + layout.getTotalBytes()))) {
      return null;
    }
    return new ArrayTableBuilder(spec, layout, team).buildTable(input);
  }

  private @Nullable ArrayTable buildTable(BuildInput input) {
    team.forEachIndex(pages.length, () -> page -> pages[page] = layout.allocatePage(page));
    SlotFunction function = new SlotFunction.Direct(layout.minimumCode(), layout.cellCount(), 0);
    SlotPartitions partitions = SlotPartitions.partitionRows(spec, input, function, team, () -> {});
    team.forEachIndex(
        partitions.getPartitionCount(), () -> index -> storePartition(partitions.getChunks(index)));
    partitions.returnRows(input);
    if (!isUsable()) {
      return null;
    }
    input.chunks().forEach(RowChunk::recycle);
    input.chunks().clear();
    return new ArrayTable(spec, layout, pages, !hasDuplicates);
  }

  private void storePartition(List<RowChunk> chunks) {
    CellLocator locator = new CellLocator(layout);
    long[] codes = new long[0];
    for (int i = 0; i < chunks.size() && isUsable(); i++) {
      TimeSlice.checkpoint();
      RowChunk chunk = chunks.get(i);
      if (codes.length < chunk.rowCount) {
        codes = new long[chunk.rowCount];
      }
      chunk.readCodes(spec.codeMask, codes);
      locator.selectCells(codes, 0, chunk.rowCount);
      for (int page = 0; page < pages.length; page++) {
        if (locator.selectPage(page) && storeCells(chunk, pages[page], locator.getPageOffsets())) {
          hasDuplicates = true;
        }
      }
    }
  }

  private boolean isUsable() {
    return !hasDuplicates || spec.ignoresDuplicates;
  }

  /** Returns whether a cell already had a row. */
  private boolean storeCells(RowChunk chunk, byte[] page, int[] offsets) {
    long[] words = chunk.words;
    int count = chunk.rowCount;
    int shift = spec.getMatchBit();
    int cellBytes = layout.cellBytes();
    int previousBits = prefetchCells(page, offsets, count);
    for (int row = 0; row < count; row++) {
      int offset = offsets[row];
      if (offset == 0) {
        continue;
      }
      long cell = (words[row] >>> shift) | 1;
      previousBits |= page[offset];
      // Two overlapping stores write any width without touching the adjacent cells.
      if (cellBytes >= Integer.BYTES) {
        int highOffset = cellBytes - Integer.BYTES;
        INT_VIEW.set(page, offset, (int) cell);
        INT_VIEW.set(page, offset + highOffset, (int) (cell >>> (highOffset * Byte.SIZE)));
      } else if (cellBytes >= Short.BYTES) {
        int highOffset = cellBytes - Short.BYTES;
        SHORT_VIEW.set(page, offset, (short) cell);
        SHORT_VIEW.set(page, offset + highOffset, (short) (cell >>> (highOffset * Byte.SIZE)));
      } else {
        page[offset] = (byte) cell;
      }
    }
    return (previousBits & 1) != 0;
  }

  /** Returns the union of the cells' first bytes, from a loop so short that its misses overlap. */
  private static int prefetchCells(byte[] page, int[] offsets, int count) {
    int bits = 0;
    for (int row = 0; row < count; row++) {
      bits |= page[offsets[row]];
    }
    return bits;
  }
}

package dev.trivet.storage;

import dev.trivet.storage.ScanSections.ScanSection;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a scan's sections into slices of bounded size, without the pages that filters exclude. */
final class SlicePlanner {
  /** Each slice costs a seek per column and disk, and waits whole in the read-ahead buffer. */
  private static final int MAX_SLICE_BYTES = 1 << 20;

  private final ScanSections sections;
  private final FilterChain filters;
  private final ScanCounters counters;
  private final @Nullable BufferCache cache;
  private final BitSet usedColumns = new BitSet();
  private final Deque<SliceRead> slices = new ArrayDeque<>();

  SlicePlanner(
      ScanRequest request,
      ScanSections sections,
      FilterChain filters,
      BufferCache cache,
      ScanCounters counters) {
    this.counters = counters;
    this.cache = request.usesCache() ? cache : null;
    this.sections = sections;
    this.filters = filters;
    IntStream.concat(
            Arrays.stream(request.outputIndexes()),
            request.filters().stream()
                .flatMapToInt(filter -> Arrays.stream(filter.getColumnIndexes())))
        .forEach(index -> usedColumns.set(request.columnIndexes()[index]));
  }

  /**
   * Returns the next slice without removing it, or null at the end. Unless {@code mayBlock}, also
   * returns null while the next section's index has not arrived.
   */
  @Nullable SliceRead peekNext(boolean mayBlock) {
    while (slices.isEmpty() && sections.hasNext() && (mayBlock || sections.isNextReady())) {
      ScanSection section = sections.takeNext();
      section.index().readRowGroups().forEach(rowGroup -> planRowGroup(section, rowGroup));
    }
    return slices.peek();
  }

  void removeNext() {
    slices.remove();
  }

  private void planRowGroup(ScanSection section, RowGroupIndex rowGroup) {
    int[] blocks = new int[rowGroup.getPageCount() + 1];
    int blockCount = 1; // The header.
    long selectedRowCount = 0;
    for (int page = 0; page < rowGroup.getPageCount(); page++) {
      if (filters.mayMatch(rowGroup, page)) {
        blocks[blockCount++] = page + 1;
        selectedRowCount += rowGroup.getPageRowCount(page);
      }
    }
    counters.selectedRowCount().addAndGet(selectedRowCount);
    counters.plannedRowCount().addAndGet(rowGroup.getRowCount());
    int pageCount = blockCount - 1;
    if (pageCount == 0) {
      return;
    }
    int[] columns = findColumns(rowGroup);
    int length = new Slice(rowGroup, columns, Arrays.copyOf(blocks, blockCount)).getLength();
    int sliceCount = Math.clamp(Math.ceilDiv(length, MAX_SLICE_BYTES), 1, pageCount);
    // Only the first slice has the chunk headers.
    for (int i = 0; i < sliceCount; i++) {
      int start = i == 0 ? 0 : 1 + pageCount * i / sliceCount;
      int end = 1 + pageCount * (i + 1) / sliceCount;
      Slice slice = new Slice(rowGroup, columns, Arrays.copyOfRange(blocks, start, end));
      slices.add(new SliceRead(section, slice, cache));
    }
  }

  /** Returns the used columns and those that they refer to. */
  private int[] findColumns(RowGroupIndex rowGroup) {
    BitSet columns = (BitSet) usedColumns.clone();
    for (int column = usedColumns.nextSetBit(0);
        column >= 0;
        column = usedColumns.nextSetBit(column + 1)) {
      ColumnReference reference = rowGroup.getChunk(column).reference();
      if (reference.isPresent()) {
        columns.set(reference.column());
      }
    }
    return columns.stream().toArray();
  }
}

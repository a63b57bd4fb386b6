package dev.trivet.storage;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.TimeSlice;
import dev.trivet.storage.ScanSections.ScanSection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the row groups of a scan's sections, without the pages that filters exclude. */
final class RowGroupPlanner {
  private final ScanSections sections;
  private final FilterChain filters;
  private final ScanCounters counters;
  private final @Nullable BufferCache cache;
  private final BitSet usedColumns = new BitSet();
  private final Deque<RowGroupIndex> rowGroups = new ArrayDeque<>();
  private @Nullable ScanSection currentSection;

  RowGroupPlanner(ScanRequest request, ScanResources resources, ScanCounters counters) {
    this.counters = counters;
    cache = request.usesCache() ? resources.cache() : null;
    sections = new ScanSections(request, resources.store(), resources.replicas());
    filters = new FilterChain(request, request.filters());
    IntStream.concat(
            Arrays.stream(request.outputIndexes()),
            request.filters().stream()
                .flatMapToInt(filter -> Arrays.stream(filter.getColumnIndexes())))
        .forEach(index -> usedColumns.set(request.columnIndexes()[index]));
  }

  /**
   * Returns the next row group with a page that may match, or null at the end. Unless {@code
   * mayBlock}, also returns null while the next section's index has not arrived.
   */
  @Nullable RowGroupRead planNext(boolean mayBlock) {
    while (!rowGroups.isEmpty() || (sections.hasNext() && (mayBlock || sections.isNextReady()))) {
      if (rowGroups.isEmpty()) {
        TimeSlice.checkpoint();
        currentSection = sections.takeNext();
        rowGroups.addAll(currentSection.index().readRowGroups());
      }
      RowGroupIndex rowGroup = rowGroups.remove();
      int[] pages = selectPages(rowGroup);
      if (pages.length > 0) {
        return createRead(requireNonNull(currentSection), rowGroup, pages);
      }
    }
    return null;
  }

  /** Returns whether filters now exclude all planned pages, and if so counts those as read. */
  boolean skipIfExcluded(RowGroupRead rowGroup) {
    long rowCount = 0;
    for (int page : rowGroup.pages) {
      if (filters.mayMatch(rowGroup.index, page)) {
        return false;
      }
      rowCount += rowGroup.index.getPageRowCount(page);
    }
    counters.readRowCount().addAndGet(rowCount);
    return true;
  }

  private int[] selectPages(RowGroupIndex rowGroup) {
    int[] pages = new int[rowGroup.getPageCount()];
    int pageCount = 0;
    long selectedRowCount = 0;
    for (int page = 0; page < pages.length; page++) {
      if (filters.mayMatch(rowGroup, page)) {
        pages[pageCount++] = page;
        selectedRowCount += rowGroup.getPageRowCount(page);
      }
    }
    counters.selectedRowCount().addAndGet(selectedRowCount);
    counters.plannedRowCount().addAndGet(rowGroup.getRowCount());
    return Arrays.copyOf(pages, pageCount);
  }

  private RowGroupRead createRead(ScanSection section, RowGroupIndex rowGroup, int[] pages) {
    int[] blocks = new int[pages.length + 1]; // The header comes first.
    for (int index = 0; index < pages.length; index++) {
      blocks[index + 1] = pages[index] + 1;
    }
    List<SliceRead> slices = new ArrayList<>();
    for (int column : findColumns(rowGroup)) {
      slices.add(new SliceRead(section, new Slice(rowGroup, column, blocks), cache));
    }
    return new RowGroupRead(section.location().bucket(), rowGroup, pages, slices);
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

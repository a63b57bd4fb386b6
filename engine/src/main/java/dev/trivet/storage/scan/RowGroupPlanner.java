package dev.trivet.storage.scan;

import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.ColumnReference;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.scan.ScanSections.ScanSection;
import dev.trivet.storage.table.StoredColumns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the row groups of a scan's splits, without the pages that filters exclude. */
final class RowGroupPlanner {
  private final ScanRequest request;
  private final ScanResources resources;
  private final ScanSections sections;
  private final FilterChain filters;
  private final ScanCounters counters;
  private final @Nullable BufferCache cache;
  private final BitSet usedColumns = new BitSet();
  private final Deque<RowGroupView> rowGroups = new ArrayDeque<>();
  private @Nullable CompletableFuture<DeletionBitmap> sectionDeletions;
  private long plannedRowCount;
  private long selectedRowCount;

  RowGroupPlanner(ScanRequest request, ScanResources resources, ScanCounters counters) {
    this.request = request;
    this.resources = resources;
    this.counters = counters;
    cache = request.usesCache() ? resources.cache() : null;
    sections = new ScanSections(request, resources.store(), resources.replicas());
    filters = new FilterChain(request, request.filters());
    addUsedColumns(request.outputIndexes());
    for (ScanFilter filter : request.filters()) {
      addUsedColumns(filter.getColumnIndexes());
    }
  }

  /**
   * Returns the next row group with a page that may match, or null at the end. Unless {@code
   * mayBlock}, also returns null while the next section's index has not arrived.
   */
  @Nullable RowGroupRead planNext(boolean mayBlock) {
    while (!rowGroups.isEmpty() || (sections.hasNext() && (mayBlock || sections.isNextReady()))) {
      if (rowGroups.isEmpty()) {
        TimeSlice.checkpoint();
        startSection(sections.takeNext());
        continue;
      }
      RowGroupView rowGroup = rowGroups.remove();
      int[] pages = selectPages(rowGroup);
      if (pages.length > 0) {
        rowGroup.setDeletions(readDeletions(rowGroup));
        return createRead(rowGroup.getSection(), rowGroup, pages);
      }
    }
    return null;
  }

  /** Returns whether filters now exclude all planned pages, and if so counts those as read. */
  boolean skipIfExcluded(RowGroupRead rowGroup) {
    long rowCount = 0;
    for (int page : rowGroup.pages) {
      if (filters.mayMatch(rowGroup.view, page)) {
        return false;
      }
      rowCount += rowGroup.index.getPageRowCount(page);
    }
    counters.readRowCount().addAndGet(rowCount);
    return true;
  }

  /** Claims the row group's split. If another worker has taken that, its rows count there. */
  boolean skipIfStolen(RowGroupRead rowGroup) {
    IntPredicate claims = request.access().claims();
    if (claims == null || claims.test(rowGroup.view.splitIndex)) {
      return false;
    }
    countRows(
        -rowGroup.index.getRowCount(),
        -Arrays.stream(rowGroup.pages).mapToLong(rowGroup.index::getPageRowCount).sum());
    return true;
  }

  /** Returns how many planned pages the filters still accept. */
  int countMatchingPages(RowGroupRead rowGroup) {
    int pageCount = 0;
    for (int page : rowGroup.pages) {
      pageCount += filters.mayMatch(rowGroup.view, page) ? 1 : 0;
    }
    return pageCount;
  }

  void revertCounters() {
    countRows(-plannedRowCount, -selectedRowCount);
  }

  private void addUsedColumns(int[] indexes) {
    for (int index : indexes) {
      usedColumns.set(request.columnIndexes()[index]);
    }
  }

  private void countRows(long plannedCount, long selectedCount) {
    plannedRowCount += plannedCount;
    selectedRowCount += selectedCount;
    counters.selectedRowCount().addAndGet(selectedCount);
    counters.plannedRowCount().addAndGet(plannedCount);
  }

  private void startSection(ScanSection section) {
    sectionDeletions = null;
    int startWord = 0;
    List<RowGroupIndex> indexes = section.index().readRowGroups();
    for (RowGroupIndex index : indexes) {
      int splitIndex = sections.findSplit(section, index.getNumber(), indexes.size());
      RowGroupView rowGroup =
          new RowGroupView(request.table(), section, index, startWord, splitIndex);
      startWord = rowGroup.getEndWord();
      if (splitIndex >= 0) {
        rowGroups.add(rowGroup);
      }
    }
  }

  /** Reads a section's bitmap once, from its {@code first} to its last row group that may match. */
  private @Nullable CompletableFuture<DeletionBitmap> readDeletions(RowGroupView first) {
    if (sectionDeletions == null && !first.getSection().load().deletions().loadIds().isEmpty()) {
      while (!rowGroups.isEmpty() && !mayMatch(rowGroups.getLast())) {
        countRows(rowGroups.removeLast().index.getRowCount(), 0);
      }
      int endWord = (rowGroups.isEmpty() ? first : rowGroups.getLast()).getEndWord();
      sectionDeletions =
          DeletionBitmap.startRead(
              request, resources, first.getSection(), first.getPageWord(0), endWord);
    }
    return sectionDeletions;
  }

  private boolean mayMatch(RowGroupView rowGroup) {
    return IntStream.range(0, rowGroup.index.getPageCount())
        .anyMatch(page -> filters.mayMatch(rowGroup, page));
  }

  private int[] selectPages(RowGroupView view) {
    RowGroupIndex rowGroup = view.index;
    int[] pages = new int[rowGroup.getPageCount()];
    int pageCount = 0;
    long matchingRowCount = 0;
    for (int page = 0; page < pages.length; page++) {
      if (filters.mayMatch(view, page)) {
        pages[pageCount++] = page;
        matchingRowCount += rowGroup.getPageRowCount(page);
      }
    }
    countRows(rowGroup.getRowCount(), matchingRowCount);
    return Arrays.copyOf(pages, pageCount);
  }

  private RowGroupRead createRead(ScanSection section, RowGroupView rowGroup, int[] pages) {
    int[] blocks = new int[pages.length + 1]; // The header comes first.
    for (int index = 0; index < pages.length; index++) {
      blocks[index + 1] = pages[index] + 1;
    }
    List<SliceRead> slices = new ArrayList<>();
    BitSet columns = findColumns(rowGroup);
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      slices.add(new SliceRead(section, new Slice(rowGroup.index, column, blocks), cache));
    }
    return new RowGroupRead(section.location().bucket(), rowGroup, pages, slices);
  }

  /** Returns the stored indexes of the used columns and of those that they refer to. */
  private BitSet findColumns(RowGroupView rowGroup) {
    BitSet columns = new BitSet();
    for (int column = usedColumns.nextSetBit(0);
        column >= 0;
        column = usedColumns.nextSetBit(column + 1)) {
      addStoredColumns(rowGroup, column, columns);
    }
    if (rowGroup.getSection().load().originFilter() != null) {
      addStoredColumns(rowGroup, rowGroup.getOriginColumn(), columns);
    }
    return columns;
  }

  private static void addStoredColumns(RowGroupView rowGroup, int column, BitSet columns) {
    int storedIndex = rowGroup.findStoredIndex(column);
    if (storedIndex != StoredColumns.ABSENT) {
      columns.set(storedIndex);
      ColumnReference reference = rowGroup.index.getChunk(storedIndex).reference();
      if (reference.isPresent()) {
        columns.set(reference.column());
      }
    }
  }
}

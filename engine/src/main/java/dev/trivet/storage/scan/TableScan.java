package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.storage.scan.MorselQueue.Morsel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Emits one lane's rows of a {@link ScanRequest}. A page whose rows all pass is emitted without a
 * copy; the survivors of other pages are collected until they half fill a batch.
 */
public final class TableScan implements BatchReader {
  private final int batchRowCount;
  private final int[] outputColumns;
  private final FilterChain filters;
  private final MorselQueue morsels;
  private final PageCursor cursor;
  private final ScanOutput output;
  private final ScanCounters counters;
  private int selectedCount;
  private int emittedCount;
  private int bucket;
  private @Nullable Morsel morsel;
  private boolean isClosed;

  public TableScan(
      ScanRequest request,
      List<ScanFilter> laneFilters,
      MorselQueue morsels,
      ScanCounters counters) {
    this.morsels = morsels;
    this.counters = counters;
    batchRowCount = request.batchRowCount();
    outputColumns = request.getTableColumns(request.outputIndexes());
    filters = new FilterChain(request, laneFilters);
    cursor = new PageCursor(request.table().types());
    output = new ScanOutput(outputColumns.length);
  }

  /** Opens a scan with one lane. */
  public static TableScan open(ScanRequest request, ScanResources resources) {
    ScanCounters counters = new ScanCounters();
    var morsels =
        new MorselQueue(
            request,
            1,
            resources,
            new ReadAhead(resources, request.account()),
            counters,
            new CompletableFuture<>());
    morsels.startFirstReads();
    return new TableScan(request, request.filters(), morsels, counters);
  }

  @Override
  public @Nullable Batch read() {
    output.clear();
    while (output.getRowCount() * 2L < batchRowCount && hasSelectedRows()) {
      if (output.getRowCount() > 0 && selectedCount == ChunkEncoder.PAGE_ROW_COUNT) {
        break; // Appending a part of this page would make every later full page a copy too.
      }
      Batch page = cursor.readColumns(outputColumns, filters.getSelection(), selectedCount);
      int end = (int) Math.min(selectedCount, (long) emittedCount + getFreeRowCount());
      int start = emittedCount;
      emittedCount = end;
      if (output.getRowCount() == 0 && end - start == page.rowCount()) {
        return page;
      }
      output.appendRows(page, filters.getSelection(), start, end);
    }
    return output.getRowCount() == 0 ? null : output.build();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      finishMorsel();
      morsels.closeReader();
    }
  }

  /** Returns the stored bucket of the last batch, whose rows all come from one section. */
  public int getBucket() {
    return bucket;
  }

  private int getFreeRowCount() {
    return batchRowCount - output.getRowCount();
  }

  /** Moves on to a page with rows to emit. Collected rows end with their morsel's dictionaries. */
  private boolean hasSelectedRows() {
    while (emittedCount == selectedCount) {
      if (cursor.advance()) {
        counters.readRowCount().addAndGet(cursor.getRowCount());
        selectedCount = filters.select(cursor);
        emittedCount = 0;
      } else if (output.getRowCount() > 0 || !startNextMorsel()) {
        return false;
      }
    }
    return true;
  }

  private boolean startNextMorsel() {
    finishMorsel();
    TimeSlice.checkpoint();
    morsel = morsels.takeMorsel();
    if (morsel != null) {
      bucket = morsel.rowGroup().bucket;
      cursor.startMorsel(morsel);
    }
    return morsel != null;
  }

  private void finishMorsel() {
    if (morsel != null) {
      morsels.finishMorsel(morsel);
      morsel = null;
    }
  }
}

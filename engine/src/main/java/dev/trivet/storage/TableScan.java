package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.io.TimeSlice;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Emits the rows of a {@link ScanRequest}. A page whose rows all pass is emitted without a copy;
 * the survivors of other pages are collected until they half fill a batch.
 */
final class TableScan implements BatchReader {
  private final int batchRowCount;
  private final int[] outputColumns;
  private final FilterChain filters;
  private final ReadAhead readAhead;
  private final PageCursor cursor;
  private final ScanOutput output;
  private final ScanCounters counters;
  private int selectedCount;
  private int emittedCount;
  private int bucket;

  /** Starts the first reads. */
  TableScan(
      ScanRequest request,
      ReadAhead.Resources resources,
      ScanCounters counters,
      CompletableFuture<Void> diskLag) {
    this.counters = counters;
    batchRowCount = request.batchRowCount();
    outputColumns = request.getTableColumns(request.outputIndexes());
    filters = new FilterChain(request);
    cursor = new PageCursor(request.table().types());
    output = new ScanOutput(outputColumns.length);
    ScanSections sections = new ScanSections(request, resources.store(), resources.replicas());
    readAhead =
        new ReadAhead(
            resources,
            new SlicePlanner(request, sections, filters, resources.cache(), counters),
            request.account(),
            diskLag);
  }

  @Override
  public @Nullable Batch read() {
    output.clear();
    while (output.getRowCount() * 2L < batchRowCount && hasSelectedRows()) {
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
    readAhead.close();
  }

  /** Returns the stored bucket of the last batch, whose rows all come from one section. */
  int getBucket() {
    return bucket;
  }

  private int getFreeRowCount() {
    return batchRowCount - output.getRowCount();
  }

  /** Moves on to a page with rows to emit. Collected rows end with their slice's dictionaries. */
  private boolean hasSelectedRows() {
    while (emittedCount == selectedCount) {
      if (cursor.advance()) {
        counters.readRowCount().addAndGet(cursor.getRowCount());
        selectedCount = filters.select(cursor);
        emittedCount = 0;
      } else if (output.getRowCount() > 0 || !startNextSlice()) {
        return false;
      }
    }
    return true;
  }

  private boolean startNextSlice() {
    TimeSlice.checkpoint();
    SliceRead slice = readAhead.takeSlice();
    if (slice != null) {
      cursor.startSlice(slice);
      bucket = slice.getSection().location().bucket();
    }
    return slice != null;
  }
}

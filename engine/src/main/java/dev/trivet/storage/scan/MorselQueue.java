package dev.trivet.storage.scan;

import static dev.trivet.storage.scan.ReadAhead.HORIZON_BUDGET_COUNT;
import static dev.trivet.storage.scan.ReadAhead.MAX_METADATA_FRACTION;

import dev.trivet.storage.file.StripedFileReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands the pages of one scan to whichever lane asks, in stored order, and reads ahead of them. */
public final class MorselQueue {
  /** Each lane that shares a row group builds its decoding tables, at the cost of a few pages. */
  private static final int MIN_MORSEL_PAGE_COUNT = 16;

  /** The pages {@code rowGroup.pages[startIndex]} up to {@code rowGroup.pages[endIndex]}. */
  record Morsel(RowGroupRead rowGroup, int startIndex, int endIndex) {}

  private final RowGroupPlanner planner;
  private final ReadAhead readAhead;
  private final ScanRequest request;
  private final int laneCount;
  private final long budgetBytes;
  private final Deque<RowGroupRead> rowGroups = new ArrayDeque<>();
  private final CompletableFuture<Void> scanEnd = new CompletableFuture<>();
  private final Deque<SliceRead> pendingSlices = new ArrayDeque<>();
  private boolean isConsumed;
  private long retainedBytes;
  private long metadataBytes;
  private long pageCount;
  private int openReaderCount;

  /** Plans the first row groups, and reads nothing yet. */
  MorselQueue(
      ScanRequest request,
      int laneCount,
      ScanResources resources,
      ReadAhead readAhead,
      ScanCounters counters,
      CompletableFuture<Void> diskLag) {
    this.laneCount = laneCount;
    openReaderCount = laneCount;
    budgetBytes = resources.buffers().getBudgetBytes();
    planner = new RowGroupPlanner(request, resources, counters);
    this.readAhead = readAhead;
    this.request = request;
    if (diskLag.isDone()) {
      readAhead.moveToReplicas();
    }
    planRowGroups(false);
    // diskLag outlives the scan. anyOf removes its reference to this queue once scanEnd completes.
    var _ =
        CompletableFuture.anyOf(diskLag, scanEnd)
            .thenRun(
                () -> {
                  if (!scanEnd.isDone()) {
                    Thread.startVirtualThread(readAhead::moveToReplicas);
                  }
                });
  }

  synchronized void startFirstReads() {
    try (StripedFileReader files = new StripedFileReader()) {
      startReads(files);
    } catch (RuntimeException e) {
      close(); // The caller has no reader to close, and the budget is shared.
      throw e;
    }
  }

  /** Charges the read-ahead budget for the planned row groups, until a lane takes the first. */
  synchronized void chargeRetainedBytes() {
    long bytes = 0;
    for (RowGroupRead rowGroup : rowGroups) {
      bytes += rowGroup.getRetainedBytes();
    }
    setRetainedBytes(bytes);
  }

  /** Returns the next morsel, whose bytes may not have arrived yet, or null at the end. */
  synchronized @Nullable Morsel takeMorsel() {
    isConsumed = true;
    setRetainedBytes(0);
    RowGroupRead rowGroup = findNextRowGroup();
    if (rowGroup == null) {
      return null;
    }
    try (StripedFileReader files = new StripedFileReader()) {
      readAhead.requireRowGroup(rowGroup, files);
      startReads(files);
    }
    // Morsels shrink toward the end, so that the lanes finish together.
    return takePages(rowGroup, Math.max(MIN_MORSEL_PAGE_COUNT, 2 * pageCount / laneCount));
  }

  /** Releases the bytes of {@code morsel}, once no other lane uses its row group. */
  synchronized void finishMorsel(Morsel morsel) {
    RowGroupRead rowGroup = morsel.rowGroup;
    rowGroup.finishedPageCount += morsel.endIndex - morsel.startIndex;
    if (rowGroup.finishedPageCount == rowGroup.pages.length) {
      readAhead.releaseRowGroup(rowGroup);
    }
  }

  /** Is called once by each lane. The last call cancels the reads and releases all buffers. */
  synchronized void closeReader() {
    if (--openReaderCount == 0) {
      close();
    }
  }

  /** See {@link SplitScan#prefetchRuns}. */
  synchronized boolean prefetchRuns() {
    chargeRetainedBytes();
    try (StripedFileReader files = new StripedFileReader()) {
      readAhead.prefetchRuns(pendingSlices, files);
    }
    return readAhead.hasPendingSlices(pendingSlices);
  }

  /** See {@link SplitScan#isPlanStale}. */
  synchronized boolean isPlanStale() {
    double neededBytes = 0;
    long missingBytes = 0;
    for (RowGroupRead rowGroup : rowGroups) {
      double neededFraction = (double) planner.countMatchingPages(rowGroup) / rowGroup.pages.length;
      for (SliceRead slice : rowGroup.slices) {
        neededBytes += neededFraction * slice.length;
        missingBytes += slice.hasArrived() ? 0 : slice.length;
      }
    }
    return neededBytes < missingBytes;
  }

  /** See {@link SplitScan#discard}. */
  synchronized void discard() {
    close();
    planner.revertCounters();
  }

  private void setRetainedBytes(long bytes) {
    if (bytes != retainedBytes) {
      readAhead.addRetainedBytes(bytes - retainedBytes);
      retainedBytes = bytes;
    }
  }

  private void close() {
    setRetainedBytes(0);
    rowGroups.forEach(readAhead::releaseRowGroup);
    pendingSlices.clear();
    rowGroups.clear();
    scanEnd.complete(null);
  }

  /** Skips the row groups that were stolen or excluded by filters since they were planned. */
  private @Nullable RowGroupRead findNextRowGroup() {
    while (true) {
      if (rowGroups.isEmpty()) {
        planRowGroups(true);
      }
      RowGroupRead next = rowGroups.peek();
      if (next == null
          || next.takenPageCount > 0
          || !(planner.skipIfStolen(next) || planner.skipIfExcluded(next))) {
        return next;
      }
      finishMorsel(takePages(next, next.pages.length));
    }
  }

  private Morsel takePages(RowGroupRead rowGroup, long maxCount) {
    int startIndex = rowGroup.takenPageCount;
    rowGroup.takenPageCount = (int) Math.min(rowGroup.pages.length, startIndex + maxCount);
    pageCount -= rowGroup.takenPageCount - startIndex;
    if (rowGroup.takenPageCount == rowGroup.pages.length) {
      metadataBytes -= rowGroups.remove().getMetadataBytes();
    }
    return new Morsel(rowGroup, startIndex, rowGroup.takenPageCount);
  }

  private void startReads(StripedFileReader files) {
    do {
      readAhead.startRuns(pendingSlices, isConsumed, files);
    } while (!readAhead.hasPendingSlices(pendingSlices)
        && 2 * metadataBytes < MAX_METADATA_FRACTION * budgetBytes
        && planRowGroups(false));
  }

  /**
   * Plans up to the horizon, but while all is cached only enough to keep the lanes busy. Returns
   * whether it found a row group.
   */
  private boolean planRowGroups(boolean mayBlock) {
    List<RowGroupRead> planned = new ArrayList<>();
    long pendingBytes = 0;
    RowGroupRead next;
    while ((pendingBytes > 0 || rowGroups.size() <= laneCount)
        && pendingBytes < HORIZON_BUDGET_COUNT * budgetBytes
        && metadataBytes < MAX_METADATA_FRACTION * budgetBytes
        && (next = planner.planNext(mayBlock && rowGroups.isEmpty())) != null) {
      planned.add(next);
      rowGroups.add(next);
      metadataBytes += next.getMetadataBytes();
      pageCount += next.pages.length;
      for (SliceRead slice : next.slices) {
        pendingBytes += slice.isPending ? slice.length : 0;
      }
    }
    pendingSlices.addAll(readAhead.addRowGroups(planned, request));
    return !planned.isEmpty();
  }
}

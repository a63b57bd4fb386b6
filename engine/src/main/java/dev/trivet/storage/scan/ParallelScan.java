package dev.trivet.storage.scan;

import dev.trivet.columnar.BatchReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A scan whose first row groups are planned, and whose reads and lanes may start later. Its owner
 * calls either {@link #openReaders} or {@link #discard}, once.
 */
public final class ParallelScan {
  private final ScanRequest request;
  private final ScanCounters counters;
  private final MorselQueue morsels;

  public ParallelScan(
      ScanRequest request,
      int laneCount,
      ScanResources resources,
      ReadAhead readAhead,
      ScanCounters counters,
      CompletableFuture<Void> diskLag) {
    this.request = request;
    this.counters = counters;
    morsels = new MorselQueue(request, laneCount, resources, readAhead, counters, diskLag);
  }

  public void startReads() {
    morsels.startFirstReads();
  }

  /** Charges the read-ahead budget for the plan of a scan whose lanes start later. */
  public void chargeRetainedBytes() {
    morsels.chargeRetainedBytes();
  }

  /** Starts further reads before any lane needs them, and returns whether more remain. */
  public boolean prefetchRuns() {
    return morsels.prefetchRuns();
  }

  /**
   * Returns whether the request's filters have become so strict that a new scan would read fewer
   * bytes than this one still waits for.
   */
  public boolean isPlanStale() {
    return morsels.isPlanStale();
  }

  /**
   * Returns a reader for each lane. Together they emit each row once. The caller closes every
   * reader, while no thread reads it.
   *
   * @param laneFilters each lane's filters, which read no other columns than those of the request
   */
  public List<BatchReader> openReaders(List<List<ScanFilter>> laneFilters) {
    List<BatchReader> readers = new ArrayList<>();
    for (List<ScanFilter> filters : laneFilters) {
      readers.add(new TableScan(request, filters, morsels, counters));
    }
    return readers;
  }

  /** Cancels the reads, and subtracts this scan's rows from its counters. */
  public void discard() {
    morsels.discard();
  }
}

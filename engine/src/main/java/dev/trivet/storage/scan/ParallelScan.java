package dev.trivet.storage.scan;

import dev.trivet.columnar.BatchReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A scan of a stored table's splits, whose first row groups are planned. */
public final class ParallelScan implements SplitScan {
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

  @Override
  public void startReads() {
    morsels.startFirstReads();
  }

  @Override
  public void chargeRetainedBytes() {
    morsels.chargeRetainedBytes();
  }

  @Override
  public boolean prefetchRuns() {
    return morsels.prefetchRuns();
  }

  @Override
  public boolean isPlanStale() {
    return morsels.isPlanStale();
  }

  @Override
  public List<BatchReader> openReaders(List<List<ScanFilter>> laneFilters) {
    List<BatchReader> readers = new ArrayList<>();
    for (List<ScanFilter> filters : laneFilters) {
      readers.add(new TableScan(request, filters, morsels, counters));
    }
    return readers;
  }

  @Override
  public void discard() {
    morsels.discard();
  }
}

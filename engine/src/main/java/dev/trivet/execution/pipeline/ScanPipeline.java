package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.storage.scan.ParallelScan;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Scans the buckets of one scope. Its {@link ScanScheduler} may start the reads before it runs. */
final class ScanPipeline implements Pipeline {
  private final FragmentExecutor executor;
  private final Scan scan;
  private final Scope scope;
  private final List<Column> columns = new ArrayList<>();
  private final int readOrder;

  // Guarded by this.
  private @Nullable ParallelScan startedScan;
  private int startedBucketCount;
  private boolean acceptsPrefetch = true;

  ScanPipeline(FragmentExecutor executor, Scan scan, Scope scope) {
    this.executor = executor;
    this.scan = scan;
    this.scope = scope;
    for (ScanColumn column : scan.columns()) {
      columns.add(column.column());
    }
    readOrder = scope.scanScheduler.addScan(this);
  }

  @Override
  public void run(List<BatchSink> sinks) {
    RangeSequence ranges = scope.getRanges();
    ranges.awaitScanStart(scope.rangeIndex);
    awaitRuntimeFilters();
    executor.transferRows(
        openReaders(),
        LaneSinks.wrapEach(
            ranges.orderStage(scan, scope.rangeIndex, sinks),
            sink ->
                new ForwardingSink(sink) {
                  @Override
                  public void finish() {
                    ranges.startNextScan(scope.rangeIndex);
                    downstream.finish();
                  }
                }));
  }

  /**
   * Starts the next reads, and returns false if there are none or they are likely to be useless.
   */
  synchronized boolean tryPrefetch(PruningPredictor predictor) {
    if (!acceptsPrefetch || predictor.expectsPruning(scan, scope)) {
      return false;
    }
    try (WorkMeter.Activation _ = executor.getProfiler(scan).meter.activate()) {
      if (startedScan == null) {
        startedScan = startScan(createFilters());
      }
      acceptsPrefetch = startedScan.prefetchRuns();
    }
    return true;
  }

  /** Ends prefetching, and cancels the reads that no reader has taken over. */
  synchronized void discard() {
    acceptsPrefetch = false;
    discardStartedScan();
    scope.scanScheduler.removeScan(this);
  }

  private synchronized List<BatchReader> openReaders() {
    List<List<ScanFilter>> laneFilters = new ArrayList<>();
    while (laneFilters.size() < executor.getLaneCount()) {
      laneFilters.add(createFilters());
    }
    if (startedScan != null
        && !scan.runtimeFilters().isEmpty()
        && (selectBuckets().length < startedBucketCount || startedScan.isPlanStale())) {
      discardStartedScan();
    }
    if (startedScan == null) {
      startedScan = startScan(laneFilters.size() == 1 ? laneFilters.getFirst() : createFilters());
    }
    List<BatchReader> readers = startedScan.openReaders(laneFilters);
    startedScan = null;
    discard();
    return readers;
  }

  private ParallelScan startScan(List<ScanFilter> filters) {
    int[] buckets = selectBuckets();
    startedBucketCount = buckets.length;
    return executor.inputs.getTables().startScan(scan, buckets, filters, readOrder);
  }

  private void discardStartedScan() {
    if (startedScan != null) {
      startedScan.discard();
      startedScan = null;
    }
  }

  /** Returns the scope's buckets without those that a finished runtime filter excludes. */
  private int[] selectBuckets() {
    int[] buckets = scope.buckets;
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      Optional<KeyFilter> filter = getFilter(target).getNow(Optional.empty());
      if (filter.isPresent() && target.isDistributionKey()) {
        buckets = filter.get().retainBuckets(buckets, executor.getBucketCount());
      }
    }
    return buckets;
  }

  void awaitRuntimeFilters() {
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      Futures.await(getFilter(target));
    }
  }

  List<ScanFilter> createFilters() {
    List<ScanFilter> filters = new ArrayList<>(PredicateFilter.split(scan.filter(), columns));
    executor.analysis.createThresholdFilter(scan, columns).ifPresent(filters::add);
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      CompletableFuture<Optional<KeyFilter>> filter = getFilter(target);
      int[] indexes = Column.findIndexes(target.columns(), columns);
      if (!filter.isDone()) {
        filters.add(new PendingKeyFilter(filter, target, indexes));
      } else if (filter.join().isPresent()) {
        filters.add(
            filter
                .join()
                .get()
                .bind(Column.getTypes(target.columns()), indexes, target.isDistributionKey()));
      }
    }
    return filters;
  }

  private CompletableFuture<Optional<KeyFilter>> getFilter(RuntimeFilter.Target target) {
    return scope.find(executor.analysis.getFilterLevel(target.id())).getFilter(target.id());
  }
}

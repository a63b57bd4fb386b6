package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.pipeline.SplitStealer.SplitRun;
import dev.trivet.io.Futures;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.Split;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.SplitAccess;
import dev.trivet.storage.scan.SplitScan;
import dev.trivet.storage.scan.SplitSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scans the splits of one scope. Its {@link ScanScheduler} may start the reads before it runs. */
final class ScanPipeline implements Pipeline {
  private final FragmentExecutor executor;
  private final Scan scan;
  private final Scope scope;
  private final List<Column> columns = new ArrayList<>();
  private final int readOrder;

  private final ScanSeries series;

  // Guarded by series.
  private @Nullable SplitScan plannedScan;
  private int plannedBucketCount;
  private boolean acceptsPrefetch = true;

  ScanPipeline(FragmentExecutor executor, Scan scan, Scope scope) {
    this.executor = executor;
    this.scan = scan;
    this.scope = scope;
    for (ScanColumn column : scan.columns()) {
      columns.add(column.column());
    }
    series = scope.scanScheduler.getSeries(scan);
    synchronized (series) {
      series.unplannedScans.add(this);
      readOrder = scope.scanScheduler.addScan(this);
    }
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
  boolean tryPrefetch() {
    synchronized (series) {
      if (!acceptsPrefetch || !scope.scanScheduler.allowsEarlyReads(scan, scope)) {
        return false;
      }
      try (WorkMeter.Activation _ = executor.getProfiler(scan).meter.activate()) {
        acceptsPrefetch = planSeries(this::createFilters).prefetchRuns();
      }
      return true;
    }
  }

  /** Ends prefetching, and cancels the reads that no reader has taken over. */
  void discard() {
    synchronized (series) {
      acceptsPrefetch = false;
      series.unplannedScans.remove(this);
      discardPlannedScan();
    }
    scope.scanScheduler.removeScan(this);
  }

  private List<BatchReader> openReaders() {
    List<List<ScanFilter>> laneFilters = new ArrayList<>();
    while (laneFilters.size() < executor.getLaneCount()) {
      laneFilters.add(createFilters());
    }
    synchronized (series) {
      if (plannedScan != null
          && !scan.runtimeFilters().isEmpty()
          && (selectBuckets().length < plannedBucketCount || plannedScan.isPlanStale())) {
        discardPlannedScan();
      }
      SplitScan ownScan =
          planSeries(laneFilters.size() == 1 ? laneFilters::getFirst : this::createFilters);
      ownScan.startReads();
      List<BatchReader> readers = ownScan.openReaders(laneFilters);
      plannedScan = null;
      discard();
      return readers;
    }
  }

  /** Plans this scan, and around it those of its series into which its disk runs may extend. */
  private SplitScan planSeries(Supplier<List<ScanFilter>> filters) {
    planOtherScans(other -> other.readOrder < readOrder);
    SplitScan ownScan = plannedScan == null ? planScan(filters.get()) : plannedScan;
    planOtherScans(_ -> getSource().acceptsEarlyScans());
    return ownScan;
  }

  private void planOtherScans(Predicate<ScanPipeline> condition) {
    ScanPipeline other;
    while ((other = series.unplannedScans.peek()) != null
        && condition.test(other)
        && scope.scanScheduler.allowsEarlyReads(scan, other.scope)) {
      other.planScan(other.createFilters()).chargeRetainedBytes();
    }
  }

  private SplitScan planScan(List<ScanFilter> filters) {
    series.unplannedScans.remove(this);
    int[] buckets = selectBuckets();
    plannedBucketCount = buckets.length;
    plannedScan = getSource().planScan(listSplits(buckets), filters, readOrder, createAccess());
    return plannedScan;
  }

  /** Returns the scope's splits of this scan, with only the rows of {@code buckets}. */
  private List<Split> listSplits(int[] buckets) {
    SplitRun run = findRun();
    if (run == null) {
      return getSource().listSplits(buckets, Long.MAX_VALUE);
    }
    BitSet selected = new BitSet();
    Arrays.stream(buckets).forEach(selected::set);
    return run.listSplits().stream().map(split -> split.retainBuckets(selected::get)).toList();
  }

  private SplitAccess createAccess() {
    SplitRun run = findRun();
    return new SplitAccess(
        run == null ? null : run::claimSplit,
        scope.assignment == null ? null : scope.assignment.run().findRemoteOrigin());
  }

  @SuppressWarnings("ReferenceEquality") // Equal scans may occur in several places.
  private @Nullable SplitRun findRun() {
    return scope.assignment != null && scope.assignment.scan() == scan
        ? scope.assignment.run()
        : null;
  }

  private SplitSource getSource() {
    return series.getSource(executor.inputs.getTables());
  }

  private void discardPlannedScan() {
    if (plannedScan != null) {
      plannedScan.discard();
      plannedScan = null;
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
    return createFilters(executor.analysis, scan, columns, scope);
  }

  /** Returns one lane's filters of {@code scan}, which reads {@code columns}. */
  static List<ScanFilter> createFilters(
      FragmentAnalysis analysis, Scan scan, List<Column> columns, Scope scope) {
    List<ScanFilter> filters = new ArrayList<>(PredicateFilter.split(scan.filter(), columns));
    analysis.createThresholdFilter(scan, columns).ifPresent(filters::add);
    for (RuntimeFilter.Target target : scan.runtimeFilters()) {
      CompletableFuture<Optional<KeyFilter>> filter =
          scope.findFilter(analysis.getFilterLevel(target.id()), target.id());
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
    return scope.findFilter(executor.analysis.getFilterLevel(target.id()), target.id());
  }
}

package dev.trivet.execution.pipeline;

import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode.Scan;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one task that have not started, in the order of need: builds before their probes,
 * and bucket by bucket. While the disks would be idle, it starts their reads.
 */
final class ScanScheduler {
  private final Queue<ScanPipeline> waitingScans = new ConcurrentLinkedQueue<>();
  private final AtomicInteger scanCount = new AtomicInteger();
  private final IdentityHashMap<Scan, ScanSeries> seriesByNode = new IdentityHashMap<>();
  private volatile @Nullable PruningPredictor predictor;
  private volatile CompletableFuture<Void> stateChange = new CompletableFuture<>();

  /** Lets scans read before they run. Call it before any scan is added. */
  void enablePrefetch(PruningPredictor newPredictor) {
    predictor = newPredictor;
  }

  /** Returns whether the scan may read before its runtime filters are built. */
  boolean allowsEarlyReads(Scan scan, Scope scope) {
    PruningPredictor current = predictor;
    return current != null && !current.expectsPruning(scan, scope);
  }

  synchronized ScanSeries getSeries(Scan scan) {
    return seriesByNode.computeIfAbsent(scan, _ -> new ScanSeries());
  }

  /** Returns the position of {@code scan} in the order of need, from 1. */
  int addScan(ScanPipeline scan) {
    waitingScans.add(scan);
    return scanCount.incrementAndGet();
  }

  boolean needsPrefetchThread() {
    return predictor != null && scanCount.get() > 1;
  }

  void removeScan(ScanPipeline scan) {
    waitingScans.remove(scan);
    signalChange();
  }

  /** Has {@link #prefetchScans} examine the waiting scans again. */
  void signalChange() {
    stateChange.complete(null);
  }

  /** Returns once every scan has started or has been discarded. */
  void prefetchScans(FragmentTables tables) {
    while (true) {
      CompletableFuture<Void> change = new CompletableFuture<>();
      stateChange = change;
      if (waitingScans.isEmpty()) {
        return;
      }
      CompletableFuture<Void> signal = tables.getPrefetchSignal();
      if (!signal.isDone()) {
        Futures.await(CompletableFuture.anyOf(signal, change));
      } else if (!prefetchNextScan()) {
        Futures.await(change);
      }
    }
  }

  /** Discards the scans that will not run, after a LIMIT or a failure. */
  void discardScans() {
    waitingScans.forEach(ScanPipeline::discard);
  }

  private boolean prefetchNextScan() {
    Futures.checkInterrupted();
    for (ScanPipeline scan : waitingScans) {
      if (scan.tryPrefetch()) {
        return true;
      }
    }
    return false;
  }
}

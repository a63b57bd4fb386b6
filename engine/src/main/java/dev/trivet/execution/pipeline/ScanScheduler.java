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
  private final AtomicInteger scanCount;

  /** Includes the task's root pipeline from the start. */
  private final AtomicInteger runningPipelineCount = new AtomicInteger(1);

  private final IdentityHashMap<Scan, ScanSeries> seriesByNode = new IdentityHashMap<>();
  private volatile @Nullable PruningPredictor predictor;
  private volatile CompletableFuture<Void> stateChange = new CompletableFuture<>();

  ScanScheduler(int precedingScanCount) {
    scanCount = new AtomicInteger(precedingScanCount);
  }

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
    return seriesByNode.computeIfAbsent(scan, ScanSeries::new);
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

  /**
   * Records the start of an exchange's sender. On a task that receives no rows, it outlasts the
   * pipeline that started it.
   */
  void beginPipeline() {
    runningPipelineCount.incrementAndGet();
  }

  /** Records the end of the root pipeline or of a sender. The last one discards the scans. */
  void endPipeline() {
    if (runningPipelineCount.decrementAndGet() == 0) {
      discardScans();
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

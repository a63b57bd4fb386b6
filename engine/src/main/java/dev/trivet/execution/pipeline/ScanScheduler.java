package dev.trivet.execution.pipeline;

import dev.trivet.io.Futures;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The scans of one task that have not started, in the order of need: builds before their probes,
 * and bucket by bucket. While the disks would be idle, it starts their reads.
 */
final class ScanScheduler {
  private final Queue<ScanPipeline> waitingScans = new ConcurrentLinkedQueue<>();
  private final AtomicInteger scanCount = new AtomicInteger();
  private volatile CompletableFuture<Void> stateChange = new CompletableFuture<>();

  /** Returns the position of {@code scan} in the order of need, from 1. */
  int addScan(ScanPipeline scan) {
    waitingScans.add(scan);
    return scanCount.incrementAndGet();
  }

  boolean hasSeveralScans() {
    return scanCount.get() > 1;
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
  void prefetchScans(FragmentTables tables, PruningPredictor predictor) {
    while (true) {
      CompletableFuture<Void> change = new CompletableFuture<>();
      stateChange = change;
      if (waitingScans.isEmpty()) {
        return;
      }
      CompletableFuture<Void> signal = tables.getPrefetchSignal();
      if (!signal.isDone()) {
        Futures.await(CompletableFuture.anyOf(signal, change));
      } else if (!prefetchNextScan(predictor)) {
        Futures.await(change);
      }
    }
  }

  /** Discards the scans that will not run, after a LIMIT or a failure. */
  void discardScans() {
    waitingScans.forEach(ScanPipeline::discard);
  }

  private boolean prefetchNextScan(PruningPredictor predictor) {
    Futures.checkInterrupted();
    for (ScanPipeline scan : waitingScans) {
      if (scan.tryPrefetch(predictor)) {
        return true;
      }
    }
    return false;
  }
}

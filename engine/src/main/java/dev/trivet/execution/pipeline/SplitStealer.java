package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.pipeline.SplitPeers.PlacedSplit;
import dev.trivet.execution.pipeline.SplitPeers.QueueId;
import dev.trivet.execution.schedule.Backlog;
import dev.trivet.execution.schedule.SplitQueue;
import dev.trivet.execution.schedule.StealPrice;
import dev.trivet.execution.schedule.VictimSelector;
import dev.trivet.execution.schedule.VictimSelector.Decision;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.plan.Split;
import dev.trivet.plan.SplitOrigin;
import dev.trivet.storage.scan.SplitSource;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects one task's {@link SplitQueue} at one site to threads, the clock and the other tasks. */
final class SplitStealer implements SplitPeers.SharedQueue {
  private static final long STEAL_LATENCY_NANOS = 20_000_000;
  private static final double REBUILD_FRACTION = 0.1;

  /** The part of its own splits that a task has left when it starts to steal. */
  private static final double EARLY_STEAL_FRACTION = 0.35;

  /** A run of the queue, as the scan that reads it sees it. */
  final class SplitRun {
    private final SplitQueue.Run<PlacedSplit> run;

    private SplitRun(SplitQueue.Run<PlacedSplit> run) {
      this.run = run;
    }

    List<Split> listSplits() {
      return run.getSplits().stream().map(PlacedSplit::split).toList();
    }

    /** Returns null if the splits were first assigned to this worker. */
    @Nullable SplitOrigin findRemoteOrigin() {
      return run.getSplits().stream()
          .map(PlacedSplit::origin)
          .findFirst()
          .filter(origin -> !origin.nodeId().equals(localOrigin.nodeId()))
          .orElse(null);
    }

    /** Returns false if split {@code index} is stolen, and with it all later ones. */
    boolean claimSplit(int index) {
      synchronized (SplitStealer.this) {
        boolean isClaimed = queue.claimSplit(run, index, clock.getNanoTime());
        signalBacklog();
        return isClaimed;
      }
    }

    void finish() {
      synchronized (SplitStealer.this) {
        queue.finishRun(run);
        signalBacklog();
      }
    }
  }

  private final FragmentExecutor executor;
  private final SplitPeers peers;
  private final Clock clock;
  private final SplitOrigin localOrigin;
  private final QueueId id;
  private final StealPrice price;
  private final boolean isForced;
  private final SplitQueue<PlacedSplit> queue = new SplitQueue<>();
  private final NavigableMap<Integer, CompletableFuture<Void>> backlogSignals = new TreeMap<>();
  private int earlySplitCount;

  // Guarded by stealPermit.
  private final Semaphore stealPermit = new Semaphore(1);
  private final VictimSelector selector;

  SplitStealer(FragmentExecutor executor, int nodeIndex, Scope scope, boolean repeatsBuilds) {
    this.executor = executor;
    peers = executor.inputs.getSplitPeers();
    clock = peers.getClock();
    localOrigin = peers.getLocalOrigin();
    id = new QueueId(nodeIndex, scope.rangeIndex, scope.task);
    price = new StealPrice(STEAL_LATENCY_NANOS, repeatsBuilds ? REBUILD_FRACTION : 0);
    isForced = executor.context.getChoices().forces(Choice.WORK_STEALING);
    selector = new VictimSelector(scope.task, executor.getTaskCount(), price, id.hashCode());
  }

  /** Lists the splits of {@code buckets}, in a size that leaves each task several. */
  List<Split> listSplits(Scan scan, int[] buckets) {
    SplitSource source = executor.inputs.getTables().openSource(scan);
    long taskRowCount = source.getStoredRowCount() / executor.getTaskCount();
    return source.listSplits(
        buckets, Sizing.getSplitRowCount(executor.getLaneCount(), taskRowCount));
  }

  SplitRun addOwnRun(List<Split> splits) {
    return addRun(splits.stream().map(split -> new PlacedSplit(split, localOrigin)).toList());
  }

  /** Call after the last {@link #addOwnRun}. */
  void publishQueue() {
    earlySplitCount = (int) (EARLY_STEAL_FRACTION * getBacklog().splitCount());
    peers.publishQueue(id, this);
  }

  /** Runs splits of the next task before this one's own, so that tests steal from small tables. */
  private void runForcedSteal(Consumer<SplitRun> runner) {
    QueueId victim = getQueueId((id.task() + 1) % executor.getTaskCount());
    while (Futures.await(peers.pollBacklog(victim)).equals(Backlog.UNKNOWN)) {
      clock.sleep(Duration.ofMillis(1));
    }
    runSplits(trySteal(victim), runner);
  }

  /**
   * Runs {@code ownWork} on {@code threadCount} threads, and other tasks' splits until none are
   * left. A link is barely faster than the lanes, so one more thread steals before the task's own
   * splits have ended, and those fill its waits.
   */
  void runAllSplits(
      int threadCount, Runnable ownWork, List<BatchSink> sinks, Consumer<SplitRun> runner) {
    if (isForced) {
      runForcedSteal(runner);
    }
    executor.runConcurrently(
        threadCount + 1,
        thread -> {
          if (thread < threadCount) {
            ownWork.run();
          }
          runStolenSplits(thread < threadCount ? 0 : earlySplitCount, sinks, runner);
        });
  }

  private void runStolenSplits(int maxOwnCount, List<BatchSink> sinks, Consumer<SplitRun> runner) {
    SplitRun run;
    while (sinks.stream().anyMatch(BatchSink::needsInput)
        && (run = stealNextRun(maxOwnCount)) != null) {
      runSplits(run, runner);
    }
    if (sinks.stream().noneMatch(BatchSink::needsInput)) {
      synchronized (this) {
        queue.finishAllRuns();
        signalBacklog();
      }
    }
  }

  @Override
  public synchronized Backlog getBacklog() {
    return queue.getBacklog(clock.getNanoTime());
  }

  @Override
  public synchronized List<PlacedSplit> grantSplits(int thiefTask, Backlog thief) {
    // Further thieves of uncached splits would only queue at the other replica's disks.
    Predicate<PlacedSplit> isReadable =
        placed -> placed.origin().isCached() || peers.hasReplica(thiefTask, placed.split());
    List<PlacedSplit> splits =
        isForced
            ? queue.removeLastSplits(Math.ceilDiv(getBacklog().runSplitCount(), 2), _ -> true)
            : queue.grantSplits(thief, price, isReadable, clock.getNanoTime());
    signalBacklog();
    return splits;
  }

  private static void runSplits(@Nullable SplitRun run, Consumer<SplitRun> runner) {
    if (run != null) {
      runner.accept(run);
      run.finish();
    }
  }

  /** Returns null once the other tasks have no splits left. */
  private @Nullable SplitRun stealNextRun(int maxOwnCount) {
    for (int failedRoundCount = 1; ; failedRoundCount++) {
      Futures.await(getBacklogSignal(maxOwnCount));
      Futures.acquirePermits(stealPermit, 1);
      Decision decision = selector.chooseVictims(pollBacklogs(), getBacklog(), failedRoundCount);
      SplitRun run = null;
      for (int index = 0; run == null && index < decision.victimTasks().size(); index++) {
        run = trySteal(getQueueId(decision.victimTasks().get(index)));
      }
      stealPermit.release();
      if (run != null || decision.isFinished()) {
        return run;
      }
      clock.sleep(Duration.ofNanos(decision.delayNanos()));
    }
  }

  private Map<Integer, Backlog> pollBacklogs() {
    Map<Integer, CompletableFuture<Backlog>> calls = new LinkedHashMap<>();
    selector.chooseTasks().forEach(task -> calls.put(task, peers.pollBacklog(getQueueId(task))));
    Map<Integer, Backlog> backlogs = new LinkedHashMap<>();
    calls.forEach((task, call) -> backlogs.put(task, Futures.await(call)));
    return backlogs;
  }

  private @Nullable SplitRun trySteal(QueueId victim) {
    List<PlacedSplit> splits = peers.stealSplits(victim, id.task(), getBacklog());
    if (splits.isEmpty()) {
      return null;
    }
    Choice.WORK_STEALING.recordUse();
    return addStolenRun(splits);
  }

  /**
   * The thief claims the first split before another can take it. Every steal thus makes progress,
   * and a bucket that is not divided, whose scans claim nothing, runs once.
   */
  private synchronized SplitRun addStolenRun(List<PlacedSplit> splits) {
    SplitRun run = addRun(splits);
    var _ = run.claimSplit(0);
    return run;
  }

  private synchronized SplitRun addRun(List<PlacedSplit> splits) {
    return new SplitRun(queue.addRun(splits));
  }

  /** Returns a future that completes once the queue has at most {@code maxCount} splits. */
  private synchronized CompletableFuture<Void> getBacklogSignal(int maxCount) {
    CompletableFuture<Void> signal =
        backlogSignals.computeIfAbsent(maxCount, _ -> new CompletableFuture<>());
    signalBacklog();
    return signal;
  }

  private synchronized void signalBacklog() {
    Map<Integer, CompletableFuture<Void>> due = backlogSignals.tailMap(queue.getSplitCount(), true);
    due.values().forEach(signal -> signal.complete(null));
    due.clear();
  }

  private QueueId getQueueId(int task) {
    return new QueueId(id.nodeIndex(), id.rangeIndex(), task);
  }
}

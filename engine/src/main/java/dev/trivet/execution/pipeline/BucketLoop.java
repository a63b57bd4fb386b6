package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.pipeline.SplitStealer.SplitRun;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Split;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.plan.StealSite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the input of a {@link PerBucket} node for each group of buckets of a task or range, on all
 * lanes.
 */
final class BucketLoop implements Pipeline {

  private final FragmentExecutor executor;
  private final PlanNode input;
  private final Scope outerScope;
  private final RangeSequence ranges;
  private final List<CompletableFuture<BuildSide>> replicatedBuilds = new ArrayList<>();
  private final Queue<Scope> waitingScopes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger startedCount = new AtomicInteger();

  /** Null if the buckets must stay on their task. */
  private final @Nullable SplitStealer stealer;

  /** The scan whose splits several tasks may share; null if only whole buckets move. */
  private final @Nullable Scan dividedScan;

  BucketLoop(FragmentExecutor executor, PerBucket node, Scope outerScope) {
    this.executor = executor;
    this.input = node.input();
    this.outerScope = outerScope;
    ranges = outerScope.getRanges();
    startReplicatedBuilds(input);
    StealSite site = executor.analysis.findStealSite(node);
    dividedScan =
        site != null && site.dividesBuckets() ? (Scan) Plans.listProbePath(input).getLast() : null;
    stealer =
        site == null
            ? null
            : new SplitStealer(executor, site.nodeIndex(), outerScope, dividedScan != null);
    int[] buckets = outerScope.buckets;
    int groupCount = Math.ceilDiv(buckets.length, node.groupSize());
    for (int group = 0; group < groupCount; group++) {
      int start = buckets.length * group / groupCount;
      int end = buckets.length * (group + 1) / groupCount;
      Scope scope = enterOwnBuckets(Arrays.copyOfRange(buckets, start, end));
      registerScans(input, scope);
      waitingScopes.add(scope);
    }
    if (stealer != null) {
      stealer.publishQueue();
    }
  }

  @Override
  public void run(List<BatchSink> sinks) {
    List<BatchSink> delayed = ranges.orderStage(input, outerScope.rangeIndex, sinks);
    List<BatchSink> shared = LaneSinks.wrapEach(delayed, LaneSinks::serializeCalls);
    ranges.awaitScanStart(outerScope.rangeIndex);
    int threadCount = RangeSequence.CONCURRENT_BUCKET_COUNT;
    if (stealer == null) {
      executor.runConcurrently(threadCount, _ -> runBuckets(shared));
    } else {
      stealer.runAllSplits(
          threadCount, () -> runBuckets(shared), shared, run -> runStolenBuckets(run, shared));
    }
    waitingScopes.forEach(Scope::discardScans);
    ranges.startNextScan(outerScope.rangeIndex);
    replicatedBuilds.forEach(build -> Futures.await(build).release());
    executor.runLanes(lane -> delayed.get(lane).finish());
  }

  private void runBuckets(List<BatchSink> sinks) {
    Scope scope;
    while (sinks.stream().anyMatch(BatchSink::needsInput)
        && (scope = waitingScopes.poll()) != null) {
      Scope bucketScope = scope;
      ranges.runBucket(() -> runBucket(bucketScope, sinks));
    }
  }

  private Scope enterOwnBuckets(int[] buckets) {
    if (stealer == null) {
      return outerScope.enterBuckets(buckets);
    }
    List<Split> splits =
        dividedScan == null
            ? List.of(new TableSplit(buckets))
            : stealer.listSplits(dividedScan, buckets);
    return outerScope.enterSplits(
        Scope.Level.BUCKET, dividedScan, stealer.addOwnRun(splits), /* isStolen= */ false);
  }

  /** It takes no permit of the ranges, which the next range's buckets may hold while they wait. */
  private void runStolenBuckets(SplitRun run, List<BatchSink> sinks) {
    runInput(
        outerScope.enterSplits(Scope.Level.BUCKET, dividedScan, run, /* isStolen= */ true), sinks);
  }

  private void runBucket(Scope scope, List<BatchSink> sinks) {
    if (startedCount.addAndGet(scope.buckets.length) == outerScope.buckets.length) {
      ranges.startNextScan(outerScope.rangeIndex);
    }
    SplitRun run = scope.assignment == null ? null : scope.assignment.run();
    if (run == null) {
      runInput(scope, sinks);
    } else if (run.claimSplit(0)) {
      runInput(scope, sinks);
      run.finish();
    } else {
      scope.discardScans();
    }
  }

  private void runInput(Scope scope, List<BatchSink> sinks) {
    executor.prepare(input, scope).run(sinks);
    scope.releaseFilterMemory();
  }

  /** Adds the scans of a bucket to the task's {@link ScanScheduler}, builds first. */
  private void registerScans(PlanNode node, Scope scope) {
    switch (node) {
      case Scan scan -> scope.addScan(scan, new ScanPipeline(executor, scan, scope));
      case Join join -> {
        if (!join.isReplicated()) {
          registerScans(join.right(), scope);
        }
        registerScans(join.left(), scope);
      }
      default -> node.children().forEach(child -> registerScans(child, scope));
    }
  }

  private void startReplicatedBuilds(PlanNode node) {
    if (node instanceof Join join && join.isReplicated()) {
      replicatedBuilds.add(executor.joins.startReplicatedBuild(join, outerScope));
      startReplicatedBuilds(join.left());
    } else {
      node.children().forEach(this::startReplicatedBuilds);
    }
  }
}

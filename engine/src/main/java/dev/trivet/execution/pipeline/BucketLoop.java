package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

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

  BucketLoop(FragmentExecutor executor, PerBucket node, Scope outerScope) {
    this.executor = executor;
    this.input = node.input();
    this.outerScope = outerScope;
    ranges = outerScope.getRanges();
    startReplicatedBuilds(input);
    int[] buckets = outerScope.buckets;
    int groupCount = Math.ceilDiv(buckets.length, node.groupSize());
    for (int group = 0; group < groupCount; group++) {
      int start = buckets.length * group / groupCount;
      int end = buckets.length * (group + 1) / groupCount;
      Scope scope = outerScope.enterBuckets(Arrays.copyOfRange(buckets, start, end));
      registerScans(input, scope);
      waitingScopes.add(scope);
    }
  }

  @Override
  public void run(List<BatchSink> sinks) {
    List<BatchSink> delayed = ranges.orderStage(input, outerScope.rangeIndex, sinks);
    List<BatchSink> shared = LaneSinks.wrapEach(delayed, LaneSinks::serializeCalls);
    ranges.awaitScanStart(outerScope.rangeIndex);
    executor.runConcurrently(RangeSequence.CONCURRENT_BUCKET_COUNT, _ -> runBuckets(shared));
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

  private void runBucket(Scope scope, List<BatchSink> sinks) {
    if (startedCount.addAndGet(scope.buckets.length) == outerScope.buckets.length) {
      ranges.startNextScan(outerScope.rangeIndex);
    }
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

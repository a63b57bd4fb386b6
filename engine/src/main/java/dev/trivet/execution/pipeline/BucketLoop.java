package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs the input of a {@link PerBucket} node for each of a task's buckets, on all lanes. */
final class BucketLoop implements Pipeline {
  /** While one bucket computes, the next one's reads keep the disks busy. */
  private static final int CONCURRENT_BUCKET_COUNT = 2;

  private final FragmentExecutor executor;
  private final PlanNode input;
  private final Scope taskScope;
  private final List<CompletableFuture<BuildSide>> replicatedBuilds = new ArrayList<>();
  private final AtomicInteger nextIndex = new AtomicInteger();

  BucketLoop(FragmentExecutor executor, PerBucket node, Scope taskScope) {
    this.executor = executor;
    this.input = node.input();
    this.taskScope = taskScope;
    startReplicatedBuilds(input);
  }

  @Override
  public void run(List<BatchSink> sinks) {
    List<BatchSink> shared = LaneSinks.wrapEach(sinks, LaneSinks::serializeCalls);
    executor.runConcurrently(CONCURRENT_BUCKET_COUNT, _ -> runBuckets(shared));
    replicatedBuilds.forEach(build -> Futures.await(build).release());
    executor.runLanes(lane -> sinks.get(lane).finish());
  }

  private void runBuckets(List<BatchSink> sinks) {
    int index;
    while (sinks.stream().anyMatch(BatchSink::needsInput)
        && (index = nextIndex.getAndIncrement()) < taskScope.buckets.length) {
      Scope scope = taskScope.enterBucket(taskScope.buckets[index]);
      executor.prepare(input, scope).run(sinks);
      scope.releaseFilterMemory();
    }
  }

  private void startReplicatedBuilds(PlanNode node) {
    if (node instanceof Join join && join.isReplicated()) {
      replicatedBuilds.add(executor.joins.startReplicatedBuild(join, taskScope));
      startReplicatedBuilds(join.left());
    } else {
      node.children().forEach(this::startReplicatedBuilds);
    }
  }
}

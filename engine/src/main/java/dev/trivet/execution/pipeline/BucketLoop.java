package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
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

/** Runs the input of a {@link PerBucket} node for each of a task's buckets. */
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
  public void run(BatchSink sink) {
    BatchSink shared = new SharedSink(sink);
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int i = 0; i < CONCURRENT_BUCKET_COUNT; i++) {
      CompletableFuture<Void> loop = new CompletableFuture<>();
      loops.add(loop);
      executor.fork(
          () -> {
            runBuckets(shared);
            loop.complete(null);
          });
    }
    loops.forEach(Futures::await);
    replicatedBuilds.forEach(build -> Futures.await(build).release());
    sink.finish();
  }

  private void runBuckets(BatchSink sink) {
    int index;
    while (sink.needsInput() && (index = nextIndex.getAndIncrement()) < taskScope.buckets.length) {
      Scope scope = taskScope.enterBucket(taskScope.buckets[index]);
      executor.prepare(input, scope).run(sink);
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

  /** Serializes the buckets' output. */
  private static final class SharedSink extends ForwardingSink {
    private volatile boolean needsInput = true;

    SharedSink(BatchSink downstream) {
      super(downstream);
    }

    @Override
    public synchronized void accept(Batch batch) {
      downstream.accept(batch);
      needsInput = downstream.needsInput();
    }

    @Override
    public void finish() {}

    @Override
    public boolean needsInput() {
      return needsInput;
    }
  }
}

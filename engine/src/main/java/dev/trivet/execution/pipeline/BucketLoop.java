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

/** Runs the input of a {@link PerBucket} node for each of a lane's buckets. */
final class BucketLoop implements Pipeline {
  /** While one bucket computes, the next one's reads keep the disks busy. */
  private static final int CONCURRENT_BUCKET_COUNT = 2;

  /** A loop starts where another one is, so that their scans can share reads. */
  private static final AtomicInteger LATEST_INDEX = new AtomicInteger();

  private final FragmentExecutor executor;
  private int firstIndex;
  private final PlanNode input;
  private final Scope laneScope;
  private final List<CompletableFuture<BuildSide>> replicatedBuilds = new ArrayList<>();
  private final AtomicInteger nextIndex = new AtomicInteger();

  BucketLoop(FragmentExecutor executor, PerBucket node, Scope laneScope) {
    this.executor = executor;
    this.input = node.input();
    this.laneScope = laneScope;
    startReplicatedBuilds(input);
  }

  @Override
  public void run(BatchSink sink) {
    firstIndex = Math.max(0, LATEST_INDEX.get() - 1);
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
    while (sink.needsInput() && (index = nextIndex.getAndIncrement()) < laneScope.buckets.length) {
      index = (firstIndex + index) % laneScope.buckets.length;
      LATEST_INDEX.set(index);
      Scope scope = laneScope.enterBucket(laneScope.buckets[index]);
      executor.prepare(input, scope).run(sink);
      scope.releaseFilterMemory();
    }
  }

  private void startReplicatedBuilds(PlanNode node) {
    if (node instanceof Join join && join.isReplicated()) {
      replicatedBuilds.add(executor.joins.startReplicatedBuild(join, laneScope));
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

package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.io.Futures;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Orders the ranges of one task. Each stage between two exchanges takes them one after another, but
 * waits for no other stage. A range's scan reads ahead once the previous one has begun its last
 * reads.
 */
final class RangeSequence {
  /** While one bucket computes, the next one's reads keep the disks busy. */
  static final int CONCURRENT_BUCKET_COUNT = 2;

  final int rangeCount;
  private final int maxOpenCount;

  private final List<CompletableFuture<Void>> scanStarts;
  private final Map<PlanNode, List<CompletableFuture<Void>>> stageStarts =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Semaphore bucketPermits = new Semaphore(CONCURRENT_BUCKET_COUNT);
  private final List<CompletableFuture<BuildSide>> builds = new ArrayList<>();
  private final Map<Integer, SharedProbe> sharedProbes = new ConcurrentHashMap<>();

  /**
   * With a {@code maxOpenCount} above 1, a range may enter a stage that the previous one has not
   * left. Its rows then fill the time in which the tasks finish that range together.
   */
  RangeSequence(int rangeCount, int maxOpenCount) {
    this.maxOpenCount = maxOpenCount;
    this.rangeCount = rangeCount;
    scanStarts = createStarts(rangeCount);
  }

  void awaitScanStart(int rangeIndex) {
    Futures.await(scanStarts.get(rangeIndex));
  }

  void startNextScan(int rangeIndex) {
    scanStarts.get(rangeIndex + 1).complete(null);
  }

  /**
   * Returns {@code sinks}, which block until those of the previous range for {@code source} have
   * finished. Two ranges in one stage would divide the exchanges' buffers.
   */
  List<BatchSink> orderStage(PlanNode source, int rangeIndex, List<BatchSink> sinks) {
    if (rangeCount == 1) {
      return sinks;
    }
    var starts = stageStarts.computeIfAbsent(source, _ -> createStarts(rangeCount));
    return LaneSinks.wrapEach(
        LaneSinks.runAfterFinish(sinks, () -> starts.get(rangeIndex + 1).complete(null)),
        sink ->
            new DeferredSink(
                () -> {
                  Futures.await(starts.get(Math.max(0, rangeIndex + 1 - maxOpenCount)));
                  return sink;
                }));
  }

  /** Runs {@code action} once fewer than {@link #CONCURRENT_BUCKET_COUNT} others run. */
  void runBucket(Runnable action) {
    Futures.acquirePermits(bucketPermits, 1);
    action.run();
    bucketPermits.release();
  }

  /** Registers a hash table that each range probes once. Call it before any range runs. */
  void addBuild(CompletableFuture<BuildSide> build) {
    builds.add(build);
  }

  /** A probe for each range would read the spilled partitions again, and without free memory. */
  boolean sharesProbe(BuildSide build) {
    return rangeCount > 1 && build.hasSpilled();
  }

  SharedProbe getSharedProbe(int joinId, Supplier<SharedProbe> factory) {
    return sharedProbes.computeIfAbsent(joinId, _ -> factory.get());
  }

  /** Waits for the hash tables, and returns whether rows can move to another range in one. */
  boolean mixesRanges() {
    return builds.stream().anyMatch(build -> sharesProbe(Futures.await(build)));
  }

  private static List<CompletableFuture<Void>> createStarts(int rangeCount) {
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    while (starts.size() <= rangeCount) {
      starts.add(new CompletableFuture<>());
    }
    starts.getFirst().complete(null);
    return starts;
  }
}

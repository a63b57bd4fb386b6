package dev.trivet.execution.pipeline;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.io.Wait;
import dev.trivet.plan.PlanNode.Scan;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What the pipelines of one node, one task, one range or one bucket share. */
final class Scope {
  /** The scopes, outermost first. */
  enum Level {
    NODE,
    TASK,
    /** The input of a local broadcast, whose scan reads a copy of its table. */
    TABLE_COPY,
    RANGE,
    BUCKET,
    /** The builds that all slices share. It stands for a bucket, since it has all of them. */
    REGION,
    /** Stands for every level, since a slice is like a fragment of its own. */
    SLICE
  }

  final Level level;
  final int task;
  final int[] buckets;
  final int rangeIndex;
  final @Nullable Slice slice;

  /** One for each task. That of a table copy never prefetches. */
  final ScanScheduler scanScheduler;

  private final IdentityHashMap<Scan, ScanPipeline> preparedScans = new IdentityHashMap<>(4);

  private final @Nullable Scope parent;
  private final @Nullable RangeSequence ranges;
  private final Map<Integer, CompletableFuture<Optional<KeyFilter>>> filters =
      new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<BuildSide>> builds = new ConcurrentHashMap<>();
  private final Queue<MemoryReservation> filterMemory = new ConcurrentLinkedQueue<>();

  /** Creates a node's scope. {@code firstTask} receives broadcasts for all of the node's tasks. */
  Scope(int firstTask) {
    this(null, Level.NODE, firstTask, new int[0], null, 0);
  }

  private Scope(
      @Nullable Scope parent,
      Level level,
      int task,
      int[] buckets,
      @Nullable RangeSequence ranges,
      int rangeIndex) {
    this.parent = parent;
    this.level = level;
    this.task = task;
    this.buckets = buckets;
    this.ranges = ranges;
    this.rangeIndex = rangeIndex;
    slice = null;
    scanScheduler =
        parent == null || level == Level.TASK || level == Level.TABLE_COPY
            ? new ScanScheduler(0)
            : parent.scanScheduler;
  }

  private Scope(Scope region, Slice slice, int readOrder) {
    this.slice = slice;
    parent = region;
    level = Level.SLICE;
    task = region.task;
    buckets = region.buckets;
    ranges = null;
    rangeIndex = 0;
    scanScheduler = new ScanScheduler(readOrder);
  }

  Scope enterRegion() {
    return new Scope(this, Level.REGION, task, buckets, null, 0);
  }

  /** Disks serve the slice's scans after those with a lower {@code readOrder}. */
  Scope enterSlice(Slice newSlice, int readOrder) {
    return new Scope(this, newSlice, readOrder);
  }

  Scope enterTask(int newTask, int[] taskBuckets) {
    return new Scope(this, Level.TASK, newTask, taskBuckets, null, 0);
  }

  Scope enterTableCopy(int[] scannedBuckets) {
    return new Scope(this, Level.TABLE_COPY, task, scannedBuckets, null, 0);
  }

  Scope enterRange(RangeSequence sequence, int index, int[] rangeBuckets) {
    return new Scope(this, Level.RANGE, task, rangeBuckets, sequence, index);
  }

  Scope enterBuckets(int[] group) {
    return new Scope(this, Level.BUCKET, task, group, null, 0);
  }

  /** Returns the sequence that this range is in. Any other scope is the only range of a new one. */
  RangeSequence getRanges() {
    return ranges == null ? new RangeSequence(1) : ranges;
  }

  /** Returns the instances of an operator that one run in this scope finishes. */
  int getInstanceCount() {
    return level == Level.BUCKET ? buckets.length : 1;
  }

  int getRangeCount() {
    return ranges == null ? 1 : ranges.rangeCount;
  }

  /** Returns the runs after which an operator has finished. One in a slice never reports that. */
  int getRunCount() {
    return slice == null ? getRangeCount() : Integer.MAX_VALUE;
  }

  /** Returns this scope or the enclosing one at {@code targetLevel}. */
  Scope find(Level targetLevel) {
    if (level == targetLevel
        || level == Level.SLICE
        || (level == Level.REGION && targetLevel == Level.BUCKET)) {
      return this;
    }
    if (parent == null) {
      throw new IllegalStateException("the plan uses a " + targetLevel + " value outside of it");
    }
    return parent.find(targetLevel);
  }

  boolean isFirstTask() {
    return task == find(Level.NODE).task;
  }

  /** Returns a runtime filter, which is empty if its builder gave up. */
  CompletableFuture<Optional<KeyFilter>> getFilter(int filterId) {
    var shared = slice == null ? null : slice.findSharedFilter(filterId);
    return shared != null
        ? shared
        : filters.computeIfAbsent(filterId, _ -> Wait.BUILD.createFuture());
  }

  CompletableFuture<BuildSide> getBuild(int joinId) {
    return builds.computeIfAbsent(joinId, _ -> Wait.BUILD.createFuture());
  }

  /** Keeps the pipeline of a scan that was scheduled before this scope's plan is prepared. */
  synchronized void addScan(Scan scan, ScanPipeline pipeline) {
    preparedScans.put(scan, pipeline);
  }

  synchronized Optional<ScanPipeline> takeScan(Scan scan) {
    return Optional.ofNullable(preparedScans.remove(scan));
  }

  synchronized void discardScans() {
    preparedScans.values().forEach(ScanPipeline::discard);
  }

  void addFilterMemory(MemoryReservation memory) {
    filterMemory.add(memory);
  }

  void releaseFilterMemory() {
    filterMemory.forEach(MemoryReservation::close);
  }
}

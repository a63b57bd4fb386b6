package dev.trivet.execution.pipeline;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.pipeline.SplitStealer.SplitRun;
import dev.trivet.io.Wait;
import dev.trivet.plan.PlanNode.Scan;
import java.util.Arrays;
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
    /** One run of the splits of a scan outside a bucket loop. */
    SPLITS,
    BUCKET
  }

  /**
   * The splits that a scope has of {@code scan}. Its other scans read all rows of its buckets.
   *
   * @param isStolen whether they were another task's
   */
  record Assignment(@Nullable Scan scan, SplitRun run, boolean isStolen) {}

  final Level level;
  final @Nullable Assignment assignment;
  final int task;
  final int[] buckets;
  final int rangeIndex;

  /** One for each task. That of a table copy or of stolen splits never prefetches. */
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
    this(parent, level, task, buckets, ranges, rangeIndex, null);
  }

  private Scope(
      @Nullable Scope parent,
      Level level,
      int task,
      int[] buckets,
      @Nullable RangeSequence ranges,
      int rangeIndex,
      @Nullable Assignment assignment) {
    this.assignment = assignment;
    this.parent = parent;
    this.level = level;
    this.task = task;
    this.buckets = buckets;
    this.ranges = ranges;
    this.rangeIndex = rangeIndex;
    scanScheduler =
        parent == null || level == Level.TASK || level == Level.TABLE_COPY || isStolen()
            ? new ScanScheduler()
            : parent.scanScheduler;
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

  /** {@code scan} is null if {@code run} has whole buckets of all scans. */
  Scope enterSplits(Level newLevel, @Nullable Scan scan, SplitRun run, boolean isStolen) {
    int[] runBuckets =
        run.listSplits().stream()
            .flatMapToInt(split -> Arrays.stream(split.buckets()))
            .distinct()
            .toArray();
    return new Scope(
        this, newLevel, task, runBuckets, null, 0, new Assignment(scan, run, isStolen));
  }

  boolean isStolen() {
    return assignment != null && assignment.isStolen;
  }

  /** A task's own filter has only the keys of its own buckets, so stolen ones run without it. */
  CompletableFuture<Optional<KeyFilter>> findFilter(Level filterLevel, int filterId) {
    return filterLevel == Level.TASK && isStolen()
        ? CompletableFuture.completedFuture(Optional.empty())
        : find(filterLevel).getFilter(filterId);
  }

  /** Returns the sequence that this range is in. Any other scope is the only range of a new one. */
  RangeSequence getRanges() {
    return ranges == null ? new RangeSequence(1, 1) : ranges;
  }

  /** Returns the instances of an operator that one run in this scope finishes. */
  int getInstanceCount() {
    if (level != Level.BUCKET) {
      return 1;
    }
    // A divided bucket counts on the task that has its first part.
    return assignment == null || assignment.run.listSplits().getFirst().isFirstPart()
        ? buckets.length
        : 0;
  }

  int getRangeCount() {
    return ranges == null ? 1 : ranges.rangeCount;
  }

  /** Returns this scope or the enclosing one at {@code targetLevel}. */
  Scope find(Level targetLevel) {
    if (level == targetLevel) {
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
    return filters.computeIfAbsent(filterId, _ -> Wait.BUILD.createFuture());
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

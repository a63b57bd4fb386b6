package dev.trivet.execution.pipeline;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.KeyFilter;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What the pipelines of one node, one task or one bucket share. */
final class Scope {
  /** The scopes, outermost first. */
  enum Level {
    NODE,
    TASK,
    BUCKET
  }

  final Level level;
  final int task;
  final int[] buckets;

  private final @Nullable Scope parent;
  private final Map<Integer, CompletableFuture<Optional<KeyFilter>>> filters =
      new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<BuildSide>> builds = new ConcurrentHashMap<>();
  private final Queue<MemoryReservation> filterMemory = new ConcurrentLinkedQueue<>();

  /** Creates a node's scope. {@code firstTask} receives broadcasts for all of the node's tasks. */
  Scope(int firstTask) {
    this(null, Level.NODE, firstTask, new int[0]);
  }

  private Scope(@Nullable Scope parent, Level level, int task, int[] buckets) {
    this.parent = parent;
    this.level = level;
    this.task = task;
    this.buckets = buckets;
  }

  Scope enterTask(int newTask, int[] taskBuckets) {
    return new Scope(this, Level.TASK, newTask, taskBuckets);
  }

  Scope enterBucket(int bucket) {
    return new Scope(this, Level.BUCKET, task, new int[] {bucket});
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
    return filters.computeIfAbsent(filterId, _ -> new CompletableFuture<>());
  }

  CompletableFuture<BuildSide> getBuild(int joinId) {
    return builds.computeIfAbsent(joinId, _ -> new CompletableFuture<>());
  }

  void addFilterMemory(MemoryReservation memory) {
    filterMemory.add(memory);
  }

  void releaseFilterMemory() {
    filterMemory.forEach(MemoryReservation::close);
  }
}

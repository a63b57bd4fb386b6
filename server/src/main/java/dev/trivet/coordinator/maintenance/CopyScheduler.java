package dev.trivet.coordinator.maintenance;

import dev.trivet.coordinator.maintenance.CopyPlan.Copy;
import dev.trivet.coordinator.maintenance.CopyPlan.Purpose;
import dev.trivet.io.Clock;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Runs the copies of all workers at once, and across rounds, so that no round waits for one. Each
 * worker has its own limits, and separate ones for each {@link Pool}. Thread-safe.
 */
final class CopyScheduler {
  /** A smaller copy mostly waits behind queries, so several run together. */
  private static final long LARGE_COPY_BYTES = 1 << 20;

  /** The slots of a large copy. One saturates its target, and more would take a load's buffers. */
  private static final int TARGET_SLOT_COUNT = 16;

  /** A source serves two copies, so that it is not idle while one of them syncs. */
  private static final int SOURCE_SLOT_COUNT = 2 * TARGET_SLOT_COUNT;

  /** A task never waits for one of another pool. */
  private enum Pool {
    RECONSTRUCTIONS,
    SMALL_COPIES,
    LARGE_REPAIRS,
    LARGE_MOVES
  }

  private record Resource(String nodeId, boolean isSource, Pool pool) {}

  /** Copies of one purpose, and the action that runs them. */
  static final class Task {
    private final List<Copy> copies;
    private final Runnable action;
    private final Purpose purpose;
    private final long bytes;

    /** Starts with the first copy's target. */
    private final Map<Resource, Integer> slotCounts = new LinkedHashMap<>();

    Task(List<Copy> copies, Runnable action) {
      this.copies = copies;
      this.action = action;
      purpose = copies.getFirst().purpose();
      bytes = copies.stream().mapToLong(Copy::bytes).sum();
      Pool pool = choosePool();
      int slotCount =
          pool == Pool.SMALL_COPIES
              ? 1 + (int) (TARGET_SLOT_COUNT * bytes / LARGE_COPY_BYTES)
              : TARGET_SLOT_COUNT;
      copies.forEach(copy -> addSlots(copy, pool, slotCount));
    }

    private Pool choosePool() {
      if (purpose == Purpose.RECONSTRUCTION) {
        return Pool.RECONSTRUCTIONS;
      }
      if (bytes < LARGE_COPY_BYTES) {
        return Pool.SMALL_COPIES;
      }
      return purpose == Purpose.MOVE ? Pool.LARGE_MOVES : Pool.LARGE_REPAIRS;
    }

    /** A copy reads its sections in turn, so each source has only its part of the load. */
    private void addSlots(Copy copy, Pool pool, int slotCount) {
      slotCounts.put(new Resource(copy.targetId(), false, pool), slotCount);
      List<SectionSource> sections = copy.request().sections();
      Map<String, Integer> sectionCounts = new HashMap<>();
      sections.forEach(
          section -> sectionCounts.merge(section.nodeIds().getFirst(), 1, Integer::sum));
      sectionCounts.forEach(
          (nodeId, count) ->
              slotCounts.put(
                  new Resource(nodeId, true, pool),
                  Math.ceilDiv(slotCount * count, sections.size())));
    }
  }

  private final Clock clock;
  private final Duration planTimeout;
  private final Map<Resource, Set<Task>> queuesByTarget = new LinkedHashMap<>();
  private final Map<Resource, Integer> usedSlotCounts = new HashMap<>();
  private final Set<Task> runningTasks = new HashSet<>();
  private final List<Task> tasksEndedInRound = new ArrayList<>();
  private long deadlineNanos;

  /** No task starts later than {@code planTimeout} after its submission, as on a deposed leader. */
  CopyScheduler(Clock clock, Duration planTimeout) {
    this.clock = clock;
    this.planTimeout = planTimeout;
  }

  /** Must precede a round's inventory. */
  synchronized void beginRound() {
    tasksEndedInRound.clear();
  }

  /** Discards the queued tasks, and returns the started copies that the inventory may not show. */
  synchronized List<Copy> beginPlanning() {
    queuesByTarget.clear();
    return Stream.concat(runningTasks.stream(), tasksEndedInRound.stream())
        .flatMap(task -> task.copies.stream())
        .toList();
  }

  /** Queues {@code tasks} by purpose and then by size, and returns at once. */
  synchronized void submitTasks(List<Task> tasks) {
    deadlineNanos = clock.getNanoTime() + planTimeout.toNanos();
    tasks.stream()
        .sorted(
            Comparator.comparing((Task task) -> task.purpose).thenComparingLong(task -> task.bytes))
        .forEachOrdered(
            task ->
                queuesByTarget
                    .computeIfAbsent(
                        task.slotCounts.keySet().iterator().next(), _ -> new LinkedHashSet<>())
                    .add(task));
    startTasks();
  }

  private void startTasks() {
    if (clock.getNanoTime() - deadlineNanos > 0) {
      queuesByTarget.clear();
    }
    queuesByTarget.forEach(
        (target, queue) -> {
          for (Iterator<Task> tasks = queue.iterator(); hasFreeSlot(target) && tasks.hasNext(); ) {
            Task task = tasks.next();
            if (task.slotCounts.keySet().stream().allMatch(this::hasFreeSlot)) {
              tasks.remove();
              startTask(task);
            }
          }
        });
  }

  private boolean hasFreeSlot(Resource resource) {
    return usedSlotCounts.getOrDefault(resource, 0)
        < (resource.isSource ? SOURCE_SLOT_COUNT : TARGET_SLOT_COUNT);
  }

  private void startTask(Task task) {
    task.slotCounts.forEach(
        (resource, count) -> usedSlotCounts.merge(resource, count, Integer::sum));
    runningTasks.add(task);
    Thread.startVirtualThread(
        () -> {
          try {
            task.action.run();
          } finally {
            endTask(task);
          }
        });
  }

  private synchronized void endTask(Task task) {
    task.slotCounts.forEach(
        (resource, count) -> usedSlotCounts.merge(resource, -count, Integer::sum));
    runningTasks.remove(task);
    tasksEndedInRound.add(task);
    startTasks();
  }
}

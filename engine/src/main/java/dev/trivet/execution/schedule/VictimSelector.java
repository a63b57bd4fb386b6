package dev.trivet.execution.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * One thief's search for splits. Each round polls a bounded number of tasks, so the messages of a
 * task do not grow with the cluster, and the coordinator has no part in it.
 */
public final class VictimSelector {
  private static final int MAX_POLL_COUNT = 16;
  private static final long MIN_DELAY_NANOS = 5_000_000;
  private static final long MAX_DELAY_NANOS = 100_000_000;

  /**
   * What follows a round of polls.
   *
   * @param victimTasks the tasks to ask for splits, in order, until one grants some
   * @param delayNanos the time until the next round if none does
   * @param isFinished whether no polled task has splits, so that no round follows
   */
  public record Decision(List<Integer> victimTasks, long delayNanos, boolean isFinished) {}

  private final int task;
  private final int taskCount;
  private final StealPrice price;
  private final Random random;

  /** The tasks that had splits in the last round. */
  private List<Integer> busyTasks = List.of();

  public VictimSelector(int task, int taskCount, StealPrice price, long seed) {
    this.task = task;
    this.taskCount = taskCount;
    this.price = price;
    random = new Random(seed);
  }

  /** Returns the tasks to poll: the busiest of the last round, and random ones. */
  public List<Integer> chooseTasks() {
    List<Integer> tasks = new ArrayList<>(busyTasks);
    while (tasks.size() < Math.min(MAX_POLL_COUNT, taskCount - 1)) {
      int other = random.nextInt(taskCount);
      if (other != task && !tasks.contains(other)) {
        tasks.add(other);
      }
    }
    return tasks;
  }

  /** {@code roundNumber} counts the rounds since the last steal, from 1. */
  public Decision chooseVictims(
      Map<Integer, Backlog> backlogsByTask, Backlog ownBacklog, int roundNumber) {
    List<Map.Entry<Integer, Backlog>> busiest =
        backlogsByTask.entrySet().stream()
            .filter(entry -> entry.getValue().splitCount() != 0)
            .sorted(
                Map.Entry.comparingByValue(
                    (left, right) -> compareBacklogs(right, left, ownBacklog)))
            .toList();
    busyTasks = busiest.stream().limit(MAX_POLL_COUNT / 4).map(Map.Entry::getKey).toList();
    long remainingNanos = busiest.isEmpty() ? 0 : busiest.getFirst().getValue().getRemainingNanos();
    return new Decision(
        busiest.stream()
            .filter(entry -> price.countProfitableSplits(entry.getValue(), ownBacklog) > 0)
            .limit(MAX_POLL_COUNT / 4)
            .map(Map.Entry::getKey)
            .toList(),
        Math.min(Math.max(remainingNanos / 4, roundNumber * MIN_DELAY_NANOS), MAX_DELAY_NANOS),
        busiest.isEmpty());
  }

  /** A task that has started no split is taken to be as fast as this one. */
  private static int compareBacklogs(Backlog left, Backlog right, Backlog own) {
    return Long.compare(estimateRemainingNanos(left, own), estimateRemainingNanos(right, own));
  }

  private static long estimateRemainingNanos(Backlog backlog, Backlog own) {
    return backlog.nanosPerSplit() > 0
        ? backlog.getRemainingNanos()
        : backlog.splitCount() * own.nanosPerSplit();
  }
}

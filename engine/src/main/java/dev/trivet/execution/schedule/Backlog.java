package dev.trivet.execution.schedule;

/**
 * The unstarted splits of one task, and how fast it has lately started splits.
 *
 * @param nanosPerSplit 0 if the task has started none
 * @param runSplitCount the splits of the task's last run, which share one set of co-located tables
 */
public record Backlog(int splitCount, long nanosPerSplit, int runSplitCount) {
  public static final Backlog EMPTY = new Backlog(0, 0, 0);

  /** Stands for a task that has not listed its splits yet. */
  public static final Backlog UNKNOWN = new Backlog(-1, 0, 0);

  long getRemainingNanos() {
    return splitCount * nanosPerSplit;
  }
}

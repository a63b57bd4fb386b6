package dev.trivet.execution.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * The splits that one task may run, in runs that one pipeline reads in order. The task claims a
 * run's splits from its head, and thieves take them from its tail. Each split leaves the queue
 * once, so exactly one task runs it.
 *
 * @param <S> a split
 */
public final class SplitQueue<S> {
  /** The claims over which the task's speed is measured; about a second. */
  private static final int SAMPLE_COUNT = 16;

  /** Splits that one pipeline reads in order. */
  public static final class Run<S> {
    private final List<S> splits;
    private int claimedCount;
    private int keptCount;

    private Run(List<S> splits) {
      this.splits = splits;
      keptCount = splits.size();
    }

    /** Includes the splits that thieves have taken. */
    public List<S> getSplits() {
      return splits;
    }
  }

  /** The runs that have unclaimed splits. */
  private final Deque<Run<S>> runs = new ArrayDeque<>();

  private final Deque<Long> claimNanos = new ArrayDeque<>();
  private int unclaimedCount;

  /** Adds the task's own splits, or stolen ones, which can be stolen again. */
  public Run<S> addRun(List<S> splits) {
    Run<S> run = new Run<>(splits);
    if (!splits.isEmpty()) {
      runs.add(run);
      unclaimedCount += splits.size();
    }
    return run;
  }

  /** Claims the splits of {@code run} up to {@code index}, and returns false if that is stolen. */
  public boolean claimSplit(Run<S> run, int index, long nowNanos) {
    int count = Math.min(index + 1, run.keptCount) - run.claimedCount;
    for (int i = 0; i < Math.min(count, SAMPLE_COUNT); i++) {
      claimNanos.add(nowNanos);
      if (claimNanos.size() > SAMPLE_COUNT) {
        claimNanos.remove();
      }
    }
    if (count > 0) {
      run.claimedCount += count;
      removeSplits(run, count);
    }
    return index < run.keptCount;
  }

  /** Claims what a finished pipeline has not read: pruned splits, and those after a limit. */
  public void finishRun(Run<S> run) {
    int count = run.keptCount - run.claimedCount;
    run.claimedCount = run.keptCount;
    removeSplits(run, count);
  }

  /** Like {@link #finishRun} for all runs, once the task's consumer needs no more rows. */
  public void finishAllRuns() {
    List.copyOf(runs).forEach(this::finishRun);
  }

  /** Returns the unclaimed splits. */
  public int getSplitCount() {
    return unclaimedCount;
  }

  public Backlog getBacklog(long nowNanos) {
    // The last claimed split is half finished, on average.
    long nanosPerSplit =
        claimNanos.isEmpty()
            ? 0
            : Math.max(1, (long) ((nowNanos - claimNanos.element()) / (claimNanos.size() - 0.5)));
    return new Backlog(
        unclaimedCount, nanosPerSplit, runs.isEmpty() ? 0 : runs.getLast().splits.size());
  }

  /** Removes the splits of the last run that {@code thief} would finish earlier. */
  public List<S> grantSplits(
      Backlog thief, StealPrice price, Predicate<S> isReadable, long nowNanos) {
    return removeLastSplits(price.countProfitableSplits(getBacklog(nowNanos), thief), isReadable);
  }

  /** Removes up to {@code maxCount} readable splits from the tail of the last run. */
  public List<S> removeLastSplits(int maxCount, Predicate<S> isReadable) {
    if (runs.isEmpty()) {
      return List.of();
    }
    Run<S> run = runs.getLast();
    int count = 0;
    while (count < Math.min(maxCount, run.keptCount - run.claimedCount)
        && isReadable.test(run.splits.get(run.keptCount - count - 1))) {
      count++;
    }
    run.keptCount -= count;
    removeSplits(run, count);
    return List.copyOf(run.splits.subList(run.keptCount, run.keptCount + count));
  }

  private void removeSplits(Run<S> run, int count) {
    unclaimedCount -= count;
    if (run.claimedCount == run.keptCount) {
      runs.remove(run);
    }
  }
}

package dev.trivet.catalog;

import dev.trivet.catalog.TableHistory.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The ranges of commit times that may result from clocks that were wrong together. Both lists are
 * disjoint and ascending, in microseconds since 1970-01-01 UTC.
 *
 * @param gaps the times of consecutive entries that are far apart: the cluster was idle or stopped,
 *     or its clocks have stepped forward
 * @param futureRanges the commit times that were ahead of the clocks after their commits
 */
public record ClockAnomalies(List<TimeRange> gaps, List<TimeRange> futureRanges) {
  static final ClockAnomalies NONE = new ClockAnomalies(List.of(), List.of());

  private static final long MIN_GAP_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int MAX_GAP_COUNT = 1024;

  /** Returns whether a commit with the time {@code commitMicros} may have happened earlier. */
  public boolean isFutureDated(long commitMicros) {
    return containsFutureRange(commitMicros, commitMicros);
  }

  public boolean containsFutureRange(long firstMicros, long lastMicros) {
    return futureRanges.stream()
        .anyMatch(range -> range.firstMicros() <= firstMicros && lastMicros <= range.lastMicros());
  }

  /**
   * Returns the length of the gaps that ended in the last {@code periodMicros} and that a process
   * which started at {@code startMicros} has not observed. It cannot distinguish those from steps.
   * The last gap of over {@code periodMicros} does not age the earlier ones, so two consecutive
   * starts with wrong clocks expire nothing.
   */
  long sumUnobservedGaps(
      long lastCommitMicros, long startMicros, long nowMicros, long periodMicros) {
    List<TimeRange> candidates = new ArrayList<>(gaps);
    candidates.add(new TimeRange(lastCommitMicros, Long.MAX_VALUE));
    long totalMicros = 0;
    long skippedMicros = 0;
    for (TimeRange gap : candidates.reversed()) {
      long endMicros = Math.min(gap.lastMicros(), startMicros);
      long lengthMicros = endMicros - gap.firstMicros();
      if (lengthMicros >= MIN_GAP_MICROS && nowMicros - endMicros - skippedMicros < periodMicros) {
        totalMicros += lengthMicros;
        if (skippedMicros == 0 && lengthMicros > periodMicros) {
          skippedMicros = lengthMicros;
        }
      }
    }
    return totalMicros;
  }

  /** Follows an entry that has the reading {@code clockMicros}, after one at {@code lastMicros}. */
  ClockAnomalies addEntry(long lastMicros, long clockMicros) {
    if (clockMicros - lastMicros >= MIN_GAP_MICROS) {
      List<TimeRange> extended =
          new ArrayList<>(gaps.subList(gaps.size() < MAX_GAP_COUNT ? 0 : 1, gaps.size()));
      extended.add(new TimeRange(lastMicros, clockMicros));
      return new ClockAnomalies(List.copyOf(extended), futureRanges);
    }
    return clockMicros <= lastMicros && isFutureDated(lastMicros)
        ? addFutureRange(new TimeRange(lastMicros, lastMicros + 1))
        : this;
  }

  /** {@code added} must end with the last commit time. */
  ClockAnomalies addFutureRange(TimeRange added) {
    List<TimeRange> ranges = new ArrayList<>(futureRanges);
    TimeRange merged = added;
    while (!ranges.isEmpty() && ranges.getLast().lastMicros() >= merged.firstMicros()) {
      merged = merged.union(ranges.removeLast());
    }
    ranges.add(merged);
    return new ClockAnomalies(gaps, List.copyOf(ranges));
  }

  /** Drops the future ranges that end before {@code micros}. */
  ClockAnomalies releaseUntil(long micros) {
    return futureRanges.isEmpty()
        ? this
        : new ClockAnomalies(
            gaps, futureRanges.stream().filter(range -> range.lastMicros() >= micros).toList());
  }
}

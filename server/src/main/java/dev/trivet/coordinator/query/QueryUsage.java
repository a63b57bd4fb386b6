package dev.trivet.coordinator.query;

import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import org.jspecify.annotations.Nullable;

/** Sums over all workers, except that {@code peakMemoryBytes} is the largest of one. */
public record QueryUsage(
    double cpuSeconds, long diskBytes, long sentBytes, long spilledBytes, long peakMemoryBytes) {
  static final QueryUsage NONE = new QueryUsage(0, 0, 0, 0, 0);

  static QueryUsage of(@Nullable QueryStatistics statistics) {
    if (statistics == null) {
      return NONE;
    }
    return statistics
        .streamAllTasks()
        .map(task -> ofReport(task.getValue()))
        .reduce(NONE, QueryUsage::add);
  }

  QueryUsage add(QueryUsage other) {
    return new QueryUsage(
        cpuSeconds + other.cpuSeconds,
        diskBytes + other.diskBytes,
        sentBytes + other.sentBytes,
        spilledBytes + other.spilledBytes,
        Math.max(peakMemoryBytes, other.peakMemoryBytes));
  }

  private static QueryUsage ofReport(FragmentStatistics report) {
    return new QueryUsage(
        report.operatorCpuSeconds(),
        report.diskBytes(),
        report.networkSentBytes(),
        report.spilledBytes(),
        report.peakMemoryBytes());
  }
}

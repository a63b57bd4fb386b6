package dev.trivet.optimizer.explain;

import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * One operator in EXPLAIN's JSON and in {@code system.query_operators}. {@code docs/profiles.md}
 * defines the components.
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record OperatorRow(
    int fragmentId,
    int depth,
    String description,
    boolean isCostliest,
    long estimatedRowCount,
    long rowCount,
    long scannedRowCount,
    double cpuSeconds,
    double sinkCpuSeconds,
    long readBytes,
    long sentBytes,
    long spilledBytes,
    long peakMemoryBytes,
    double rowSkew,
    double cpuSkew,
    String busiestNodeId,
    String bottleneck,
    double busySeconds,
    double finishSeconds) {
  static OperatorRow of(OperatorProfile.Entry entry, String description, boolean isCostliest) {
    OperatorStatistics statistics = entry.statistics();
    return new OperatorRow(
        entry.run().fragmentId(),
        entry.depth(),
        description,
        isCostliest,
        Math.round(entry.operator().estimatedRowCount()),
        statistics.getSum(OperatorMetric.ROW_COUNT),
        statistics.getSum(OperatorMetric.SCANNED_ROW_COUNT),
        statistics.getSum(OperatorMetric.CPU_NANOS) / 1e9,
        statistics.getSum(OperatorMetric.SINK_CPU_NANOS) / 1e9,
        statistics.getSum(OperatorMetric.READ_BYTES),
        statistics.getSum(OperatorMetric.SENT_BYTES),
        statistics.getSum(OperatorMetric.SPILLED_BYTES),
        statistics.getMaximum(OperatorMetric.PEAK_MEMORY_BYTES),
        statistics.getSkew(OperatorMetric.ROW_COUNT),
        statistics.getSkew(OperatorMetric.CPU_NANOS),
        statistics.getMaximumNodeId(OperatorMetric.CPU_NANOS),
        Formats.formatName(entry.work().getBottleneck()),
        entry.getBusySeconds(),
        statistics.getMaximum(OperatorMetric.FINISH_NANOS) / 1e9);
  }
}

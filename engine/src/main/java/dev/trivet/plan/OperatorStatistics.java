package dev.trivet.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One operator's metrics over all workers. Its size does not depend on their number. */
public final class OperatorStatistics {
  private static final int METRIC_COUNT = OperatorMetric.values().length;

  private final long[] sums = new long[METRIC_COUNT];
  private final long[] maximums = new long[METRIC_COUNT];
  private final String[] maximumNodeIds = new String[METRIC_COUNT];
  private int workerCount;

  private OperatorStatistics() {}

  /** Returns one element for each of {@link WorkerReport#operators}, or none without a report. */
  public static List<OperatorStatistics> combineReports(Map<String, WorkerReport> reportsByNodeId) {
    List<OperatorStatistics> operators = new ArrayList<>();
    reportsByNodeId.forEach(
        (nodeId, report) -> {
          for (int index = 0; index < report.operators().size(); index++) {
            if (index == operators.size()) {
              operators.add(new OperatorStatistics());
            }
            operators.get(index).addWorker(nodeId, report.operators().get(index));
          }
        });
    return List.copyOf(operators);
  }

  public long getSum(OperatorMetric metric) {
    return sums[metric.ordinal()];
  }

  /** Returns the largest value of one worker. */
  public long getMaximum(OperatorMetric metric) {
    return maximums[metric.ordinal()];
  }

  /** Returns a worker that has the value of {@link #getMaximum}. */
  public String getMaximumNodeId(OperatorMetric metric) {
    return maximumNodeIds[metric.ordinal()];
  }

  /** Returns the maximum over the mean: from 1 for equal values to the worker count. */
  public double getSkew(OperatorMetric metric) {
    return getSum(metric) == 0 ? 1 : (double) getMaximum(metric) * workerCount / getSum(metric);
  }

  private void addWorker(String nodeId, long[] values) {
    for (int metric = 0; metric < METRIC_COUNT; metric++) {
      sums[metric] =
          metric == OperatorMetric.CHOICE_FLAGS.ordinal()
              ? sums[metric] | values[metric]
              : sums[metric] + values[metric];
      if (workerCount == 0 || values[metric] > maximums[metric]) {
        maximums[metric] = values[metric];
        maximumNodeIds[metric] = nodeId;
      }
    }
    workerCount++;
  }
}

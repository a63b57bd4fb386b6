package dev.trivet.web;

import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How long a query's attempts kept one resource of the workers busy. */
record ResourceUsage(
    Resource resource, String busiestNodeId, double busiestSeconds, double medianSeconds) {
  enum Resource {
    DISK,
    NETWORK,
    CPU;

    double getBusySeconds(FragmentStatistics fragment) {
      return switch (this) {
        case DISK -> fragment.diskBusySeconds();
        case NETWORK -> fragment.networkBusySeconds();
        case CPU -> fragment.cpuBusySeconds();
      };
    }
  }

  /** Returns nothing if no worker has reported. */
  static List<ResourceUsage> summarizeAll(QueryStatistics statistics) {
    return Stream.of(Resource.values())
        .flatMap(resource -> summarizeResource(resource, statistics).stream())
        .toList();
  }

  /**
   * Returns the most CPU time that one worker has spent on anything else while it ran the query.
   */
  static double findOtherCpuSeconds(QueryStatistics statistics) {
    return sumByNode(statistics, fragment -> fragment.cpuSeconds() - fragment.operatorCpuSeconds())
        .values()
        .stream()
        .reduce(0.0, Math::max);
  }

  private static Map<String, Double> sumByNode(
      QueryStatistics statistics, ToDoubleFunction<FragmentStatistics> getSeconds) {
    return statistics
        .streamAllTasks()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, task -> getSeconds.applyAsDouble(task.getValue()), Double::sum));
  }

  private static Optional<ResourceUsage> summarizeResource(
      Resource resource, QueryStatistics statistics) {
    Map<String, Double> secondsByNode = sumByNode(statistics, resource::getBusySeconds);
    List<Double> sortedSeconds = secondsByNode.values().stream().sorted().toList();
    return secondsByNode.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(
            busiest ->
                new ResourceUsage(
                    resource,
                    busiest.getKey(),
                    busiest.getValue(),
                    sortedSeconds.get((sortedSeconds.size() - 1) / 2)));
  }
}

package dev.trivet.web;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.NodeRates;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** How long a query's fragments kept one resource of the workers busy. */
record ResourceUsage(
    Resource resource, String busiestNodeId, double busiestSeconds, double medianSeconds) {
  enum Resource {
    DISK,
    NETWORK,
    CPU;

    /** A link without a throttle reports no busy time, so its bytes count at its measured rate. */
    double getBusySeconds(FragmentStatistics fragment, NodeRates rates) {
      return switch (this) {
        case DISK -> fragment.diskBusySeconds();
        case NETWORK ->
            Math.max(
                fragment.networkBusySeconds(),
                Math.max(fragment.networkSentBytes(), fragment.networkReceivedBytes())
                    / rates.linkBytesPerSecond());
        case CPU -> fragment.operatorCpuSeconds() / rates.coreCount();
      };
    }
  }

  /** Returns nothing if no fragment has finished on a worker. */
  static List<ResourceUsage> summarizeAll(QueryStatistics statistics, Membership membership) {
    return Stream.of(Resource.values())
        .flatMap(resource -> summarizeResource(resource, statistics, membership).stream())
        .toList();
  }

  private static Optional<ResourceUsage> summarizeResource(
      Resource resource, QueryStatistics statistics, Membership membership) {
    Map<String, Double> secondsByNode = new HashMap<>();
    for (WorkerStatus worker : membership.getWorkers()) {
      for (QueryStatistics.FragmentRun run : statistics.fragments()) {
        FragmentStatistics fragment = run.workers().get(worker.getNodeId());
        if (fragment != null) {
          // The rates are the present ones, which can be lower than those during the fragment.
          secondsByNode.merge(
              worker.getNodeId(),
              Math.min(run.elapsedSeconds(), resource.getBusySeconds(fragment, worker.rates())),
              Double::sum);
        }
      }
    }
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

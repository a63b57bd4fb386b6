package dev.trivet.benchmark;

import dev.trivet.cluster.Profile;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run's totals over all nodes, from EXPLAIN ANALYZE.
 *
 * @param cpuSkew the busiest node's CPU time over the mean
 * @param diskSkew the same for the busy time of each node's busiest disk
 * @param networkSkew the same for the bytes of each node's busier direction
 */
public record ResourceUse(
    double diskBytes,
    double networkBytes,
    double cpuSeconds,
    double cpuSkew,
    double diskSkew,
    double networkSkew) {
  /** What can limit a query. */
  public enum Resource {
    DISK,
    NETWORK,
    CPU;

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static ResourceUse measure(Connection connection, String sql) throws SQLException {
    return sumRuns(List.of(analyzeQuery(connection, sql)));
  }

  static JsonNode analyzeQuery(Connection connection, String sql) throws SQLException {
    String json = Jdbc.queryStrings(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst();
    return JsonMapper.shared().readTree(json);
  }

  /** Adds up each node's use in the results {@code plans} of {@link #analyzeQuery}. */
  static ResourceUse sumRuns(List<JsonNode> plans) {
    List<JsonNode> nodes =
        plans.stream().flatMap(plan -> plan.required("nodes").valueStream()).toList();
    DoubleSummaryStatistics cpu = summarize(nodes, "cpu_seconds");
    DoubleSummaryStatistics disk = summarize(nodes, "disk_busy_seconds");
    DoubleSummaryStatistics sent = summarize(nodes, "network_sent_bytes");
    double busiestLinkBytes =
        Math.max(sent.getMax(), summarize(nodes, "network_received_bytes").getMax());
    return new ResourceUse(
        summarize(nodes, "disk_bytes").getSum(),
        sent.getSum(),
        cpu.getSum(),
        cpu.getMax() / cpu.getAverage(),
        disk.getMax() / disk.getAverage(),
        busiestLinkBytes / sent.getAverage());
  }

  /** Returns the time of the busiest resource if this work were spread perfectly. */
  double computeRooflineSeconds(Profile profile, double coreCount) {
    return computeBusySeconds(findBottleneck(profile, coreCount), profile, coreCount);
  }

  Resource findBottleneck(Profile profile, double coreCount) {
    return Collections.max(
        List.of(Resource.values()),
        Comparator.comparingDouble(resource -> computeBusySeconds(resource, profile, coreCount)));
  }

  /** Returns the time of {@code resource} if its work were spread perfectly. */
  double computeBusySeconds(Resource resource, Profile profile, double coreCount) {
    return switch (resource) {
      case DISK -> divideByTotalRate(diskBytes, profile, ResourceUse::getDiskRate);
      case NETWORK -> divideByTotalRate(networkBytes, profile, ResourceUse::getLinkRate);
      case CPU -> cpuSeconds / coreCount;
    };
  }

  /** Returns the busiest node's use of {@code resource} over the mean. */
  double getSkew(Resource resource) {
    return switch (resource) {
      case DISK -> diskSkew;
      case NETWORK -> networkSkew;
      case CPU -> cpuSkew;
    };
  }

  static long getDiskRate(Profile.WorkerGroup worker) {
    return worker.diskCount() * worker.throttles().diskBytesPerSecond();
  }

  static long getLinkRate(Profile.WorkerGroup worker) {
    return worker.throttles().linkBytesPerSecond();
  }

  private static DoubleSummaryStatistics summarize(List<JsonNode> nodes, String key) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> node.required("node_id"),
                Collectors.summingDouble(node -> node.required(key).asDouble())))
        .values()
        .stream()
        .mapToDouble(Double::doubleValue)
        .summaryStatistics();
  }

  /** A rate of 0 means no limit. */
  private static double divideByTotalRate(
      double bytes, Profile profile, ToLongFunction<Profile.WorkerGroup> rate) {
    long total = profile.getWorkers().stream().mapToLong(rate).sum();
    return total == 0 ? 0 : bytes / total;
  }
}

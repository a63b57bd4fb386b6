package dev.trivet.benchmark;

import dev.trivet.cluster.Profile;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.DoubleSummaryStatistics;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One run's totals over all nodes, from EXPLAIN ANALYZE.
 *
 * @param cpuSkew the busiest node's CPU time over the mean
 * @param diskSkew the same for the busy time of each node's busiest disk
 */
public record ResourceUse(
    double diskBytes, double networkBytes, double cpuSeconds, double cpuSkew, double diskSkew) {
  public static ResourceUse measure(Connection connection, String sql) throws SQLException {
    String json = Jdbc.queryStrings(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst();
    JsonNode nodes = JsonMapper.shared().readTree(json).required("nodes");
    DoubleSummaryStatistics cpu = summarize(nodes, "cpu_seconds");
    DoubleSummaryStatistics disk = summarize(nodes, "disk_busy_seconds");
    return new ResourceUse(
        summarize(nodes, "disk_bytes").getSum(),
        summarize(nodes, "network_sent_bytes").getSum(),
        cpu.getSum(),
        cpu.getMax() / cpu.getAverage(),
        disk.getMax() / disk.getAverage());
  }

  /** Returns the time of the busiest resource if this work were spread perfectly. */
  double computeRooflineSeconds(Profile profile, int coreCount) {
    double diskSeconds =
        divideByTotalRate(
            diskBytes,
            profile,
            worker -> worker.diskCount() * worker.throttles().diskBytesPerSecond());
    double networkSeconds =
        divideByTotalRate(networkBytes, profile, worker -> worker.throttles().linkBytesPerSecond());
    return Math.max(Math.max(diskSeconds, networkSeconds), cpuSeconds / coreCount);
  }

  private static DoubleSummaryStatistics summarize(JsonNode nodes, String key) {
    return nodes
        .valueStream()
        .mapToDouble(node -> node.required(key).asDouble())
        .summaryStatistics();
  }

  /** A rate of 0 means no limit. */
  private static double divideByTotalRate(
      double bytes, Profile profile, ToLongFunction<Profile.WorkerGroup> rate) {
    long total = profile.getWorkers().stream().mapToLong(rate).sum();
    return total == 0 ? 0 : bytes / total;
  }
}

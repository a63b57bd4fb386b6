package dev.trivet.benchmark;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.Clock;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.control.IoControl;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks what a local cluster reports against Linux's counters in /proc. */
public record ResourceAudit(LocalCluster cluster) {
  /** A token bucket's burst, with as much again for the request that is in service. */
  private static final double BURST_SECONDS = 0.04;

  private static final double BYTE_TOLERANCE = 0.05;

  /**
   * One query's totals over the workers.
   *
   * @param reportedBytes the disk, sent and received bytes of EXPLAIN ANALYZE
   * @param controlBytes the uncharged bytes that all nodes sent, which EXPLAIN ANALYZE leaves out
   * @param systemBytes the bytes of the workers' read and write calls, on files and sockets
   * @param peakUtilization the highest ratio, over all disks and links, of bytes to what the
   *     profile's rate allows in the query's time
   */
  public record QueryBytes(
      long reportedBytes, long controlBytes, long systemBytes, double peakUtilization) {
    /** A control byte counts up to twice: in its sender's write and in its receiver's read. */
    public boolean isConsistent() {
      return systemBytes >= reportedBytes * (1 - BYTE_TOLERANCE)
          && systemBytes <= reportedBytes * (1 + BYTE_TOLERANCE) + 2 * controlBytes
          && peakUtilization <= 1;
    }
  }

  /** Returns the sum of all nodes' resident sets, in which shared pages count once per node. */
  public long measureResidentBytes() {
    return sumField(cluster.getNodes(), "status", "VmRSS:") * 1024;
  }

  /** Returns the cores that all nodes use on average over {@code interval}. */
  public double measureCoreCount(Duration interval) {
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    Duration startCpuTime = cluster.getCpuTime();
    clock.sleep(interval);
    double seconds = clock.getSecondsSince(startNanos);
    return cluster.getCpuTime().minus(startCpuTime).toNanos() / 1e9 / seconds;
  }

  /** Runs a query twice, and measures the second run, which loads no classes from disk. */
  public QueryBytes measureQuery(Connection connection, String sql) throws SQLException {
    String statement = "EXPLAIN (ANALYZE, FORMAT JSON) " + sql;
    Jdbc.applySettings(connection, Map.of());
    Jdbc.execute(connection, statement);
    long startControlBytes = sumControlBytes();
    long startSystemBytes = sumSystemBytes();
    JsonNode report =
        JsonMapper.shared().readTree(Jdbc.queryStrings(connection, statement).getFirst());
    long systemBytes = sumSystemBytes() - startSystemBytes;
    long controlBytes = sumControlBytes() - startControlBytes;

    double seconds = report.required("elapsed_seconds").asDouble() + BURST_SECONDS;
    long reportedBytes = 0;
    double peakUtilization = 0;
    for (JsonNode usage : report.required("nodes")) {
      ClusterNode node = cluster.getNode(usage.required("node_id").asString());
      Throttles rates = node.hardware().throttles();
      long diskBytes = usage.required("disk_bytes").asLong();
      long sentBytes = usage.required("network_sent_bytes").asLong();
      long receivedBytes = usage.required("network_received_bytes").asLong();
      reportedBytes += node.isCoordinator() ? 0 : diskBytes + sentBytes + receivedBytes;
      double busySeconds =
          Math.max(
              divideByRate(diskBytes, rates.diskBytesPerSecond() * node.hardware().diskCount()),
              divideByRate(Math.max(sentBytes, receivedBytes), rates.linkBytesPerSecond()));
      peakUtilization = Math.max(peakUtilization, busySeconds / seconds);
    }
    return new QueryBytes(reportedBytes, controlBytes, systemBytes, peakUtilization);
  }

  private long sumControlBytes() {
    return cluster.getCounters().values().stream()
        .mapToLong(IoControl.Counters::controlBytes)
        .sum();
  }

  private long sumSystemBytes() {
    return sumField(cluster.getWorkers(), "io", "rchar:")
        + sumField(cluster.getWorkers(), "io", "wchar:");
  }

  private static double divideByRate(long bytes, long bytesPerSecond) {
    return bytesPerSecond == TokenBucket.UNLIMITED ? 0 : (double) bytes / bytesPerSecond;
  }

  static long sumField(List<ClusterNode> nodes, String fileName, String label) {
    return nodes.stream()
        .flatMap(node -> node.findProcess().stream())
        .mapToLong(
            process -> readField(Path.of("/proc", Long.toString(process.pid()), fileName), label))
        .sum();
  }

  private static long readField(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}

package dev.trivet.benchmark;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import tools.jackson.databind.JsonNode;

/** Prints the share of its disks' sequential rate that each worker reaches in a query. */
public record DiskShareReport(PrintWriter output) {
  /** Runs each query of {@code benchmark} once more. Its scans and spills count alike. */
  public void printQueries(QueryBenchmark benchmark, String url) throws SQLException {
    try (Connection connection = benchmark.connect(url)) {
      printHeader("query");
      for (Workload.Query query : benchmark.queries()) {
        printRun(connection, query.name(), 1, ResourceUse.analyzeQuery(connection, query.sql()));
      }
    }
  }

  void printHeader(String labelName) {
    output.printf(
        "%7s  worker       disk_mb  elapsed_s  busy_s  share  share_while_busy%n", labelName);
  }

  /**
   * Prints a {@code report} of EXPLAIN ANALYZE, of whose disk bytes {@code usefulFraction} count.
   */
  void printRun(Connection connection, String label, double usefulFraction, JsonNode report)
      throws SQLException {
    double seconds = report.required("elapsed_seconds").asDouble();
    for (JsonNode node : report.required("nodes")) {
      double bytes = node.required("disk_bytes").asDouble();
      String nodeId = node.required("node_id").asString();
      for (String rate :
          Jdbc.queryStrings(
              connection,
              "SELECT disk_bytes_per_second FROM system.nodes WHERE role = 'worker' AND node_id = "
                  + Jdbc.quoteLiteral(nodeId))) {
        double sequentialSeconds = usefulFraction * bytes / Double.parseDouble(rate);
        double busySeconds = node.required("disk_busy_seconds").asDouble();
        output.printf(
            "%7s  %-10s %9.1f %10.2f %7.2f %6.3f %17.3f%n",
            label,
            nodeId,
            bytes / 1e6,
            seconds,
            busySeconds,
            sequentialSeconds / seconds,
            sequentialSeconds / busySeconds);
      }
    }
  }
}

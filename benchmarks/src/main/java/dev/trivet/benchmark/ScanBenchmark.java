package dev.trivet.benchmark;

import dev.trivet.loader.SqlUrl;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Scans the largest table, and prints the share of its disks' sequential rate that a worker gets.
 */
public record ScanBenchmark(QueryBenchmark.Options options, PrintWriter output) {
  /** A scan reads every column, or every third, which leaves gaps in the files. */
  private static final int[] COLUMN_STRIDES = {1, 3};

  public void printShares(String url) throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      Jdbc.applySettings(connection, options.settings());
      String table =
          Jdbc.queryStrings(
                  connection,
                  "SELECT table_name FROM system.columns GROUP BY 1 ORDER BY sum(stored_bytes) DESC")
              .getFirst();
      List<String> columns =
          Jdbc.queryStrings(
              connection,
              "SELECT column_name FROM system.columns WHERE table_name = "
                  + Jdbc.quoteLiteral(table));
      new DiskShareReport(output).printHeader("columns");
      for (int stride : COLUMN_STRIDES) {
        List<String> selected =
            IntStream.iterate(0, index -> index < columns.size(), index -> index + stride)
                .mapToObj(columns::get)
                .toList();
        for (int run = -options.warmupCount(); run < options.runCount(); run++) {
          JsonNode report = scanColumns(connection, table, selected);
          if (run >= 0) {
            printRun(
                connection, selected.size(), sumStoredBytes(connection, table, selected), report);
          }
        }
      }
    }
  }

  /** Includes the columns that {@code columns} are stored relative to. */
  private static double sumStoredBytes(Connection connection, String table, List<String> columns)
      throws SQLException {
    String sql =
        """
        WITH stored AS (SELECT * FROM system.columns WHERE table_name = %s),
          selected AS (SELECT * FROM stored WHERE column_name IN (%s))
        SELECT sum(stored_bytes) FROM stored WHERE column_name IN
          (SELECT column_name FROM selected UNION SELECT reference_column FROM selected)"""
            .formatted(
                Jdbc.quoteLiteral(table),
                columns.stream().map(Jdbc::quoteLiteral).collect(Collectors.joining(", ")));
    return Double.parseDouble(Jdbc.queryStrings(connection, sql).getFirst());
  }

  private static JsonNode scanColumns(Connection connection, String table, List<String> columns)
      throws SQLException {
    // Unlike min, max and count, this aggregate needs every value.
    String aggregates =
        columns.stream()
            .map(column -> "count(nullif(%s, %s))".formatted(column, column))
            .collect(Collectors.joining(", "));
    String sql = "EXPLAIN (ANALYZE, FORMAT JSON) SELECT " + aggregates + " FROM " + table;
    return JsonMapper.shared().readTree(Jdbc.queryStrings(connection, sql).getFirst());
  }

  private void printRun(Connection connection, int columnCount, double storedBytes, JsonNode report)
      throws SQLException {
    // The gaps that a disk reads through do not count.
    double usefulFraction =
        storedBytes
            / report
                .required("nodes")
                .valueStream()
                .mapToDouble(node -> node.required("disk_bytes").asDouble())
                .sum();
    new DiskShareReport(output)
        .printRun(connection, String.valueOf(columnCount), usefulFraction, report);
  }
}

package dev.trivet.benchmark;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.loader.SqlUrl;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;

/**
 * Streams all of {@code sales} through JDBC, unsorted and sorted, and verifies the rows on the way.
 */
public record ResultBenchmark(Dataset dataset, QueryBenchmark.Options options, PrintWriter output) {
  private static final String QUERY =
      "SELECT product_id, basket_id, line_number, store_id, quantity FROM sales";
  private static final String ORDER = " ORDER BY 1, 2, 3";
  private static final int COLUMN_COUNT = 5;
  private static final int FETCH_ROW_COUNT = 50_000;

  /** {@code checksum} is the sum of the rows' hashes, so it does not depend on their order. */
  private record Run(
      long rowCount,
      long checksum,
      boolean isSorted,
      double firstRowSeconds,
      double seconds,
      double clientCpuSeconds) {}

  /** Returns whether every result had DuckDB's rows, and every sorted one the right order. */
  public boolean streamResults(String url) throws SQLException {
    Run expected;
    try (Connection duckDb = dataset.openDuckDb()) {
      expected = streamRows(duckDb, QUERY);
    }
    boolean areAllRight = true;
    try (Connection connection = SqlUrl.parse(url).connect()) {
      Jdbc.applySettings(connection, options.settings());
      // pgjdbc fetches in parts only within a transaction.
      connection.setAutoCommit(false);
      output.println("result          rows first_row_s  total_s client_cpu_s rows_per_s answer");
      for (int index = -options.warmupCount(); index < options.runCount(); index++) {
        for (String order : List.of("", ORDER)) {
          Run run = streamRows(connection, QUERY + order);
          connection.commit();
          boolean isRight =
              run.rowCount == expected.rowCount
                  && run.checksum == expected.checksum
                  && (order.isEmpty() || run.isSorted);
          areAllRight &= isRight;
          if (index >= 0 || !isRight) {
            output.printf(
                "%-8s %11d %11.2f %8.2f %12.2f %10.0f %s%n",
                order.isEmpty() ? "unsorted" : "sorted",
                run.rowCount,
                run.firstRowSeconds,
                run.seconds,
                run.clientCpuSeconds,
                (double) run.rowCount / run.seconds,
                isRight ? "right" : "WRONG");
          }
        }
      }
    }
    return areAllRight;
  }

  private static Run streamRows(Connection connection, String sql) throws SQLException {
    long startNanos = System.nanoTime();
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows = statement.executeQuery(sql);
      double firstRowSeconds = (System.nanoTime() - startNanos) / 1e9;
      long[] previous = new long[COLUMN_COUNT];
      Arrays.fill(previous, Long.MIN_VALUE);
      long rowCount = 0;
      long checksum = 0;
      boolean isSorted = true;
      for (; rows.next(); rowCount++) {
        long hash = 1;
        int order = 0;
        for (int column = 0; column < COLUMN_COUNT; column++) {
          long value = rows.getLong(column + 1);
          hash = KeyHasher.mix(hash + value);
          order = order == 0 ? Long.compare(previous[column], value) : order;
          previous[column] = value;
        }
        checksum += hash;
        isSorted &= order <= 0;
      }
      return new Run(
          rowCount,
          checksum,
          isSorted,
          firstRowSeconds,
          (System.nanoTime() - startNanos) / 1e9,
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e9);
    }
  }
}

package dev.trivet.benchmark;

import static java.util.Objects.requireNonNull;

import dev.trivet.benchmark.differential.PostgresServer;
import dev.trivet.cluster.Directories;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times Siltmark's sales on their way into and out of a cluster, alternately with a temporary
 * PostgreSQL. The CSV loader, which PostgreSQL lacks, alternates with DuckDB's.
 *
 * @param python an interpreter that has psycopg 3
 */
public record TransferBenchmark(Dataset dataset, int runCount, String python, PrintWriter output) {
  private static final String TABLE = "benchmark_transfer";

  private interface Action {
    void run() throws IOException, SQLException;
  }

  private interface Checksum {
    long compute() throws IOException, SQLException;
  }

  /** One way to move the rows. Only {@code transfer} is timed. */
  private record Trial(Action preparation, Action transfer, Checksum checksum) {}

  /** Prints the report. Throws if a transfer's sum of quantities differs from the dataset's. */
  public void run(String url) throws IOException, SQLException {
    Path directory = Files.createTempDirectory("trivet-transfer-");
    try (PostgresServer postgres = PostgresServer.start();
        Connection duckDb = dataset.openDuckDb();
        Connection trivet = Jdbc.disableResultCache(SqlUrl.parse(url).connect());
        Connection reference = postgres.connect()) {
      Path csv = directory.resolve("sales.csv");
      Jdbc.execute(duckDb, "COPY sales TO " + Jdbc.quoteLiteral(csv));
      Comparer comparer =
          new Comparer(
              sumQuantities(duckDb, "sales"), queryLong(duckDb, "SELECT count(*) FROM sales"));
      output.printf("%d rows, %d MB of CSV%n", comparer.rowCount, Files.size(csv) / 1_000_000);
      output.println("path            median_s  worst_s   rows_per_s peer         peer_s  ratio");
      comparer.compare(
          "trivet load",
          createImport(trivet, () -> FileLoader.load(LoadRequest.of(url, TABLE, List.of(csv)))),
          "DuckDB",
          createImport(
              duckDb,
              () -> Jdbc.execute(duckDb, "COPY " + TABLE + " FROM " + Jdbc.quoteLiteral(csv))));
      Map<String, Trial> trials = createClientTrials(url, trivet, duckDb, csv);
      Map<String, Trial> peerTrials = createClientTrials(postgres.getUrl(), reference, duckDb, csv);
      for (Map.Entry<String, Trial> trial : trials.entrySet()) {
        comparer.compare(
            trial.getKey(),
            trial.getValue(),
            "PostgreSQL",
            requireNonNull(peerTrials.get(trial.getKey())));
      }
      Jdbc.execute(trivet, "DROP TABLE " + TABLE);
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  /** The first trial fills the table that the others read. */
  private Map<String, Trial> createClientTrials(
      String url, Connection connection, Connection duckDb, Path csv) {
    TransferClients clients = new TransferClients(url, python);
    Path exported = csv.resolveSibling("exported.csv");
    Map<String, Trial> trials = new LinkedHashMap<>();
    trials.put(
        "psql COPY FROM", createImport(connection, () -> clients.importThroughPsql(TABLE, csv)));
    trials.put(
        "psql COPY TO",
        new Trial(
            () -> Files.deleteIfExists(exported),
            () -> clients.exportThroughPsql(TABLE, exported),
            () -> sumQuantities(duckDb, Jdbc.quoteLiteral(exported))));
    trials.put("JDBC result", createFetch(() -> clients.fetchThroughJdbc(TABLE)));
    trials.put("psycopg result", createFetch(() -> clients.fetchThroughPsycopg(TABLE)));
    return trials;
  }

  private Trial createImport(Connection connection, Action transfer) {
    String columns =
        dataset.workload().getTables().stream()
            .filter(table -> table.name().equals("sales"))
            .findAny()
            .orElseThrow()
            .columns();
    Action preparation =
        () -> {
          Jdbc.execute(connection, "DROP TABLE IF EXISTS " + TABLE);
          Jdbc.execute(connection, "CREATE TABLE " + TABLE + " (" + columns + ")");
        };
    return new Trial(preparation, transfer, () -> sumQuantities(connection, TABLE));
  }

  private static Trial createFetch(Checksum fetch) {
    AtomicLong sum = new AtomicLong();
    return new Trial(() -> sum.set(0), () -> sum.set(fetch.compute()), sum::get);
  }

  private static long sumQuantities(Connection connection, String table) throws SQLException {
    return queryLong(connection, "SELECT sum(quantity) FROM " + table);
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    return Long.parseLong(Jdbc.queryStrings(connection, sql).getFirst());
  }

  /** Runs two trials alternately, after one untimed run of each, and prints their line. */
  private final class Comparer {
    private final long expectedSum;
    private final long rowCount;

    Comparer(long expectedSum, long rowCount) {
      this.expectedSum = expectedSum;
      this.rowCount = rowCount;
    }

    void compare(String name, Trial trial, String peerName, Trial peerTrial)
        throws IOException, SQLException {
      List<Double> seconds = new ArrayList<>();
      List<Double> peerSeconds = new ArrayList<>();
      for (int run = 0; run <= runCount; run++) {
        seconds.add(measureSeconds(name, trial));
        peerSeconds.add(measureSeconds(name + " of " + peerName, peerTrial));
      }
      seconds.removeFirst();
      peerSeconds.removeFirst();
      double median = Statistics.computeMedian(seconds);
      double peerMedian = Statistics.computeMedian(peerSeconds);
      output.printf(
          Locale.ROOT,
          "%-15s %8.2f %8.2f %12.0f %-10s %8.2f %6.2f%n",
          name,
          median,
          Collections.max(seconds),
          rowCount / median,
          peerName,
          peerMedian,
          median / peerMedian);
    }

    private double measureSeconds(String name, Trial trial) throws IOException, SQLException {
      trial.preparation.run();
      long startNanos = System.nanoTime();
      trial.transfer.run();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      long sum = trial.checksum.compute();
      if (sum != expectedSum) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "%s gave a sum of quantities of %d, not %d".formatted(name, sum, expectedSum));
      }
      return seconds;
    }
  }
}

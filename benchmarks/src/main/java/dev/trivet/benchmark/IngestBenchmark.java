package dev.trivet.benchmark;

import dev.trivet.benchmark.IngestInput.Source;
import dev.trivet.benchmark.IngestMeter.Cost;
import dev.trivet.cluster.Directories;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Measures the CPU time and the space of loads and of INSERT ... SELECT, alternately with DuckDB's
 * writes to a file. It counts whole processes, with their start, compiler, collector and kernel.
 *
 * @param program the {@code bin/trivet} that runs the nodes and the loader
 */
public record IngestBenchmark(
    Path program, double scaleFactor, int runCount, Path cacheDirectory, PrintWriter output) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Throws if the rows that Trivet stores have another checksum than DuckDB's. */
  public void run(Path profile, int basePort, List<IngestInput> inputs)
      throws IOException, SQLException {
    Path directory = Files.createTempDirectory("trivet-ingest-");
    Path clusterDirectory = directory.resolve("cluster");
    try {
      runProgram(
          "cluster",
          "up",
          "--directory",
          clusterDirectory,
          "--profile",
          profile,
          "--base-port",
          basePort);
      try (LocalCluster cluster = LocalCluster.open(clusterDirectory);
          Connection trivet = Jdbc.disableResultCache(SqlUrl.parse(cluster.getUrl()).connect())) {
        Jdbc.execute(trivet, "ALTER SYSTEM SET trivet.retention = '0s'");
        output.println("CPU microseconds a row: the median run, with all replicas");
        output.println(
            "table    source  M_rows  wall_s loader  nodes  total  worst duckdb bytes_a_row peak_space");
        for (IngestInput input : inputs) {
          new Trials(input, cluster, trivet, directory).runAll();
        }
      } finally {
        runProgram("cluster", "down", "--directory", clusterDirectory);
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void runProgram(Object... arguments) throws IOException {
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of(program), Stream.of(arguments))
                    .map(Object::toString)
                    .toList())
            .redirectErrorStream(true)
            .start();
    String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (Futures.await(process.onExit()).exitValue() != 0) {
      throw new IOException("%s %s failed: %s".formatted(program, arguments[0], text));
    }
  }

  /** The writes of one table. */
  private final class Trials {
    private final IngestInput input;
    private final LocalCluster cluster;
    private final IngestMeter meter;
    private final Connection trivet;
    private final Path directory;
    private final Source source;

    Trials(IngestInput input, LocalCluster cluster, Connection trivet, Path directory)
        throws IOException, SQLException {
      this.input = input;
      this.cluster = cluster;
      this.trivet = trivet;
      this.directory = directory;
      meter = new IngestMeter(cluster);
      source = input.prepareSource(scaleFactor, cacheDirectory, directory);
    }

    void runAll() throws IOException, SQLException {
      Path csv = directory.resolve("rows.csv");
      try (Connection duckDb = DuckDb.open(directory)) {
        Jdbc.execute(
            duckDb,
            "ATTACH " + Jdbc.quoteLiteral(directory.resolve(input + ".duckdb")) + " AS file");
        Jdbc.execute(duckDb, "USE file");
        String scan = DuckDb.formatScan(source.files());
        Jdbc.execute(duckDb, "COPY (" + scan + ") TO " + Jdbc.quoteLiteral(csv));
        compareWrites(
            "Parquet",
            "loaded",
            () -> loadFiles(source.files()),
            duckDb,
            "INSERT INTO loaded " + scan);
        compareWrites(
            "CSV",
            "loaded",
            () -> loadFiles(List.of(csv)),
            duckDb,
            "COPY loaded FROM " + Jdbc.quoteLiteral(csv));
        String copy = "INSERT INTO copied SELECT * FROM loaded";
        compareWrites("SELECT", "copied", () -> Jdbc.execute(trivet, copy), duckDb, copy);
      }
      dropTable("copied");
      dropTable("loaded");
      Files.delete(csv);
      Files.delete(directory.resolve(input + ".duckdb"));
    }

    private void loadFiles(List<Path> files) throws IOException {
      runProgram(
          Stream.concat(Stream.of("load", "--url", cluster.getUrl(), "loaded"), files.stream())
              .toArray());
    }

    /** The first run only warms the workers. */
    private void compareWrites(
        String name, String table, IngestMeter.Write write, Connection duckDb, String duckDbSql)
        throws IOException, SQLException {
      String definition = "CREATE TABLE %s (%s)".formatted(table, source.table().columns());
      List<Cost> costs = new ArrayList<>();
      List<Double> duckDbSeconds = new ArrayList<>();
      for (int run = 0; run <= runCount; run++) {
        dropTable(table);
        Jdbc.execute(trivet, definition + " DISTRIBUTED " + source.table().distribution());
        costs.add(meter.measureWrite(write));
        Jdbc.execute(duckDb, "DROP TABLE IF EXISTS " + table + "; CHECKPOINT; " + definition);
        double startSeconds = getOwnCpuSeconds();
        Jdbc.execute(duckDb, duckDbSql + "; CHECKPOINT");
        duckDbSeconds.add(getOwnCpuSeconds() - startSeconds);
        checkRows(table, duckDb);
      }
      long rowCount =
          Long.parseLong(Jdbc.queryStrings(duckDb, "SELECT count(*) FROM " + table).getFirst());
      printLine(
          name,
          rowCount,
          costs.subList(1, costs.size()),
          Statistics.computeMedian(duckDbSeconds.subList(1, costs.size())));
    }

    /** Waits until the table's files are deleted, so that they count in no later measurement. */
    private void dropTable(String table) throws SQLException {
      List<String> sizes =
          Jdbc.queryStrings(
              trivet, "SELECT stored_bytes FROM system.tables WHERE table_name = '" + table + "'");
      long maxBytes = meter.measureWorkerBytes() - sizes.stream().mapToLong(Long::parseLong).sum();
      Jdbc.execute(trivet, "DROP TABLE IF EXISTS " + table);
      do {
        Clock.getSystemClock().sleep(POLL_INTERVAL);
      } while (!sizes.isEmpty() && meter.measureWorkerBytes() > maxBytes);
    }

    private void checkRows(String table, Connection duckDb) throws SQLException {
      String query = input.formatChecksumQuery(table);
      List<String> actual = Jdbc.queryStrings(trivet, query);
      List<String> expected = Jdbc.queryStrings(duckDb, query);
      if (!actual.equals(expected)) {
        throw new IllegalStateException(
            "%s has the checksum %s; expected %s".formatted(input, actual, expected));
      }
    }

    private void printLine(String name, long rowCount, List<Cost> costs, double duckDbSeconds) {
      List<Cost> sorted =
          costs.stream().sorted(Comparator.comparingDouble(Cost::getCpuSeconds)).toList();
      Cost median = sorted.get(sorted.size() / 2);
      double millionRowCount = rowCount / 1e6;
      output.printf(
          Locale.ROOT,
          "%-8s %-7s %6.1f %7.1f %6.2f %6.2f %6.2f %6.2f %6.2f %11.2f %10.2f%n",
          source.table().name(),
          name,
          millionRowCount,
          median.wallSeconds(),
          median.loaderSeconds() / millionRowCount,
          median.nodeSeconds() / millionRowCount,
          median.getCpuSeconds() / millionRowCount,
          sorted.getLast().getCpuSeconds() / millionRowCount,
          duckDbSeconds / millionRowCount,
          (double) median.storedBytes() / rowCount,
          (double) median.peakBytes() / median.storedBytes());
      output.flush();
    }

    private static double getOwnCpuSeconds() {
      return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }
  }
}

package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.io.Clock;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Times the queries on {@code sales} and on a copy without a scattered 1% of its rows, alternately.
 * Then it measures what other deletions store, and the space that compaction frees.
 */
public record DeletionBenchmark(QueryBenchmark base, String url, PrintWriter output) {
  private static final String SCHEMA = "benchmark_deletions";
  private static final String COPY = SCHEMA + ".sales";
  private static final String SCATTERED_CONDITION = "(basket_id + product_id) % 100 = 0";
  private static final Duration COMPACTION_TIMEOUT = Duration.ofMinutes(30);

  /** A shorter query runs more often, since a difference of a few percent is within its noise. */
  private static final double MIN_SECONDS_PER_RUN = 2;

  private record Comparison(String name, QueryTimer intact, QueryTimer deleted) {
    /**
     * Returns the seconds of the run on the intact table. The order changes with each {@code pass},
     * because a run leaves compilation work to the next.
     */
    double runBoth(int pass, boolean isWarmup) {
      List<QueryTimer> timers = List.of(intact, deleted);
      (pass % 2 == 0 ? timers : timers.reversed()).forEach(timer -> timer.run(isWarmup));
      return intact.getLastSeconds();
    }

    List<String> listFailures() {
      return Stream.of(intact.getFailure(), deleted.getFailure()).filter(Objects::nonNull).toList();
    }

    double getRatio() {
      return deleted.getMedianSeconds() / intact.getMedianSeconds();
    }
  }

  /** Prints the report, and returns whether every answer was right and compaction finished. */
  public boolean run(ProcessMeter meter) throws IOException, SQLException {
    try (Connection original = base.connect(url);
        Connection copy = base.connect(url)) {
      Jdbc.execute(copy, "DROP SCHEMA IF EXISTS " + SCHEMA + " CASCADE");
      Jdbc.execute(copy, "CREATE SCHEMA " + SCHEMA);
      Jdbc.execute(copy, "CREATE TABLE " + COPY + " (LIKE sales)");
      Jdbc.execute(copy, "SET search_path = " + SCHEMA + ", public");
      List<Path> files = listSalesFiles();
      loadFiles(files);

      measureDeletion(
          copy, "scattered 1%", "DELETE FROM " + COPY + " WHERE " + SCATTERED_CONDITION);
      boolean isCorrect = printComparisons(timeQueries(original, copy, meter));
      measureDeletion(copy, "first 30 days", formatExpiry("2024-01-31"));
      String label = loadFiles(List.of(files.getLast()));
      measureDeletion(copy, "withdraw_load", "CALL trivet.withdraw_load('" + label + "')");
      boolean isCompacted = measureCompaction(copy);
      Jdbc.execute(copy, "DROP SCHEMA " + SCHEMA + " CASCADE");
      return isCorrect && isCompacted;
    }
  }

  private List<Path> listSalesFiles() {
    return base.dataset().workload().getTables().stream()
        .filter(table -> table.name().equals("sales"))
        .flatMap(table -> base.dataset().getFiles(table).stream())
        .toList();
  }

  /** Loads {@code files} into the copy, and returns the load's label. */
  private String loadFiles(List<Path> files) {
    String label = UUID.randomUUID().toString();
    int threadCount = LoadRequest.getDefaultThreadCount();
    FileLoader.load(
        new LoadRequest(url, COPY, files, label, false, FileOptions.DEFAULT, threadCount));
    return label;
  }

  private List<Comparison> timeQueries(Connection original, Connection copy, ProcessMeter meter)
      throws IOException, SQLException {
    List<Comparison> comparisons = new ArrayList<>();
    for (Query query : base.queries()) {
      Query filtered =
          new Query(
              query.name(),
              "WITH sales AS NOT MATERIALIZED (FROM main.sales WHERE NOT (%s)) FROM (\n%s\n)"
                  .formatted(SCATTERED_CONDITION, query.sql()));
      comparisons.add(
          new Comparison(
              query.name(),
              createTimer(query, query, original, meter),
              createTimer(query, filtered, copy, meter)));
    }
    for (int pass = 0; pass < base.options().warmupCount(); pass++) {
      for (Comparison comparison : comparisons) {
        comparison.runBoth(pass, true);
      }
    }
    for (int pass = 0; pass < base.options().runCount(); pass++) {
      for (Comparison comparison : comparisons) {
        double seconds = 0;
        while (seconds < MIN_SECONDS_PER_RUN && comparison.listFailures().isEmpty()) {
          seconds += comparison.runBoth(pass, false);
        }
      }
    }
    return comparisons;
  }

  private QueryTimer createTimer(
      Query query, Query reference, Connection connection, ProcessMeter meter)
      throws IOException, SQLException {
    var verifier = new AnswerVerifier(query.sql(), base.dataset().getReferenceAnswer(reference));
    return new QueryTimer(query, verifier, connection, meter::getCpuTime);
  }

  private boolean printComparisons(List<Comparison> comparisons) {
    output.println("query   intact_s  worst_s    cpu_s | deleted_s  worst_s    cpu_s |  ratio");
    for (Comparison comparison : comparisons) {
      output.printf(
          "%-7s %s |  %s | %6.3f%n",
          comparison.name,
          formatTimes(comparison.intact),
          formatTimes(comparison.deleted),
          comparison.getRatio());
      comparison.listFailures().forEach(failure -> output.println("FAILED: " + failure));
    }
    List<Double> ratios = comparisons.stream().map(Comparison::getRatio).toList();
    output.printf(
        "deleted over intact: %.3f in the geometric mean, at most %.3f%n",
        Statistics.computeGeometricMean(ratios), Statistics.computePercentile(ratios, 1));
    return comparisons.stream().allMatch(comparison -> comparison.listFailures().isEmpty());
  }

  private static String formatTimes(QueryTimer timer) {
    return "%8.3f %8.3f %8.2f"
        .formatted(timer.getMedianSeconds(), timer.getWorstSeconds(), timer.getMeanCpuSeconds());
  }

  private void measureDeletion(Connection connection, String description, String sql)
      throws SQLException {
    long rowCount = queryCopy(connection, "row_count");
    long storedBytes = queryCopy(connection, "stored_bytes");
    long startNanos = System.nanoTime();
    Jdbc.execute(connection, sql);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    output.printf(
        "%s: deleted %d rows in %.2f s, %+d stored bytes%n",
        description,
        rowCount - queryCopy(connection, "row_count"),
        seconds,
        queryCopy(connection, "stored_bytes") - storedBytes);
  }

  /** Deletes a third of the copy, and waits until the workers' files have shrunk accordingly. */
  private boolean measureCompaction(Connection connection) throws SQLException {
    long storedBytes = queryCopy(connection, "stored_bytes");
    long fileBytes = queryFileBytes(connection);
    measureDeletion(connection, "rest of the year", formatExpiry("2025-01-01"));
    Clock clock = Clock.getSystemClock();
    long startNanos = clock.getNanoTime();
    while (clock.getSecondsSince(startNanos) < COMPACTION_TIMEOUT.toSeconds()) {
      long freedStoredBytes = storedBytes - queryCopy(connection, "stored_bytes");
      long freedFileBytes = fileBytes - queryFileBytes(connection);
      if (freedStoredBytes > 0 && freedFileBytes >= freedStoredBytes) {
        output.printf(
            "after %.0f s, compaction had freed %d of %d stored bytes, and %d bytes of files%n",
            clock.getSecondsSince(startNanos), freedStoredBytes, storedBytes, freedFileBytes);
        return true;
      }
      clock.sleep(Duration.ofSeconds(2));
    }
    output.println("FAILED: compaction freed no space within " + COMPACTION_TIMEOUT);
    return false;
  }

  private static String formatExpiry(String firstKeptDate) {
    return "DELETE FROM %s WHERE sale_date < DATE '%s'".formatted(COPY, firstKeptDate);
  }

  private static long queryCopy(Connection connection, String column) throws SQLException {
    String sql = "SELECT %s FROM system.tables WHERE table_name = '%s'".formatted(column, COPY);
    return Long.parseLong(Jdbc.queryStrings(connection, sql).getFirst());
  }

  private static long queryFileBytes(Connection connection) throws SQLException {
    Answer nodes = Answer.fetch(connection, "CALL trivet.measure_nodes()");
    return FootprintReport.streamValues(nodes, "worker", "file_bytes").sum();
  }
}

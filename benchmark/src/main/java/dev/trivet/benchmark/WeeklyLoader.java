package dev.trivet.benchmark;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * Prepares a Siltmark dataset that no one machine can hold. For one week at a time, it generates
 * the files, loads them, stores DuckDB's partial results and deletes the files. Machines share the
 * weeks without talking to each other, and a run that is repeated does only what is missing.
 */
public final class WeeklyLoader {
  public static final int MAX_PART_COUNT = SiltmarkWeeks.WEEK_COUNT;

  private final String url;
  private final SiltmarkWorkload workload;
  private final Layout layout;
  private final Dataset dataset;
  private final List<WeeklyResults> results;

  /** Creates a loader that computes the results of {@code queries} and of their variants. */
  public WeeklyLoader(
      String url,
      SiltmarkWorkload workload,
      List<Query> queries,
      Layout layout,
      Path cacheDirectory) {
    this.url = url;
    this.workload = workload;
    this.layout = layout;
    dataset = Dataset.openWeekly(workload, cacheDirectory);
    results =
        new QueryMix(queries)
            .getVariants().stream()
                .map(query -> new WeeklyResults(dataset, SplitQuery.splitQuery(query)))
                .toList();
  }

  /** Prepares the weeks whose remainder by {@code partCount} is {@code partIndex}. */
  public void prepareWeeks(int partIndex, int partCount, PrintWriter output)
      throws IOException, SQLException {
    new DatasetLoader(url, dataset, layout).createTables();
    Set<String> labels = listCommittedLabels();
    for (int week = partIndex; week < SiltmarkWeeks.WEEK_COUNT; week += partCount) {
      output.println("week " + week + ": " + prepareWeek(week, labels));
    }
    output.println("the partial results are in " + dataset.directory());
  }

  /** Returns a description of the work. The tables without weeks belong to week 0. */
  private String prepareWeek(int week, Set<String> labels) throws IOException, SQLException {
    String labelPrefix = "benchmark-week-" + week + "-";
    List<Table> missingTables =
        workload.getTables().stream()
            .filter(table -> week == 0 || workload.isSliced(table))
            .filter(table -> !labels.contains(labelPrefix + table.name()))
            .toList();
    if (missingTables.isEmpty()
        && results.stream().allMatch(result -> Files.exists(result.getFile(week)))) {
      return "already prepared";
    }
    long startNanos = System.nanoTime();
    Dataset files =
        Dataset.prepare(new SiltmarkWeeks(workload, week, week + 1), dataset.directory());
    long generatedNanos = System.nanoTime();
    long rowCount = new DatasetLoader(url, files, layout, labelPrefix).loadTables(missingTables);
    long loadedNanos = System.nanoTime();
    computeResults(files, week);
    FileCache.deleteRecursively(files.directory());
    return "generated in %.1f s, %d rows loaded in %.1f s, partial results in %.1f s"
        .formatted(
            (generatedNanos - startNanos) / 1e9,
            rowCount,
            (loadedNanos - generatedNanos) / 1e9,
            (System.nanoTime() - loadedNanos) / 1e9);
  }

  private void computeResults(Dataset files, int week) throws IOException, SQLException {
    try (Connection duckDb = files.loadDuckDb()) {
      for (WeeklyResults result : results) {
        FileCache.createOnce(
            result.getFile(week),
            file -> DuckDb.writeParquet(duckDb, "(" + result.query().partialSql() + ")", file));
      }
    }
  }

  private Set<String> listCommittedLabels() throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      return Set.copyOf(
          Jdbc.queryStrings(
              connection,
              "SELECT label FROM system.loads WHERE state = 'committed' AND label IS NOT NULL"));
    }
  }
}

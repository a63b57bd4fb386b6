package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Creates and loads a dataset's tables. The table {@code benchmark_dataset} records which dataset a
 * cluster holds, so a later run skips what is loaded. No table is ever dropped.
 *
 * @param labelPrefix precedes the table's name in each load's label; null for loads without one
 */
public record DatasetLoader(
    String url, Dataset dataset, Layout layout, @Nullable String labelPrefix) {
  private static final int MAX_CONCURRENT_LOADS = 3;
  private static final int MIN_THREADS_PER_LOAD = 2;

  /** How tables are distributed. */
  public enum Layout {
    /** As the schema says. */
    KEYED,
    /** Every table {@code DISTRIBUTED RANDOMLY}. */
    RANDOM
  }

  public DatasetLoader(String url, Dataset dataset, Layout layout) {
    this(url, dataset, layout, null);
  }

  static List<String> findCommittedLabels(String url, String prefix) throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      String sql =
          "SELECT DISTINCT label FROM system.loads WHERE state = 'committed' AND label LIKE ";
      return Jdbc.queryStrings(connection, sql + Jdbc.quoteLiteral(prefix + "%"));
    }
  }

  /** Creates the tables unless they exist, and returns those that are still empty. */
  public List<Table> createTables() throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      List<String> existing = findLoadedDataset(connection);
      if (existing.isEmpty()) {
        try (Connection transaction = SqlUrl.parse(url).connect()) {
          createSchema(transaction);
          return dataset.workload().getTables();
        } catch (SQLException error) {
          // The loader of another shard may have created the tables meanwhile.
          existing = findLoadedDataset(connection);
          if (existing.isEmpty()) {
            throw error;
          }
        }
      }
      if (!existing.getFirst().equals(getDescription())) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the cluster holds %s, not %s; use another cluster directory"
                .formatted(existing.getFirst(), getDescription()));
      }
      List<Table> emptyTables = new ArrayList<>();
      for (Table table : dataset.workload().getTables()) {
        if (Jdbc.queryStrings(connection, "SELECT 1 FROM " + table.name() + " LIMIT 1").isEmpty()) {
          emptyTables.add(table);
        }
      }
      return emptyTables;
    }
  }

  /**
   * Loads each of {@code tables} atomically, and returns the total row count. The largest goes
   * first and alone, because its staged rows need the most disk space. The others overlap, because
   * a load keeps the client busy at first and the workers afterwards.
   */
  public long loadTables(List<Table> tables) {
    int threadCount = LoadRequest.getDefaultThreadCount();
    List<Table> bySize =
        tables.stream().sorted(Comparator.comparingLong(this::getFileBytes).reversed()).toList();
    return bySize.isEmpty()
        ? 0
        : loadTable(bySize.getFirst(), threadCount)
            + loadConcurrently(bySize.subList(1, bySize.size()), threadCount);
  }

  private long loadConcurrently(List<Table> tables, int totalThreadCount) {
    int concurrency = Math.clamp(totalThreadCount / MIN_THREADS_PER_LOAD, 1, MAX_CONCURRENT_LOADS);
    ExecutorService executor = Executors.newFixedThreadPool(concurrency);
    try {
      List<CompletableFuture<Long>> loads =
          tables.stream()
              .map(
                  table ->
                      CompletableFuture.supplyAsync(
                          () -> loadTable(table, totalThreadCount / concurrency), executor))
              .toList();
      return Futures.awaitAll(loads).stream().mapToLong(Long::longValue).sum();
    } finally {
      executor.shutdownNow();
    }
  }

  private long loadTable(Table table, int threadCount) {
    return FileLoader.load(
            new LoadRequest(
                url,
                table.name(),
                dataset.getFiles(table),
                labelPrefix == null ? null : labelPrefix + table.name(),
                false,
                FileOptions.DEFAULT,
                threadCount))
        .rowCount();
  }

  private long getFileBytes(Table table) {
    return dataset.getFiles(table).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private String getDescription() {
    return dataset.getName() + " in the " + layout.name().toLowerCase(Locale.ROOT) + " layout";
  }

  private static List<String> findLoadedDataset(Connection connection) throws SQLException {
    try {
      return Jdbc.queryStrings(connection, "SELECT description FROM benchmark_dataset");
    } catch (SQLException error) {
      if (SqlState.UNDEFINED_TABLE.getCode().equals(error.getSQLState())) {
        return List.of();
      }
      throw error;
    }
  }

  private void createSchema(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    for (Table table : dataset.workload().getTables()) {
      String distribution = layout == Layout.KEYED ? table.distribution() : "RANDOMLY";
      Jdbc.execute(
          connection,
          "CREATE TABLE %s (%s) DISTRIBUTED %s"
              .formatted(table.name(), table.columns(), distribution));
    }
    Jdbc.execute(connection, "CREATE TABLE benchmark_dataset (description TEXT)");
    Jdbc.execute(
        connection,
        "INSERT INTO benchmark_dataset VALUES (" + Jdbc.quoteLiteral(getDescription()) + ")");
    connection.commit();
  }
}

package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.generator.TableGenerator;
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

/**
 * Creates and loads a dataset's tables. The table {@code benchmark_dataset} records which dataset a
 * cluster holds, so a later run skips what is loaded. No table is ever dropped.
 */
public record DatasetLoader(String url, Dataset dataset, Layout layout) {
  private static final int MAX_CONCURRENT_LOADS = 3;
  private static final int MIN_THREADS_PER_LOAD = 2;

  /** How tables are distributed. */
  public enum Layout {
    /** As the schema says. */
    KEYED,
    /** Every table {@code DISTRIBUTED RANDOMLY}. */
    RANDOM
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
    if (createSchemaOnce(List.of())) {
      return dataset.workload().getTables();
    }
    try (Connection connection = SqlUrl.parse(url).connect()) {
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
   * Creates the tables and runs {@code statements}, in one transaction. Returns false if the
   * cluster already has the dataset's tables, and throws if it has another's.
   */
  public boolean createSchemaOnce(List<String> statements) throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      List<String> existing = findLoadedDataset(connection);
      if (existing.isEmpty()) {
        try {
          createSchema(connection, statements);
          return true;
        } catch (SQLException error) {
          // Another machine may have created the tables meanwhile.
          connection.rollback();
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
      return false;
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
        tables.stream().sorted(Comparator.comparingLong(this::estimateSize).reversed()).toList();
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
    if (dataset.workload() instanceof SiltmarkWorkload siltmark) {
      TableGenerator generator = siltmark.createGenerator(table.name());
      return generator.loadRows(url, generator.getIds(), null, threadCount).rowCount();
    }
    return FileLoader.load(
            new LoadRequest(
                url,
                table.name(),
                dataset.getFiles(table),
                null,
                false,
                FileOptions.DEFAULT,
                threadCount))
        .rowCount();
  }

  /** Returns rows or bytes, which only order the tables of one workload. */
  private long estimateSize(Table table) {
    if (dataset.workload() instanceof SiltmarkWorkload siltmark) {
      TableGenerator generator = siltmark.createGenerator(table.name());
      return generator.estimateRowCount(generator.getIds());
    }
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

  private void createSchema(Connection connection, List<String> statements) throws SQLException {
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
    for (String statement : statements) {
      Jdbc.execute(connection, statement);
    }
    connection.commit();
  }
}

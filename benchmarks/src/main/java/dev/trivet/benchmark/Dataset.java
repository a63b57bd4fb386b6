package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A workload's generated files, {@code TABLE/*.parquet}, and its cached reference answers.
 *
 * @param partialResults null unless the dataset is sharded; they then replace the generated files
 */
public record Dataset(Workload workload, Path directory, @Nullable PartialResults partialResults) {
  /**
   * Returns the workload's dataset in {@code cacheDirectory}, and generates it if it is missing.
   */
  public static Dataset prepare(Workload workload, Path cacheDirectory)
      throws IOException, SQLException {
    Path directory = cacheDirectory.toAbsolutePath().resolve(workload.getDatasetName());
    FileCache.createOnce(directory, partial -> generate(workload, partial));
    return new Dataset(workload, directory, null);
  }

  /** Returns the dataset that {@link ShardLoader}s load. */
  public static Dataset openSharded(SiltmarkWorkload workload, Path cacheDirectory) {
    Path directory =
        cacheDirectory.toAbsolutePath().resolve("sharded").resolve(workload.getDatasetName());
    return new Dataset(
        workload, directory, new PartialResults(workload, directory.resolve("partials")));
  }

  public static String formatScaleFactor(double scaleFactor) {
    return BigDecimal.valueOf(scaleFactor).stripTrailingZeros().toPlainString();
  }

  public String getName() {
    return directory.getFileName().toString();
  }

  public List<Path> getFiles(Table table) {
    return WorkloadDirectory.listFiles(directory.resolve(table.name()), ".parquet");
  }

  /** Returns DuckDB's answer on the same files. */
  public Answer getReferenceAnswer(Query query) throws IOException, SQLException {
    Path file = getCacheFile(query, ".json");
    FileCache.createOnce(
        file, partial -> JsonMapper.shared().writeValue(partial, computeAnswer(query)));
    return JsonMapper.shared().readValue(file, Answer.class);
  }

  private Answer computeAnswer(Query query) throws SQLException {
    if (partialResults == null) {
      try (Connection duckDb = openDuckDb()) {
        return Answer.fetch(duckDb, query.sql());
      }
    }
    try (Connection duckDb = openEmptyDuckDb()) {
      List<Path> files = partialResults.listFiles(query, WeekRange.WEEK_COUNT);
      return QueryMerge.readMerge(query).mergeResults(duckDb, DuckDb.formatScan(files));
    }
  }

  /** Returns the path at which a result of {@code query} is cached. */
  Path getCacheFile(Query query, String extension) {
    String digest = FileCache.computeDigest(query.sql());
    return directory.resolve("answers").resolve(query.name() + "-" + digest + extension);
  }

  /** Opens DuckDB with the files of each table as a view. */
  Connection openDuckDb() throws SQLException {
    Connection duckDb = openEmptyDuckDb();
    for (Table table : workload.getTables()) {
      String files = Jdbc.quoteLiteral(directory.resolve(table.name()).resolve("*.parquet"));
      Jdbc.execute(
          duckDb, "CREATE VIEW %s AS FROM read_parquet(%s)".formatted(table.name(), files));
    }
    return duckDb;
  }

  /**
   * Opens DuckDB with each table in memory. Only a checkpoint compresses the rows, to a fifth, so
   * one follows each group of files.
   */
  Connection loadDuckDb() throws SQLException {
    Connection duckDb = openEmptyDuckDb();
    int groupFileCount = Runtime.getRuntime().availableProcessors();
    for (Table table : workload.getTables()) {
      String statement = "CREATE TABLE " + table.name() + " AS";
      for (List<Path> files :
          getFiles(table).stream().gather(Gatherers.windowFixed(groupFileCount)).toList()) {
        Jdbc.execute(duckDb, statement + " " + DuckDb.formatScan(files));
        Jdbc.execute(duckDb, "CHECKPOINT");
        statement = "INSERT INTO " + table.name();
      }
    }
    return duckDb;
  }

  private Connection openEmptyDuckDb() throws SQLException {
    return DuckDb.open(directory.resolve("spill-" + ProcessHandle.current().pid()));
  }

  private static void generate(Workload workload, Path directory) throws IOException {
    ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
    try {
      List<CompletableFuture<Void>> slices = new ArrayList<>();
      for (Table table : workload.getTables()) {
        Path tableDirectory = Files.createDirectories(directory.resolve(table.name()));
        int sliceCount = workload.getSliceCount(table);
        for (int i = 0; i < sliceCount; i++) {
          int index = i;
          slices.add(
              CompletableFuture.runAsync(
                  () -> writeSlice(workload, table, index, tableDirectory), executor));
        }
      }
      Futures.awaitAll(slices);
    } finally {
      executor.shutdownNow();
    }
  }

  private static void writeSlice(Workload workload, Table table, int index, Path directory) {
    try (Connection duckDb = DuckDb.open(directory.resolve("spill-" + index))) {
      Jdbc.execute(duckDb, "SET threads = 1");
      // generate.sql is written for DuckDB's own division.
      Jdbc.execute(duckDb, "RESET integer_division");
      workload.writeSlice(
          table, index, duckDb, directory.resolve("part-%05d.parquet".formatted(index)));
    } catch (IOException | SQLException error) {
      throw new CompletionException(
          "cannot generate slice "
              + index
              + " of table "
              + table.name()
              + ": "
              + error.getMessage(),
          error);
    }
  }
}

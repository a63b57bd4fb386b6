package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A workload's rows and its cached reference answers. Its files, {@code TABLE/*.parquet}, are
 * generated when they are first needed: Siltmark's loads and its 12 queries need none.
 */
public final class Dataset {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  private final Workload workload;
  private final Path directory;
  private final @Nullable OracleReference oracle;

  private Dataset(Workload workload, Path cacheDirectory) {
    this.workload = workload;
    directory = cacheDirectory.toAbsolutePath().resolve(workload.getDatasetName());
    oracle =
        workload instanceof SiltmarkWorkload siltmark
            ? new OracleReference(siltmark, cacheDirectory)
            : null;
  }

  /** Returns the workload's dataset, which keeps what it computes in {@code cacheDirectory}. */
  public static Dataset prepare(Workload workload, Path cacheDirectory) {
    return new Dataset(workload, cacheDirectory);
  }

  public static String formatScaleFactor(double scaleFactor) {
    return BigDecimal.valueOf(scaleFactor).stripTrailingZeros().toPlainString();
  }

  public Workload workload() {
    return workload;
  }

  public String getName() {
    return workload.getDatasetName();
  }

  /** Generates the files unless they are cached, and returns their directory. */
  public Path prepareFiles() {
    try {
      FileCache.createOnce(directory, partial -> generate(workload, partial));
      return directory;
    } catch (IOException | SQLException error) {
      throw new TrivetException(
          SqlState.IO_ERROR, "cannot generate " + directory + ": " + error, error);
    }
  }

  public List<Path> getFiles(Table table) {
    return WorkloadDirectory.listFiles(prepareFiles().resolve(table.name()), ".parquet");
  }

  /** Returns the oracle's answer if it has one, and otherwise DuckDB's. */
  public Answer getReferenceAnswer(Query query) throws IOException, SQLException {
    Optional<OracleReference> reference = findOracle(query);
    return reference.isPresent() ? reference.get().getAnswer(query) : getDuckDbAnswer(query);
  }

  /** Returns nothing for a workload other than Siltmark. */
  public Optional<OracleReference> findOracle() {
    return Optional.ofNullable(oracle);
  }

  /** Returns the oracle if it answers {@code query}. */
  public Optional<OracleReference> findOracle(Query query) {
    return findOracle().filter(reference -> reference.coversQuery(query));
  }

  boolean hasChecksumAnswer(Query query) {
    return oracle != null && oracle.hasChecksumAnswer(query);
  }

  Answer getDuckDbAnswer(Query query) throws IOException, SQLException {
    String digest = FileCache.computeDigest(query.sql());
    Path file = prepareFiles().resolve("answers", query.name() + "-" + digest + ".json");
    FileCache.createOnce(
        file,
        partial -> {
          try (Connection duckDb = openDuckDb()) {
            JsonMapper.shared().writeValue(partial, Answer.fetch(duckDb, query.sql()));
          }
        });
    return JsonMapper.shared().readValue(file, Answer.class);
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
    for (Table table : workload.getTables()) {
      String statement = "CREATE TABLE " + table.name() + " AS";
      for (List<Path> files :
          getFiles(table).stream().gather(Gatherers.windowFixed(THREAD_COUNT)).toList()) {
        Jdbc.execute(duckDb, statement + " " + DuckDb.formatScan(files));
        Jdbc.execute(duckDb, "CHECKPOINT");
        statement = "INSERT INTO " + table.name();
      }
    }
    return duckDb;
  }

  private Connection openEmptyDuckDb() throws SQLException {
    return DuckDb.open(prepareFiles().resolve("spill-" + ProcessHandle.current().pid()));
  }

  private static void generate(Workload workload, Path directory) throws IOException {
    long freeBytes = Files.getFileStore(Files.createDirectories(directory)).getUsableSpace();
    if (workload.estimateFileBytes() > freeBytes) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "the Parquet files of %s need about %d GB, but %s has %d GB free; only Siltmark's 12 queries and their variants are verified without files"
              .formatted(
                  workload.getDatasetName(),
                  workload.estimateFileBytes() / 1_000_000_000,
                  directory.getParent(),
                  freeBytes / 1_000_000_000));
    }
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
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
    try (Connection duckDb = DuckDb.open(directory.resolve("spill-" + index), THREAD_COUNT)) {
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

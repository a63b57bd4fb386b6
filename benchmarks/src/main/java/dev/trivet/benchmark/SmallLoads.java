package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/**
 * Cuts the last file of {@code baskets} and of {@code sales} into small loads. A cluster that gets
 * the other files and then all small loads has the dataset's rows, and so its reference answers.
 */
record SmallLoads(Dataset dataset, int loadCount) {
  private static final List<String> TABLE_NAMES = List.of("baskets", "sales");

  void generateFiles() throws IOException, SQLException {
    FileCache.createOnce(
        getDirectory(),
        partial -> {
          try (Connection duckDb = DuckDb.open(Files.createDirectory(partial).resolve("spill"))) {
            for (Table table : getTables()) {
              splitLastFile(duckDb, table, partial.resolve(table.name()));
            }
          }
        });
  }

  /** Replaces both tables by all their files, or by all but the last. */
  void reloadTables(String url, boolean omitsLastFile) throws SQLException {
    try (Connection connection = Jdbc.disableResultCache(SqlUrl.parse(url).connect())) {
      Jdbc.execute(connection, "TRUNCATE " + String.join(", ", TABLE_NAMES));
    }
    for (Table table : getTables()) {
      List<Path> files = dataset.getFiles(table);
      List<Path> loadedFiles = omitsLastFile ? files.subList(0, files.size() - 1) : files;
      if (!loadedFiles.isEmpty()) {
        FileLoader.load(LoadRequest.of(url, table.name(), loadedFiles));
      }
    }
  }

  /** Commits one load, with a label that no earlier run has used. */
  void runLoad(String url, int loadIndex) {
    String tableName = TABLE_NAMES.get(loadIndex % TABLE_NAMES.size());
    Path part = getDirectory().resolve(tableName).resolve("part=" + loadIndex / TABLE_NAMES.size());
    String label = UUID.randomUUID().toString();
    FileLoader.load(
        new LoadRequest(url, tableName, List.of(part), label, false, FileOptions.DEFAULT, 1));
  }

  private void splitLastFile(Connection duckDb, Table table, Path outputDirectory)
      throws SQLException {
    int partCount = Math.ceilDiv(loadCount - TABLE_NAMES.indexOf(table.name()), TABLE_NAMES.size());
    Jdbc.execute(
        duckDb,
        """
        COPY (SELECT * EXCLUDE file_row_number, ntile(%d) OVER (ORDER BY file_row_number) - 1 AS part
              FROM read_parquet(%s, file_row_number = true))
        TO %s (FORMAT parquet, COMPRESSION zstd, PARTITION_BY part)
        """
            .formatted(
                partCount,
                Jdbc.quoteLiteral(dataset.getFiles(table).getLast()),
                Jdbc.quoteLiteral(outputDirectory)));
  }

  private List<Table> getTables() {
    return dataset.workload().getTables().stream()
        .filter(table -> TABLE_NAMES.contains(table.name()))
        .toList();
  }

  private Path getDirectory() {
    return dataset.prepareFiles().resolve("small-loads-" + loadCount);
  }
}

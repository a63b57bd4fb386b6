package dev.trivet.benchmark;

import dev.trivet.cluster.WorkloadDirectory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workload that a directory defines in {@code schema.sql} and {@code generate.sql}. */
public final class DirectoryWorkload implements Workload {
  /** With this line, the script finds a slice of each of Siltmark's tables as a view. */
  private static final String SILTMARK_DIRECTIVE = "-- requires siltmark";

  private final String name;
  private final double scaleFactor;
  private final long seed;
  private final List<Query> queries;
  private final String generator;
  private final SchemaFile schema;
  private final @Nullable SiltmarkWorkload siltmark;

  private DirectoryWorkload(
      String name, Path directory, double scaleFactor, long seed, List<Query> queries) {
    this.name = name;
    this.scaleFactor = scaleFactor;
    this.seed = seed;
    this.queries = queries;
    generator = WorkloadFiles.readSql(directory.resolve("generate.sql"));
    schema = new SchemaFile(directory);
    siltmark =
        generator.lines().anyMatch(SILTMARK_DIRECTIVE::equals)
            ? new SiltmarkWorkload(scaleFactor, seed)
            : null;
  }

  /** Reads the tables of {@code directory} and the queries of {@code queryDirectory}. */
  public static DirectoryWorkload readDirectory(
      Path directory, double scaleFactor, long seed, Path queryDirectory) {
    String name = directory.toAbsolutePath().normalize().getFileName().toString();
    return new DirectoryWorkload(name, directory, scaleFactor, seed, readQueries(queryDirectory));
  }

  public static List<Query> readQueries(Path queryDirectory) {
    return WorkloadDirectory.listFiles(queryDirectory, ".sql").stream()
        .map(file -> new Query(WorkloadDirectory.getBaseName(file), WorkloadFiles.readSql(file)))
        .toList();
  }

  @Override
  public String getDatasetName() {
    String input = siltmark == null ? "" : siltmark.getDatasetName();
    String version = FileCache.computeDigest(generator + DuckDb.getVersion() + input);
    return name + "-sf" + Dataset.formatScaleFactor(scaleFactor) + "-seed" + seed + "-" + version;
  }

  @Override
  public List<Table> getTables() {
    return schema.getTables();
  }

  @Override
  public List<Query> getQueries() {
    return queries;
  }

  @Override
  public int getSliceCount(Table table) {
    return schema.getSliceCount(table, scaleFactor);
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    int sliceCount = getSliceCount(table);
    if (siltmark != null) {
      for (Table input : siltmark.getTables()) {
        siltmark.defineView(duckDb, input, sliceIndex, sliceCount);
      }
    }
    Jdbc.execute(duckDb, "SET VARIABLE scale_factor = " + Dataset.formatScaleFactor(scaleFactor));
    Jdbc.execute(duckDb, "SET VARIABLE seed = " + seed);
    Jdbc.execute(duckDb, "SET VARIABLE part_index = " + sliceIndex);
    Jdbc.execute(duckDb, "SET VARIABLE part_count = " + sliceCount);
    Jdbc.execute(duckDb, generator);
    DuckDb.writeParquet(duckDb, table.name(), file);
  }
}

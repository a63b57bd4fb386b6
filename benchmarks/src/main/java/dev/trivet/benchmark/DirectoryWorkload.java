package dev.trivet.benchmark;

import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A workload that a directory defines in {@code schema.sql} and {@code generate.sql}. */
public sealed class DirectoryWorkload implements Workload permits SiltmarkWorkload {
  private static final Pattern CREATE_TABLE =
      Pattern.compile(
          "(?:^-- slices per scale factor: (\\d+(?:\\.\\d+)?)\\R)?"
              + "^CREATE TABLE (\\w+) \\(([^;]*?)\\)\\s+DISTRIBUTED ([^;]+);",
          Pattern.MULTILINE);

  private final String name;
  private final double scaleFactor;
  private final long seed;
  private final List<Query> queries;
  private final String generator;
  private final Map<Table, Double> slicesPerScaleFactor = new LinkedHashMap<>();

  DirectoryWorkload(
      String name, Path directory, double scaleFactor, long seed, List<Query> queries) {
    this.name = name;
    this.scaleFactor = scaleFactor;
    this.seed = seed;
    this.queries = queries;
    generator = WorkloadFiles.readSql(directory.resolve("generate.sql"));
    Path schema = directory.resolve("schema.sql");
    Matcher match = CREATE_TABLE.matcher(WorkloadFiles.readSql(schema));
    while (match.find()) {
      slicesPerScaleFactor.put(
          new Table(match.group(2), match.group(3), match.group(4)),
          match.group(1) == null ? 0 : Double.parseDouble(match.group(1)));
    }
    if (slicesPerScaleFactor.isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          schema + " has no statement of the form CREATE TABLE name (...) DISTRIBUTED ...;");
    }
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
    String version = FileCache.computeDigest(generator + DuckDb.getVersion());
    return name + "-sf" + Dataset.formatScaleFactor(scaleFactor) + "-seed" + seed + "-" + version;
  }

  @Override
  public List<Table> getTables() {
    return List.copyOf(slicesPerScaleFactor.keySet());
  }

  @Override
  public List<Query> getQueries() {
    return queries;
  }

  /** A small dataset gets up to 8 smaller slices, so that its generation still uses many cores. */
  @Override
  public int getSliceCount(Table table) {
    double sliceCount = slicesPerScaleFactor.getOrDefault(table, 0.0) * scaleFactor;
    return (int) Math.ceil(Math.max(sliceCount, Math.clamp(10 * sliceCount, 1, 8)));
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    defineViews(duckDb, sliceIndex, getSliceCount(table));
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  /** Defines a view for one slice of each table. */
  void defineViews(Connection duckDb, int sliceIndex, int sliceCount) throws SQLException {
    Jdbc.execute(duckDb, "SET VARIABLE scale_factor = " + Dataset.formatScaleFactor(scaleFactor));
    Jdbc.execute(duckDb, "SET VARIABLE seed = " + seed);
    Jdbc.execute(duckDb, "SET VARIABLE part_index = " + sliceIndex);
    Jdbc.execute(duckDb, "SET VARIABLE part_count = " + sliceCount);
    Jdbc.execute(duckDb, generator);
  }
}

package dev.trivet.benchmark;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The grocery chain's warehouse and queries, as the files in {@code workload} define them. */
public final class SiltmarkWorkload implements Workload {
  public static final long DEFAULT_SEED = 1;

  private static final Pattern CREATE_TABLE =
      Pattern.compile(
          "^CREATE TABLE (\\w+) \\((.*?)\\) DISTRIBUTED ([^;]+);",
          Pattern.DOTALL | Pattern.MULTILINE);
  private static final Set<String> LARGE_TABLES =
      Set.of("sales", "returns", "baskets", "lots", "store_prices", "inventory");

  private final double scaleFactor;
  private final long seed;
  private final List<Query> queries;
  private final String generator =
      WorkloadFiles.readText(WorkloadFiles.findDirectory().resolve("generate.sql"));

  public SiltmarkWorkload(double scaleFactor, long seed) {
    this(scaleFactor, seed, WorkloadFiles.findDirectory().resolve("queries"));
  }

  public SiltmarkWorkload(double scaleFactor, long seed, Path queryDirectory) {
    this(
        scaleFactor,
        seed,
        WorkloadFiles.listFiles(queryDirectory, ".sql").stream()
            .map(file -> new Query(WorkloadFiles.getBaseName(file), WorkloadFiles.readText(file)))
            .toList());
  }

  public SiltmarkWorkload(double scaleFactor, long seed, List<Query> queries) {
    this.scaleFactor = scaleFactor;
    this.seed = seed;
    this.queries = queries;
  }

  @Override
  public String getDatasetName() {
    String version = FileCache.computeDigest(generator + DuckDb.getVersion());
    return "siltmark-sf" + Dataset.formatScaleFactor(scaleFactor) + "-seed" + seed + "-" + version;
  }

  @Override
  public List<Table> getTables() {
    return CREATE_TABLE
        .matcher(WorkloadFiles.readText(WorkloadFiles.findDirectory().resolve("schema.sql")))
        .results()
        .map(match -> new Table(match.group(1), match.group(2), match.group(3)))
        .toList();
  }

  @Override
  public List<Query> getQueries() {
    return queries;
  }

  @Override
  public int getSliceCount(Table table) {
    if (table.name().equals("sales")) {
      return (int) Math.ceil(Math.max(2 * scaleFactor, Math.min(8, 20 * scaleFactor)));
    }
    return LARGE_TABLES.contains(table.name()) ? (int) Math.ceil(scaleFactor / 2) : 1;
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

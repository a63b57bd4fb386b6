package dev.trivet.benchmark;

import dev.trivet.benchmark.generator.DuckDbView;
import dev.trivet.benchmark.generator.TableGenerator;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.cluster.WorkloadDirectory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The grocery chain's warehouse: {@link Siltmark}'s rows, and the files in {@code workload}. */
public final class SiltmarkWorkload implements Workload {
  public static final String NAME = "siltmark";
  public static final long DEFAULT_SEED = 1;

  private static final long FILE_BYTES_PER_SCALE_FACTOR = 180_000_000;

  private final double scaleFactor;
  private final long seed;
  private final List<Query> queries;
  private final Siltmark siltmark;
  private final SchemaFile schema = new SchemaFile(WorkloadDirectory.findDirectory());

  public SiltmarkWorkload(double scaleFactor, long seed) {
    this(scaleFactor, seed, WorkloadDirectory.findDirectory().resolve("queries"));
  }

  public SiltmarkWorkload(double scaleFactor, long seed, Path queryDirectory) {
    this(scaleFactor, seed, DirectoryWorkload.readQueries(queryDirectory));
  }

  public SiltmarkWorkload(double scaleFactor, long seed, List<Query> queries) {
    this.scaleFactor = scaleFactor;
    this.seed = seed;
    this.queries = queries;
    siltmark = new Siltmark(scaleFactor, seed);
  }

  public Siltmark getSiltmark() {
    return siltmark;
  }

  public TableGenerator createGenerator(String tableName) {
    return new TableGenerator(
        siltmark,
        getTables().stream()
            .filter(table -> table.name().equals(tableName))
            .findFirst()
            .orElseThrow());
  }

  @Override
  public String getDatasetName() {
    return "%s-sf%s-seed%d-v%d"
        .formatted(NAME, Dataset.formatScaleFactor(scaleFactor), seed, Siltmark.VERSION);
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
  public long estimateFileBytes() {
    return (long) (scaleFactor * FILE_BYTES_PER_SCALE_FACTOR);
  }

  @Override
  public int getSliceCount(Table table) {
    return schema.getSliceCount(table, scaleFactor);
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    defineView(duckDb, table, sliceIndex, getSliceCount(table));
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  void defineView(Connection duckDb, Table table, int sliceIndex, int sliceCount)
      throws SQLException {
    TableGenerator generator = new TableGenerator(siltmark, table);
    DuckDbView.defineView(duckDb, generator, generator.getIds().getSlice(sliceIndex, sliceCount));
  }
}

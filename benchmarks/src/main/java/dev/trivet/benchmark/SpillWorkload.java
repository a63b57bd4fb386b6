package dev.trivet.benchmark;

import dev.trivet.cluster.Profile;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Joins that cannot fit in memory. Query {@code xN} joins two inputs that are each N times the
 * cluster's memory, and {@code hot_key} builds on one key that is 5 times a worker's memory. Keys
 * and payloads are 64-bit hashes, so no encoding makes a row smaller.
 */
public record SpillWorkload(Profile profile) implements Workload {
  private static final int[] MULTIPLES = {1, 2, 5, 10};
  private static final int HOT_KEY_MULTIPLE = 5;
  private static final String HOT_TABLE = "hot_key";

  @Override
  public String getDatasetName() {
    return "spill-" + getClusterBytes() + "-" + getWorkerBytes();
  }

  @Override
  public List<Table> getTables() {
    return Stream.concat(
            IntStream.of(MULTIPLES).mapToObj(multiple -> "x" + multiple), Stream.of(HOT_TABLE))
        .map(
            name ->
                new Table(
                    name,
                    "id BIGINT NOT NULL, other_id BIGINT NOT NULL, payload BIGINT NOT NULL",
                    "RANDOMLY"))
        .toList();
  }

  @Override
  public List<Query> getQueries() {
    return getTables().stream()
        .map(Table::name)
        .map(name -> new Query(name, formatJoin(name.equals(HOT_TABLE) ? "x10" : name, name)))
        .toList();
  }

  @Override
  public int getSliceCount(Table table) {
    return 1;
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    boolean isHot = table.name().equals(HOT_TABLE);
    long rowCount =
        isHot
            ? HOT_KEY_MULTIPLE * getWorkerBytes() / Long.BYTES
            : Integer.parseInt(table.name().substring(1)) * getClusterBytes() / (2 * Long.BYTES);
    Jdbc.execute(
        duckDb,
        "CREATE MACRO scramble(n) AS (hash(n::BIGINT)::HUGEINT - 9223372036854775808)::BIGINT");
    Jdbc.execute(
        duckDb,
        "CREATE VIEW %s AS SELECT scramble(range) AS id, scramble(%s) AS other_id, scramble(-range) AS payload FROM range(%d)"
            .formatted(table.name(), isHot ? "7" : (rowCount - 1) + " - range", rowCount));
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  private static String formatJoin(String left, String right) {
    return "SELECT count(*), count(*) FILTER (WHERE a.payload < b.payload)"
        + " FROM %s a JOIN %s b ON a.id = b.other_id".formatted(left, right);
  }

  private long getClusterBytes() {
    return profile.getWorkers().stream().mapToLong(Profile.WorkerGroup::memoryBytes).sum();
  }

  private long getWorkerBytes() {
    return profile.getWorkers().getFirst().memoryBytes();
  }
}

package dev.trivet.benchmark.parts;

import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.DatasetLoader;
import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.OracleReference;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.generator.IdRange;
import dev.trivet.benchmark.generator.TableGenerator;
import dev.trivet.benchmark.oracle.Oracle;
import dev.trivet.benchmark.oracle.OraclePart;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The parts of a dataset. The first machine records their size, so that all agree on them. */
public final class PartPlan {
  /**
   * With one machine for each worker, a quarter of the rows is then staged at a time, and the last
   * parts take a quarter of the time.
   */
  private static final int PARTS_PER_WORKER = 4;

  /** A part then gives each of a worker's 8 buckets a full row group. */
  private static final long MIN_ROWS_PER_WORKER = 8 * 200_000;

  private final String url;
  private final SiltmarkWorkload workload;
  private final OracleReference oracle;
  private final long partRowCount;

  private PartPlan(String url, SiltmarkWorkload workload, Dataset dataset, long partRowCount) {
    this.url = url;
    this.workload = workload;
    this.partRowCount = partRowCount;
    oracle = dataset.findOracle().orElseThrow();
  }

  /**
   * Returns the cluster's plan, and first creates it and all tables if there is none.
   *
   * @param partRowCount the most rows of a part in a new plan; 0 derives it from the worker count
   */
  public static PartPlan createPlanOnce(
      String url, SiltmarkWorkload workload, Layout layout, long partRowCount) throws SQLException {
    Dataset dataset = Dataset.prepare(workload, FileCache.DEFAULT_DIRECTORY);
    long rowCount = partRowCount > 0 ? partRowCount : choosePartRowCount(url, workload);
    boolean _ =
        new DatasetLoader(url, dataset, layout)
            .createSchemaOnce(
                List.of(
                    PartQueue.CREATE_TABLE,
                    ResultTable.CREATE_TABLE,
                    "CREATE TABLE benchmark_parts (part_row_count BIGINT, oracle_version INTEGER)",
                    "INSERT INTO benchmark_parts VALUES (%d, %d)"
                        .formatted(rowCount, Oracle.VERSION)));
    return findPlan(url, dataset)
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "another benchmark has created the tables of this cluster; load-parts needs an empty one"));
  }

  /** Returns nothing unless {@link #createPlanOnce} has created the tables of {@code dataset}. */
  public static Optional<PartPlan> findPlan(String url, Dataset dataset) throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      if (!(dataset.workload() instanceof SiltmarkWorkload workload)
          || Jdbc.queryStrings(connection, "SELECT to_regclass('benchmark_parts')").getFirst()
              == null) {
        return Optional.empty();
      }
      List<String> rowCounts =
          Jdbc.queryStrings(
              connection,
              "SELECT part_row_count FROM benchmark_parts WHERE oracle_version = "
                  + Oracle.VERSION);
      if (rowCounts.isEmpty()) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the cluster's parts are not from version %d of the oracle; load a new cluster"
                .formatted(Oracle.VERSION));
      }
      return Optional.of(
          new PartPlan(url, workload, dataset, Long.parseLong(rowCounts.getFirst())));
    }
  }

  /** Throws unless every part is finished. Then caches the merged result of the oracle's parts. */
  public void fetchOracleResults() throws IOException, SQLException {
    List<Part> parts = listParts();
    List<Part> pending = new PartQueue(url, parts).fetchState().pendingParts();
    if (!pending.isEmpty()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%d of %d parts are not loaded, such as %s; run \"trivet benchmark load-parts\" to its end"
              .formatted(pending.size(), parts.size(), pending.getFirst().name()));
    }
    oracle.storeResult(() -> new ResultTable(url).mergeResults(oracle.listParts().size()));
  }

  String getUrl() {
    return url;
  }

  /**
   * Returns the loads from the largest to the smallest, and then the oracle's parts. Those are
   * short and need no worker, so they fill the time in which the last loads end.
   */
  List<Part> listParts() {
    List<Part> parts = new ArrayList<>();
    for (Table table : workload.getTables()) {
      TableGenerator generator = workload.createGenerator(table.name());
      List<IdRange> ranges = generator.splitIds(generator.getIds(), partRowCount);
      for (int index = 0; index < ranges.size(); index++) {
        IdRange ids = ranges.get(index);
        parts.add(
            new Part(
                table.name() + "-" + index,
                generator.estimateRowCount(ranges.getFirst()),
                (label, threadCount) ->
                    !generator.loadRows(url, ids, label, threadCount).alreadyCommitted()));
      }
    }
    parts.sort(Comparator.comparingLong(part -> -part.rowCount()));
    List<OraclePart> oracleParts = oracle.listParts();
    for (int index = 0; index < oracleParts.size(); index++) {
      parts.add(createOraclePart(index, oracleParts.get(index)));
    }
    return parts;
  }

  private Part createOraclePart(int index, OraclePart part) {
    return new Part(
        "oracle-" + index,
        part.rowCount(),
        (label, threadCount) ->
            new ResultTable(url)
                .storeResult(
                    index, OracleReference.computeResult(List.of(part), threadCount), label));
  }

  private static long choosePartRowCount(String url, SiltmarkWorkload workload)
      throws SQLException {
    long workerCount;
    try (Connection connection = SqlUrl.parse(url).connect()) {
      String sql = "SELECT node_id FROM system.nodes WHERE role = 'worker'";
      workerCount = Math.max(1, Jdbc.queryStrings(connection, sql).size());
    }
    long rowCount =
        workload.getTables().stream()
            .map(table -> workload.createGenerator(table.name()))
            .mapToLong(generator -> generator.estimateRowCount(generator.getIds()))
            .sum();
    return Math.max(MIN_ROWS_PER_WORKER * workerCount, rowCount / (PARTS_PER_WORKER * workerCount));
  }
}

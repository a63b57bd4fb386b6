package dev.trivet.benchmark.parts;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.DatasetLoader;
import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.OracleReference;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.generator.PartSize;
import dev.trivet.benchmark.generator.TablePart;
import dev.trivet.benchmark.oracle.Oracle;
import dev.trivet.benchmark.oracle.OraclePart;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The parts of a dataset. The first machine records their size, so that all agree on them. */
public final class PartPlan {
  /** Machines with other versions would divide the work differently. */
  private static final String VERSION = "oracle " + Oracle.VERSION + ", hash " + KeyHasher.VERSION;

  private final String url;
  private final SiltmarkWorkload workload;
  private final OracleReference oracle;
  private final PartSize partSize;

  private PartPlan(String url, SiltmarkWorkload workload, Dataset dataset, PartSize partSize) {
    this.url = url;
    this.workload = workload;
    this.partSize = partSize;
    oracle = dataset.findOracle().orElseThrow();
  }

  /**
   * Returns the cluster's plan, and first creates it and all tables if there is none.
   *
   * @param partRowCount the most rows of a part in a new plan; null derives it from the worker
   *     count
   */
  public static PartPlan createPlanOnce(
      String url, SiltmarkWorkload workload, Layout layout, @Nullable Long partRowCount)
      throws SQLException {
    Dataset dataset = Dataset.prepare(workload, FileCache.DEFAULT_DIRECTORY);
    PartSize size = PartSize.chooseSize(workload, layout, countWorkers(url));
    boolean _ =
        new DatasetLoader(url, dataset, layout)
            .createSchemaOnce(
                List.of(
                    PartQueue.CREATE_TABLE,
                    ResultTable.CREATE_TABLE,
                    "CREATE TABLE benchmark_parts (max_row_count BIGINT, bucket_count INTEGER, version TEXT)",
                    "INSERT INTO benchmark_parts VALUES (%d, %d, '%s')"
                        .formatted(
                            Objects.requireNonNullElse(partRowCount, size.maxRowCount()),
                            size.bucketCount(),
                            VERSION)));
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
      List<@Nullable String> row =
          Answer.fetch(connection, "TABLE benchmark_parts").rows().getFirst();
      if (!VERSION.equals(row.getLast())) {
        throw new TrivetException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the cluster's parts have version \"%s\", not \"%s\"; use the build that loaded it"
                .formatted(row.getLast(), VERSION));
      }
      PartSize size =
          new PartSize(
              Long.parseLong(String.valueOf(row.get(0))),
              Integer.parseInt(String.valueOf(row.get(1))));
      return Optional.of(new PartPlan(url, workload, dataset, size));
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
   * Returns the oracle's own scans, which are the longest parts, and then the loads from the
   * largest to the smallest. The parts of its common scan need no worker, so they fill the time in
   * which the last loads end.
   */
  List<Part> listParts() {
    List<Part> parts = new ArrayList<>();
    for (Table table : workload.getTables()) {
      List<TablePart> tableParts = partSize.splitTable(workload.createGenerator(table.name()));
      // One size for all keeps a table's parts in order, so that they reach all buckets evenly.
      long rowCount = tableParts.getFirst().estimateRowCount();
      for (int index = 0; index < tableParts.size(); index++) {
        TablePart part = tableParts.get(index);
        parts.add(
            new Part(
                table.name() + "-" + index,
                rowCount,
                (label, threadCount) ->
                    !part.generator()
                        .loadRows(url, part.ids(), label, threadCount)
                        .alreadyCommitted()));
      }
    }
    parts.sort(Comparator.comparingLong(part -> -part.rowCount()));
    List<OraclePart> oracleParts = oracle.listParts();
    for (int index = 0; index < oracleParts.size(); index++) {
      OraclePart part = oracleParts.get(index);
      boolean isCommon = part.scanName().equals(OraclePart.COMMON_SCAN);
      parts.add(isCommon ? parts.size() : 0, createOraclePart(index, part));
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

  private static int countWorkers(String url) throws SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      String sql = "SELECT node_id FROM system.nodes WHERE role = 'worker'";
      return Math.max(1, Jdbc.queryStrings(connection, sql).size());
    }
  }
}

package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * DuckDB's answers for the snapshots that hold the first loads of {@link NewSales}.
 *
 * <p>New sales fall in the last weeks only, and no join of these queries crosses a week. So a query
 * that has a file in {@code workload/merges} runs once on the early weeks, and for each snapshot on
 * the recent ones; that file merges both results. Any other query runs on all rows each time. For a
 * sharded dataset, the early weeks are its {@link PartialResults}, and the recent ones are
 * generated again.
 */
public final class SnapshotReference implements AutoCloseable {
  /** The recent weeks cover a multiple of this many loads, so that most runs split alike. */
  private static final int LOAD_COUNT_STEP = 128;

  /** For each table that is split, a row's week. */
  private static final Map<String, String> WEEK_EXPRESSIONS =
      Map.of(
          "sales", "(sale_date - DATE '2024-01-01') // 7",
          "baskets", "(basket_date - DATE '2024-01-01') // 7",
          "store_prices", "week_id",
          "inventory", "week_id");

  private final NewSales newSales;
  private final Dataset dataset;

  /** The generated files, which include the recent weeks. */
  private final Dataset baseFiles;

  private final Connection duckDb;
  private final int firstRecentWeek;
  private boolean hasRecentTables;

  /** Opens a reference for snapshots of up to {@code maxLoadCount} loads. */
  public SnapshotReference(NewSales newSales, int maxLoadCount) throws IOException, SQLException {
    this.newSales = newSales;
    dataset = newSales.dataset();
    PartialResults partialResults = dataset.partialResults();
    if (partialResults == null) {
      firstRecentWeek =
          findFirstWeek(newSales, (maxLoadCount / LOAD_COUNT_STEP + 1) * LOAD_COUNT_STEP);
      baseFiles = dataset;
    } else {
      firstRecentWeek = partialResults.findRangeStart(findFirstWeek(newSales, maxLoadCount + 1));
      baseFiles =
          Dataset.prepare(
              new WeekRange(newSales.workload(), firstRecentWeek, WeekRange.WEEK_COUNT),
              dataset.directory());
    }
    duckDb = baseFiles.openDuckDb();
    QueryMerge.setVariables(duckDb);
  }

  /** Returns the earliest week of the first {@code loadCount} loads. */
  private static int findFirstWeek(NewSales newSales, int loadCount) throws SQLException {
    try (Connection generator = DuckDb.open(newSales.dataset().directory().resolve("spill"))) {
      newSales.workload().defineViews(generator, 0, 1);
      String sql =
          "SELECT basket_count() * %d // %d * %d // basket_count()"
              .formatted(
                  Math.max(0, newSales.schedule().sliceCount() - loadCount),
                  newSales.schedule().sliceCount(),
                  WeekRange.WEEK_COUNT);
      return Integer.parseInt(Jdbc.queryStrings(generator, sql).getFirst());
    }
  }

  /** Returns the query's error, or how its answer differs from that of every allowed snapshot. */
  public Optional<String> findFailure(Outcome outcome) throws IOException, SQLException {
    Answer answer = outcome.answer();
    Optional<String> failure = Optional.of(outcome.error());
    for (int count = outcome.minLoadCount();
        answer != null && failure.isPresent() && count <= outcome.maxLoadCount();
        count++) {
      Query query = outcome.query();
      failure = new AnswerVerifier(query.sql(), getAnswer(query, count)).findDifference(answer);
      if (failure.isPresent() && count < outcome.maxLoadCount() && isUnsplit(query)) {
        // The next load's baskets commit before its sales, which an anti or outer join can see.
        Answer expected = computeUnsplitAnswer(query, count + 1, count);
        failure = new AnswerVerifier(query.sql(), expected).findDifference(answer);
      }
    }
    return failure;
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }

  Answer getAnswer(Query query, int loadCount) throws IOException, SQLException {
    if (isUnsplit(query)) {
      return computeUnsplitAnswer(query, loadCount, loadCount);
    }
    QueryMerge merge = QueryMerge.readMerge(query);
    Path file =
        dataset.getCacheFile(
            new Query(query.name(), loadCount + merge.mergeSql() + query.sql()), ".json");
    FileCache.createOnce(
        file,
        partial -> JsonMapper.shared().writeValue(partial, mergeAnswer(query, merge, loadCount)));
    return JsonMapper.shared().readValue(file, Answer.class);
  }

  Answer computeUnsplitAnswer(Query query, int basketLoadCount, int salesLoadCount)
      throws IOException, SQLException {
    String views =
        defineUnsplitView("baskets", basketLoadCount) + defineUnsplitView("sales", salesLoadCount);
    return dataset.getReferenceAnswer(new Query(query.name(), views + query.sql()));
  }

  private boolean isUnsplit(Query query) {
    return dataset.partialResults() == null && !QueryMerge.isDefined(query);
  }

  private String defineUnsplitView(String table, int loadCount) {
    return defineView(table, readBaseFiles(table) + readNewFiles(table, loadCount));
  }

  private Answer mergeAnswer(Query query, QueryMerge merge, int loadCount)
      throws IOException, SQLException {
    List<Path> earlyFiles = getEarlyResults(query, merge);
    selectRecentWeeks(loadCount);
    return merge.mergeResults(duckDb, "(" + merge.partialSql() + ")" + formatUnion(earlyFiles));
  }

  private List<Path> getEarlyResults(Query query, QueryMerge merge)
      throws IOException, SQLException {
    PartialResults partialResults = dataset.partialResults();
    if (partialResults != null) {
      return partialResults.listFiles(query, firstRecentWeek);
    }
    Path file =
        dataset.getCacheFile(
            new Query(query.name(), firstRecentWeek + merge.partialSql()), ".parquet");
    FileCache.createOnce(
        file,
        partial -> {
          for (String table : WEEK_EXPRESSIONS.keySet()) {
            Jdbc.execute(duckDb, defineView(table, readWeeks(table, "<")));
          }
          merge.writePartialResult(duckDb, partial);
        });
    return List.of(file);
  }

  private void selectRecentWeeks(int loadCount) throws SQLException {
    for (String table : WEEK_EXPRESSIONS.keySet()) {
      if (!hasRecentTables) {
        Jdbc.execute(
            duckDb, "CREATE TABLE recent_%s AS %s".formatted(table, readWeeks(table, ">=")));
      }
      String newRows = NewSales.TABLES.contains(table) ? readNewFiles(table, loadCount) : "";
      Jdbc.execute(duckDb, defineView(table, "FROM recent_" + table + newRows));
    }
    hasRecentTables = true;
  }

  private String readWeeks(String table, String operator) {
    return "%s WHERE %s %s %d"
        .formatted(readBaseFiles(table), WEEK_EXPRESSIONS.get(table), operator, firstRecentWeek);
  }

  private String readBaseFiles(String table) {
    return DuckDb.formatScan(List.of(baseFiles.directory().resolve(table).resolve("*.parquet")));
  }

  private String readNewFiles(String table, int loadCount) {
    return formatUnion(
        IntStream.range(0, loadCount).mapToObj(i -> newSales.getFile(table, i)).toList());
  }

  private static String formatUnion(List<Path> files) {
    return files.isEmpty() ? "" : " UNION ALL " + DuckDb.formatScan(files);
  }

  private static String defineView(String name, String sql) {
    return "CREATE OR REPLACE VIEW %s AS %s;".formatted(name, sql);
  }
}

package dev.trivet.benchmark;

import static java.util.stream.Collectors.joining;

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
 * runs once on the early weeks and for each snapshot on the recent ones, as a {@link SplitQuery}.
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

  /** Has the files of the recent weeks, and perhaps others. */
  private final Dataset baseFiles;

  private final Connection duckDb;
  private final int firstRecentWeek;
  private boolean hasRecentTables;

  /** Opens a reference for snapshots of up to {@code maxLoadCount} loads. */
  public SnapshotReference(NewSales newSales, int maxLoadCount) throws IOException, SQLException {
    this.newSales = newSales;
    dataset = newSales.dataset();
    int step = dataset.isWeekly() ? 1 : LOAD_COUNT_STEP;
    firstRecentWeek = newSales.findFirstWeek((maxLoadCount / step + 1) * step);
    baseFiles =
        dataset.isWeekly()
            ? Dataset.prepare(
                new SiltmarkWeeks(newSales.workload(), firstRecentWeek, SiltmarkWeeks.WEEK_COUNT),
                dataset.directory())
            : dataset;
    duckDb = baseFiles.openDuckDb();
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
    }
    return failure;
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }

  Answer getAnswer(Query query, int loadCount) throws IOException, SQLException {
    SplitQuery split = SplitQuery.splitQuery(query);
    Path file =
        dataset.getCacheFile(
            new Query(query.name(), loadCount + split.mergeSql() + query.sql()), ".json");
    FileCache.createOnce(
        file, partial -> JsonMapper.shared().writeValue(partial, mergeAnswer(split, loadCount)));
    return JsonMapper.shared().readValue(file, Answer.class);
  }

  Answer computeUnsplitAnswer(Query query, int loadCount) throws IOException, SQLException {
    String views =
        NewSales.TABLES.stream()
            .map(table -> defineView(table, readBaseFiles(table) + readNewFiles(table, loadCount)))
            .collect(joining());
    return dataset.getReferenceAnswer(new Query(query.name(), views + query.sql()));
  }

  private Answer mergeAnswer(SplitQuery query, int loadCount) throws IOException, SQLException {
    String earlyResults =
        dataset.isWeekly()
            ? new WeeklyResults(dataset, query).selectResults(firstRecentWeek)
            : DuckDb.selectFiles(List.of(getEarlyResult(query.name(), query.partialSql())));
    selectRecentWeeks(loadCount);
    return query.mergeResults(duckDb, "(" + query.partialSql() + ") UNION ALL " + earlyResults);
  }

  private Path getEarlyResult(String queryName, String partialSql)
      throws IOException, SQLException {
    Path file =
        dataset.getCacheFile(new Query(queryName, firstRecentWeek + partialSql), ".parquet");
    FileCache.createOnce(
        file,
        partial -> {
          for (String table : WEEK_EXPRESSIONS.keySet()) {
            Jdbc.execute(duckDb, defineView(table, readWeeks(table, "<")));
          }
          DuckDb.writeParquet(duckDb, "(" + partialSql + ")", partial);
        });
    return file;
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
    return DuckDb.selectFiles(List.of(baseFiles.directory().resolve(table).resolve("*.parquet")));
  }

  private String readNewFiles(String table, int loadCount) {
    List<Path> files =
        IntStream.range(0, loadCount).mapToObj(i -> newSales.getFile(table, i)).toList();
    return loadCount == 0 ? "" : " UNION ALL " + DuckDb.selectFiles(files);
  }

  private static String defineView(String name, String sql) {
    return "CREATE OR REPLACE VIEW %s AS %s;".formatted(name, sql);
  }
}

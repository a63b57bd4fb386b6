package dev.trivet.benchmark;

import static java.util.stream.Collectors.joining;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * DuckDB's answers for the snapshots that hold the first loads of {@link NewSales}.
 *
 * <p>New sales fall in the last weeks only, and no join of these queries crosses a week. So a query
 * that has a file in {@code workload/merges} runs once on the early weeks, and for each snapshot on
 * the recent ones; that file merges both results. Any other query runs on all rows each time.
 */
public final class SnapshotReference implements AutoCloseable {
  /** The recent weeks cover a multiple of this many loads, so that most runs split alike. */
  private static final int LOAD_COUNT_STEP = 128;

  private static final Pattern OMISSION = Pattern.compile("-- The partial query omits: (.*)");

  /** For each table that is split, a row's week. */
  private static final Map<String, String> WEEK_EXPRESSIONS =
      Map.of(
          "sales", "(sale_date - DATE '2024-01-01') // 7",
          "baskets", "(basket_date - DATE '2024-01-01') // 7",
          "store_prices", "week_id",
          "inventory", "week_id");

  private final NewSales newSales;
  private final Dataset dataset;
  private final Connection duckDb;
  private final int firstRecentWeek;
  private boolean hasRecentTables;

  /** Opens a reference for snapshots of up to {@code maxLoadCount} loads. */
  public SnapshotReference(NewSales newSales, int maxLoadCount) throws SQLException {
    this.newSales = newSales;
    dataset = newSales.dataset();
    duckDb = dataset.openDuckDb();
    int coveredLoadCount = (maxLoadCount / LOAD_COUNT_STEP + 1) * LOAD_COUNT_STEP;
    String sql =
        "SELECT min(%s) FROM baskets WHERE basket_id >= (SELECT count(*) * %d // %d FROM baskets)"
            .formatted(
                WEEK_EXPRESSIONS.get("baskets"),
                NewSales.SLICE_COUNT - coveredLoadCount,
                NewSales.SLICE_COUNT);
    firstRecentWeek = Integer.parseInt(Jdbc.queryStrings(duckDb, sql).getFirst());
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
    Path mergeFile =
        WorkloadDirectory.findDirectory().resolve("merges").resolve(query.name() + ".sql");
    if (!Files.exists(mergeFile)) {
      return computeUnsplitAnswer(query, loadCount);
    }
    String merge = WorkloadFiles.readText(mergeFile);
    Path file =
        dataset.getCacheFile(new Query(query.name(), loadCount + merge + query.sql()), ".json");
    FileCache.createOnce(
        file,
        partial -> JsonMapper.shared().writeValue(partial, mergeAnswer(query, merge, loadCount)));
    return JsonMapper.shared().readValue(file, Answer.class);
  }

  Answer computeUnsplitAnswer(Query query, int loadCount) throws IOException, SQLException {
    String views =
        NewSales.TABLES.stream()
            .map(table -> defineView(table, readBaseFiles(table) + readNewFiles(table, loadCount)))
            .collect(joining());
    return dataset.getReferenceAnswer(new Query(query.name(), views + query.sql()));
  }

  private Answer mergeAnswer(Query query, String merge, int loadCount)
      throws IOException, SQLException {
    Matcher omission = OMISSION.matcher(merge);
    String partialSql =
        omission.find() ? query.sql().replaceAll(omission.group(1), "") : query.sql();
    Path earlyFile = getEarlyResult(query.name(), partialSql);
    selectRecentWeeks(loadCount);
    Jdbc.execute(
        duckDb,
        defineView(
            "partials",
            "(%s) UNION ALL FROM read_parquet(%s)"
                .formatted(partialSql, Jdbc.quoteLiteral(earlyFile))));
    return Answer.fetch(duckDb, merge);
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
    return readFiles(Stream.of(dataset.directory().resolve(table).resolve("*.parquet")));
  }

  private String readNewFiles(String table, int loadCount) {
    Stream<Path> files = IntStream.range(0, loadCount).mapToObj(i -> newSales.getFile(table, i));
    return loadCount == 0 ? "" : " UNION ALL " + readFiles(files);
  }

  private static String readFiles(Stream<Path> files) {
    return files.map(Jdbc::quoteLiteral).collect(joining(", ", "FROM read_parquet([", "])"));
  }

  private static String defineView(String name, String sql) {
    return "CREATE OR REPLACE VIEW %s AS %s;".formatted(name, sql);
  }
}

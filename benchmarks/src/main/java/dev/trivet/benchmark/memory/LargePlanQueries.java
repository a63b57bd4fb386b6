package dev.trivet.benchmark.memory;

import static dev.trivet.benchmark.memory.LargeTables.KEY_COUNT;
import static dev.trivet.benchmark.memory.LargeTables.NOTE_LENGTH;
import static dev.trivet.benchmark.memory.LargeTables.WIDE_COLUMN_COUNT;
import static dev.trivet.benchmark.memory.LargeTables.WIDE_ROW_COUNT;
import static dev.trivet.benchmark.memory.LargeTables.repeatTerm;
import static dev.trivet.benchmark.memory.LargeTables.sumIntegers;

/** Queries with many expressions, columns or operators. */
final class LargePlanQueries {
  /** What a query has many of, and how many the generator asks for at most. */
  enum Kind {
    CONJUNCTIONS(25_000),
    CASE_BRANCHES(25_000),
    STRING_COMPARISONS(20_000),
    IN_VALUES(900_000),
    VALUES_ROWS(300_000),
    DISTINCT_AGGREGATES(300),
    AGGREGATES(1500),
    WINDOWS(1500),
    SORTED_COLUMNS(WIDE_COLUMN_COUNT),
    JOINED_COLUMNS(WIDE_COLUMN_COUNT),
    UNION_INPUTS(250),
    JOINS(40),
    GROUPING_SETS(4096),
    SUBSTITUTED_COLUMNS(1500),
    FOLDED_CONSTANTS(1500);

    final int maxCount;

    Kind(int maxCount) {
      this.maxCount = maxCount;
    }
  }

  private static final int DOUBLING_COUNT = 8;
  private static final int CONSTANT_LENGTH = 500_000;

  private record Query(String sql, long expectedSum) {}

  private final int count;
  private final long rowCount;
  private final String numbers;

  private LargePlanQueries(int count, int rowCount) {
    this.count = count;
    this.rowCount = rowCount;
    numbers = " FROM numbers WHERE id <= " + rowCount;
  }

  /** Returns a query with {@code count} of {@code kind}, over up to {@code rowCount} rows. */
  static LargeStatement create(Kind kind, int count, int rowCount) {
    Query query = new LargePlanQueries(count, rowCount).createQuery(kind);
    return LargeStatement.ofSql(
        "%s: %d over %d rows".formatted(kind, count, rowCount), query.sql, query.expectedSum);
  }

  private Query createQuery(Kind kind) {
    long matchCount = Math.min(count, rowCount);
    long wideRowCount = Math.min(WIDE_ROW_COUNT, rowCount);
    return switch (kind) {
      case CONJUNCTIONS -> countMatches(repeat("(id = # AND k = # % 100)", " OR "));
      case STRING_COMPARISONS -> countMatches(repeat("note || '#' = md5('#') || '#'", " OR "));
      case IN_VALUES -> countMatches("id IN (" + repeat("#", ",") + ")");
      case CASE_BRANCHES ->
          new Query(
              "SELECT sum(CASE " + repeat("WHEN id = # THEN id + #", " ") + " END)" + numbers,
              2 * sumIntegers(matchCount));
      case VALUES_ROWS -> countMatches("id IN (VALUES " + repeat("(#)", ",") + ")");
      case DISTINCT_AGGREGATES ->
          new Query("SELECT " + repeat("count(DISTINCT id + #)", ", ") + numbers, count * rowCount);
      case AGGREGATES ->
          sumColumns(repeat("max(id + #) c#", ", ") + numbers + " GROUP BY note", rowCount);
      case WINDOWS ->
          sumColumns(repeat("max(id + #) OVER (ORDER BY id) c#", ", ") + numbers, rowCount);
      case SORTED_COLUMNS ->
          sumColumns(repeat("c#", ", ") + " FROM wide ORDER BY c1 LIMIT " + rowCount, wideRowCount);
      case JOINED_COLUMNS ->
          sumColumns(
              repeat("least(a.c#, b.c#) c#", ", ")
                  + " FROM wide a JOIN wide b ON a.c1 = b.id + 1 WHERE a.id <= %1$d AND b.id <= %1$d"
                      .formatted(rowCount),
              wideRowCount);
      case UNION_INPUTS ->
          new Query(
              repeat("SELECT count(DISTINCT id + #)" + numbers, " UNION ALL "), count * rowCount);
      case JOINS ->
          new Query(
              "SELECT %s FROM numbers n %s WHERE id <= %d"
                  .formatted(
                      repeat("sum(length(l#.name))", ", "),
                      repeat("JOIN labels l# ON l#.k = (n.id + #) % " + KEY_COUNT, " "),
                      rowCount),
              count * rowCount * NOTE_LENGTH);
      case GROUPING_SETS -> countCubeRows(Integer.SIZE - 1 - Integer.numberOfLeadingZeros(count));
      case SUBSTITUTED_COLUMNS -> sumDoubledColumns();
      case FOLDED_CONSTANTS ->
          new Query(
              "SELECT "
                  + repeat(
                      "count(*) FILTER (WHERE name < 'x#' || repeat('x', " + CONSTANT_LENGTH + "))",
                      ", ")
                  + " FROM labels",
              (long) count * KEY_COUNT);
    };
  }

  /** {@code predicate} must accept exactly the ids up to {@link #count}. */
  private Query countMatches(String predicate) {
    return new Query(
        "SELECT count(*)" + numbers + " AND (" + predicate + ")", Math.min(count, rowCount));
  }

  /**
   * In {@code select}, column {@code c#} must be {@code id + #} for the first {@code idCount} ids.
   */
  private Query sumColumns(String select, long idCount) {
    return new Query(
        "SELECT " + repeat("sum(c#)", ", ") + " FROM (SELECT " + select + ") t",
        count * sumIntegers(idCount) + idCount * sumIntegers(count));
  }

  private Query countCubeRows(int keyCount) {
    String keys = repeatTerm(keyCount, "substr(note, #, 1)", ", ");
    return new Query(
        "SELECT sum(c) FROM (SELECT count(*) c" + numbers + " GROUP BY CUBE (" + keys + ")) t",
        rowCount << keyCount);
  }

  /** A short text whose expressions are large once the subqueries' columns are substituted. */
  private Query sumDoubledColumns() {
    String doubled =
        "SELECT x + x x FROM (".repeat(DOUBLING_COUNT)
            + "SELECT k x FROM labels"
            + ") t".repeat(DOUBLING_COUNT);
    return new Query(
        "SELECT " + repeat("sum(x + #)", ", ") + " FROM (" + doubled + ") t",
        count * (sumIntegers(KEY_COUNT - 1) << DOUBLING_COUNT) + KEY_COUNT * sumIntegers(count));
  }

  private String repeat(String term, String separator) {
    return repeatTerm(count, term, separator);
  }
}

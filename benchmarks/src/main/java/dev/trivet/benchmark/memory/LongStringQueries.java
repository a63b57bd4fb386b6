package dev.trivet.benchmark.memory;

import static dev.trivet.benchmark.memory.LargeTables.ARTICLE_COUNT;
import static dev.trivet.benchmark.memory.LargeTables.BODY_LENGTH;
import static dev.trivet.benchmark.memory.LargeTables.NOTE_LENGTH;
import static dev.trivet.benchmark.memory.LargeTables.repeatTerm;

/** Queries that pass the long strings of any source through any operator. */
final class LongStringQueries {
  /** The documented limit of {@code repeat} and {@code string_agg}. */
  static final int MAX_LENGTH = 4 << 20;

  /** Keeps a result within the client's heap. */
  private static final int MAX_RESULT_BYTES = 8 << 20;

  private static final int FAN_OUT = 10;

  enum Source {
    FUNCTION,
    CONSTANT,
    SERIES,
    JOIN,
    TABLE
  }

  enum Operator {
    TOP,
    SORT,
    GROUP_KEY,
    MAXIMUM,
    STRING_AGG,
    LAG,
    WINDOW_MAXIMUM,
    SELF_JOIN,
    EXPANDING_JOIN,
    FILTER,
    COLUMNS,
    RESULT,
    LOAD
  }

  /** A query of {@code id} from 1 to {@code count}, and {@code body} of {@code length} bytes. */
  private record Rows(String sql, int count, long length) {}

  private LongStringQueries() {}

  /** Returns a query of about {@code totalBytes}, in strings of {@code length} unless stored. */
  static LargeStatement create(Source source, Operator operator, int length, int totalBytes) {
    int sourceBytes =
        switch (operator) {
          case RESULT, COLUMNS -> Math.min(totalBytes, MAX_RESULT_BYTES);
          case EXPANDING_JOIN, LOAD -> totalBytes / FAN_OUT;
          default -> totalBytes;
        };
    Rows rows = createRows(source, length, sourceBytes);
    int columnCount = Math.clamp(totalBytes / rows.length / 2, 1, 1500);
    long stringCount =
        switch (operator) {
          case TOP, SORT -> 1;
          case EXPANDING_JOIN -> (long) rows.count * FAN_OUT;
          case COLUMNS -> 2L * columnCount;
          default -> rows.count;
        };
    String query =
        "WITH s AS (%s) %s".formatted(rows.sql, createQuery(operator, rows, columnCount));
    return LargeStatement.ofSql(
        "%s of %s: %d rows of %d bytes".formatted(operator, source, rows.count, rows.length),
        operator == Operator.LOAD
            ? "BEGIN; CREATE TABLE copied AS %s; SELECT sum(length(body)) FROM copied; ROLLBACK"
                .formatted(query)
            : query,
        stringCount * rows.length);
  }

  private static Rows createRows(Source source, int requestedLength, int totalBytes) {
    boolean isStored = source == Source.JOIN || source == Source.TABLE;
    int length = isStored ? BODY_LENGTH : requestedLength / NOTE_LENGTH * NOTE_LENGTH;
    int count =
        Math.clamp(totalBytes / length, 2, source == Source.TABLE ? ARTICLE_COUNT : 200_000);
    int repeatCount = length / NOTE_LENGTH;
    String sql =
        switch (source) {
          case FUNCTION -> "repeat(note, %d) body FROM numbers".formatted(repeatCount);
          case CONSTANT ->
              "CASE WHEN k < 50 THEN '%s' ELSE repeat('y', %d) END body FROM numbers"
                  .formatted("x".repeat(length), length);
          case SERIES ->
              "repeat(md5(id::text), %d) body FROM generate_series(1, %d) g(id)"
                  .formatted(repeatCount, count);
          case JOIN -> "body FROM numbers JOIN documents USING (k)";
          case TABLE -> "body FROM articles";
        };
    return new Rows("SELECT id, " + sql + " WHERE id <= " + count, count, length);
  }

  private static String createQuery(Operator operator, Rows rows, int columnCount) {
    return switch (operator) {
      case TOP -> "SELECT body FROM s ORDER BY md5(id::text) LIMIT 1";
      case SORT -> sumLengths("SELECT body FROM s ORDER BY id DESC OFFSET " + (rows.count - 1));
      case GROUP_KEY -> sumLengths("SELECT DISTINCT body, -id FROM s");
      case MAXIMUM -> sumLengths("SELECT max(body) FROM s GROUP BY -id");
      case STRING_AGG ->
          sumLengths(
              "SELECT string_agg(body, '') FROM s GROUP BY id / " + MAX_LENGTH / rows.length);
      case LAG -> sumLengths("SELECT lag(body, 1, body) OVER (ORDER BY id) FROM s");
      case WINDOW_MAXIMUM -> sumLengths("SELECT max(body) OVER (PARTITION BY id % 7) FROM s");
      case SELF_JOIN ->
          sumLengths(
              "SELECT greatest(a.body, b.body) FROM s a JOIN s b ON a.id = %d - b.id"
                  .formatted(rows.count + 1));
      case EXPANDING_JOIN ->
          sumLengths(
              "SELECT CASE WHEN l.k >= 0 THEN body END FROM s JOIN labels l ON l.k / %1$d = id %% %1$d"
                  .formatted(FAN_OUT));
      case FILTER -> sumLengths("SELECT body FROM s WHERE body || id::text <> body || body");
      case COLUMNS ->
          "SELECT %s FROM (SELECT DISTINCT id, %s FROM s WHERE id <= 2) t"
              .formatted(
                  repeatTerm(columnCount, "sum(octet_length(c#) - length('#'))", ", "),
                  repeatTerm(columnCount, "body || '#' c#", ", "));
      case RESULT, LOAD -> "SELECT body FROM s";
    };
  }

  private static String sumLengths(String query) {
    return "SELECT sum(octet_length(body)) FROM (" + query + ") t(body)";
  }
}

package dev.trivet.benchmark.memory;

import dev.trivet.benchmark.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables of the check. Every value follows from its row's id, so answers can be computed. */
final class LargeTables {
  static final int NUMBER_COUNT = 1_000_000;
  static final int KEY_COUNT = 100;
  static final int NOTE_LENGTH = 32;
  static final int BODY_LENGTH = 64 << 10;
  static final int ARTICLE_COUNT = 1000;
  static final int WIDE_ROW_COUNT = 5000;
  static final int WIDE_COLUMN_COUNT = 1500;

  static final String SMALL_JOIN =
      "SELECT sum(a.k + length(b.name)) FROM labels a JOIN labels b ON a.k = 99 - b.k";
  static final long SMALL_JOIN_SUM = sumIntegers(KEY_COUNT - 1) + (long) KEY_COUNT * NOTE_LENGTH;

  private LargeTables() {}

  static void createTables(Connection connection) throws SQLException {
    String body = "repeat(md5(i::text), %d) body".formatted(BODY_LENGTH / NOTE_LENGTH);
    createTable(connection, "numbers", "i id, i % 100 k, md5(i::text) note", NUMBER_COUNT);
    createTable(connection, "labels", "i - 1 k, md5(i::text) AS name", KEY_COUNT);
    createTable(connection, "documents", "i - 1 k, " + body, KEY_COUNT);
    createTable(connection, "articles", "i id, " + body, ARTICLE_COUNT);
    String columns = repeatTerm(WIDE_COLUMN_COUNT, "i + # c#", ", ");
    createTable(connection, "wide", "i id, " + columns, WIDE_ROW_COUNT);
  }

  /** Returns the sum of the integers from 1 to {@code count}. */
  static long sumIntegers(long count) {
    return count * (count + 1) / 2;
  }

  /** Returns {@code count} copies of {@code term}, each with its number in place of {@code #}. */
  static String repeatTerm(int count, String term, String separator) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> term.replace("#", Integer.toString(number)))
        .collect(Collectors.joining(separator));
  }

  private static void createTable(Connection connection, String name, String columns, int rowCount)
      throws SQLException {
    Jdbc.execute(
        connection,
        "CREATE TABLE IF NOT EXISTS %s AS SELECT %s FROM generate_series(1, %d) g(i)"
            .formatted(name, columns, rowCount));
  }
}

package dev.trivet.benchmark.memory;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * What each of {@code sessionCount} new sessions does at once. They close when all are done.
 *
 * @param expectedSum the sum of all numbers and of the lengths of all strings in the result
 */
public record LargeStatement(
    String description, int sessionCount, Action action, long expectedSum) {
  /** Runs statements, and returns the sum of their result. */
  public interface Action {
    long run(Connection connection) throws SQLException;
  }

  /** Returns a script of one session, whose results add up to {@code expectedSum}. */
  static LargeStatement ofSql(String description, String sql, long expectedSum) {
    return new LargeStatement(description, 1, connection -> runSql(connection, sql), expectedSum);
  }

  LargeStatement withSessionCount(int count) {
    return new LargeStatement(description, count, action, expectedSum);
  }

  static long runSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      long sum = 0;
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        sum += hasRows ? sumValues(statement.getResultSet()) : 0;
      }
      return sum;
    }
  }

  static long sumValues(ResultSet rows) throws SQLException {
    long sum = 0;
    int columnCount = rows.getMetaData().getColumnCount();
    while (rows.next()) {
      for (int column = 1; column <= columnCount; column++) {
        sum +=
            switch (rows.getObject(column)) {
              case null -> 0;
              case Number number -> number.longValue();
              case Object value -> value.toString().length();
            };
      }
    }
    return sum;
  }
}

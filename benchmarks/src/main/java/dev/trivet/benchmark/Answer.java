package dev.trivet.benchmark;

import dev.trivet.benchmark.siltmark.RandomStream;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows as text that is the same from any engine: numbers have no trailing zeros.
 *
 * @param floatingPoint for each column, whether its type is approximate
 */
public record Answer(
    List<String> columnNames, List<Boolean> floatingPoint, List<List<@Nullable String>> rows) {
  private static final List<String> CHECKSUM_COLUMNS = List.of("#row_count", "#checksum");
  private static final int FETCH_ROW_COUNT = 100_000;

  public static Answer ofExactRows(List<String> columnNames, List<List<@Nullable String>> rows) {
    return new Answer(columnNames, Collections.nCopies(columnNames.size(), false), rows);
  }

  /** Returns an answer that stands for unordered rows, by the sum of their {@link #hashRow}. */
  public static Answer ofChecksum(long rowCount, long checksum) {
    return ofExactRows(
        CHECKSUM_COLUMNS,
        List.of(Arrays.asList(Long.toString(rowCount), Long.toHexString(checksum))));
  }

  public static long hashRow(List<? extends @Nullable String> row) {
    long hash = row.size();
    for (String value : row) {
      int length = value == null ? -1 : value.length();
      for (int index = 0; value != null && index < length; index++) {
        hash = (hash + value.charAt(index)) * 0x9e3779b97f4a7c15L;
      }
      hash = RandomStream.mixBits(hash + length);
    }
    return hash;
  }

  /** Runs {@code sql} and reads all of its rows. */
  public static Answer fetch(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      ResultSetMetaData metadata = results.getMetaData();
      Answer answer = new Answer(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      int[] types = readTypes(metadata);
      for (int i = 0; i < types.length; i++) {
        answer.columnNames.add(metadata.getColumnLabel(i + 1));
        answer.floatingPoint.add(
            types[i] == Types.DOUBLE || types[i] == Types.FLOAT || types[i] == Types.REAL);
      }
      while (results.next()) {
        answer.rows.add(readRow(results, types));
      }
      return answer;
    }
  }

  /** Runs {@code sql}, and keeps only the {@link #ofChecksum checksum} of its rows. */
  public static Answer fetchChecksum(Connection connection, String sql) throws SQLException {
    // pgjdbc fetches in parts only within a transaction.
    boolean wasAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(false);
    long rowCount = 0;
    long checksum = 0;
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet results = statement.executeQuery(sql);
      int[] types = readTypes(results.getMetaData());
      for (; results.next(); rowCount++) {
        checksum += hashRow(readRow(results, types));
      }
    } finally {
      if (wasAutoCommit && !connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
    return ofChecksum(rowCount, checksum);
  }

  public boolean holdsChecksum() {
    return columnNames.equals(CHECKSUM_COLUMNS);
  }

  public Answer toChecksum() {
    return holdsChecksum()
        ? this
        : ofChecksum(rows.size(), rows.stream().mapToLong(Answer::hashRow).sum());
  }

  private static int[] readTypes(ResultSetMetaData metadata) throws SQLException {
    int[] types = new int[metadata.getColumnCount()];
    for (int i = 0; i < types.length; i++) {
      // DuckDB's type for a sum of integers has no JDBC type.
      types[i] =
          metadata.getColumnTypeName(i + 1).equals("HUGEINT")
              ? Types.NUMERIC
              : metadata.getColumnType(i + 1);
    }
    return types;
  }

  private static List<@Nullable String> readRow(ResultSet results, int[] types)
      throws SQLException {
    List<@Nullable String> row = new ArrayList<>(types.length);
    for (int i = 0; i < types.length; i++) {
      row.add(readValue(results, i + 1, types[i]));
    }
    return row;
  }

  private static @Nullable String readValue(ResultSet results, int column, int type)
      throws SQLException {
    String text = results.getString(column);
    if (text == null) {
      return null;
    }
    return switch (type) {
      case Types.NUMERIC, Types.DECIMAL ->
          new BigDecimal(text).stripTrailingZeros().toPlainString();
      case Types.BOOLEAN, Types.BIT -> String.valueOf(results.getBoolean(column));
      case Types.TIMESTAMP -> results.getObject(column, LocalDateTime.class).toString();
      default -> text;
    };
  }
}

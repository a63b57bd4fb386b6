package dev.trivet.benchmark.differential;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement's columns and text, or its error. {@code sqlState} is empty after a success. */
record StatementResult(
    List<Column> columns, List<List<@Nullable String>> rows, String sqlState, String message) {
  private static final Set<String> MODIFIED_TYPES = Set.of("numeric", "varchar", "bpchar");

  record Column(String label, String type, String modifier) {}

  /** Throws only if the connection is lost. */
  static StatementResult fetch(Connection connection, String sql) throws SQLException {
    List<Column> columns = List.of();
    List<List<@Nullable String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet results = statement.getResultSet();
        columns = describeColumns(results.getMetaData());
        while (results.next()) {
          List<@Nullable String> row = new ArrayList<>();
          for (int index = 1; index <= columns.size(); index++) {
            row.add(results.getString(index));
          }
          rows.add(row);
        }
      }
      return new StatementResult(columns, rows, "", "");
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw new SQLException("the connection was lost during " + sql, e);
      }
      String message = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      return new StatementResult(List.of(), List.of(), String.valueOf(e.getSQLState()), message);
    }
  }

  /** Returns this result with the columns that {@code sql} has before it is planned. */
  StatementResult withPreparedColumns(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return new StatementResult(describeColumns(statement.getMetaData()), rows, sqlState, message);
    }
  }

  boolean isError() {
    return !sqlState.isEmpty();
  }

  /** Returns the error, or the first row. */
  String summarize() {
    return isError() ? sqlState + " " + message : "rows " + rows.stream().limit(1).toList();
  }

  private static List<Column> describeColumns(ResultSetMetaData metadata) throws SQLException {
    List<Column> columns = new ArrayList<>();
    for (int index = 1; index <= metadata.getColumnCount(); index++) {
      columns.add(describeColumn(metadata, index));
    }
    return columns;
  }

  private static Column describeColumn(ResultSetMetaData metadata, int index) throws SQLException {
    String type = metadata.getColumnTypeName(index);
    int precision = metadata.getPrecision(index);
    boolean hasModifier =
        MODIFIED_TYPES.contains(type) && precision > 0 && precision < Integer.MAX_VALUE;
    return new Column(
        metadata.getColumnLabel(index),
        type,
        hasModifier ? "(" + precision + "," + metadata.getScale(index) + ")" : "");
  }
}

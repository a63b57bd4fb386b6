package dev.trivet.benchmark;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows as text that is the same from any engine: numbers have no trailing zeros.
 *
 * @param floatingPoint for each column, whether its type is approximate
 */
public record Answer(
    List<String> columnNames, List<Boolean> floatingPoint, List<List<@Nullable String>> rows) {
  /** Runs {@code sql} and reads all of its rows. */
  public static Answer fetch(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      ResultSetMetaData metadata = results.getMetaData();
      Answer answer = new Answer(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      int[] types = new int[metadata.getColumnCount()];
      for (int i = 0; i < types.length; i++) {
        // DuckDB's type for a sum of integers has no JDBC type.
        types[i] =
            metadata.getColumnTypeName(i + 1).equals("HUGEINT")
                ? Types.NUMERIC
                : metadata.getColumnType(i + 1);
        answer.columnNames.add(metadata.getColumnLabel(i + 1));
        answer.floatingPoint.add(
            types[i] == Types.DOUBLE || types[i] == Types.FLOAT || types[i] == Types.REAL);
      }
      while (results.next()) {
        List<@Nullable String> row = new ArrayList<>(types.length);
        for (int i = 0; i < types.length; i++) {
          row.add(readValue(results, i + 1, types[i]));
        }
        answer.rows.add(row);
      }
      return answer;
    }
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

package dev.trivet.benchmark;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One-call forms of JDBC statements, for Trivet and DuckDB alike. */
public final class Jdbc {
  private Jdbc() {}

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Turns the buffer cache off, as every benchmark does, and then applies {@code settings}. */
  public static void applySettings(Connection trivet, Map<String, String> settings)
      throws SQLException {
    execute(trivet, "SET trivet.buffer_cache = off");
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      execute(trivet, "SET " + setting.getKey() + " = " + quoteLiteral(setting.getValue()));
    }
  }

  /** Returns the first column of each row. */
  public static List<String> queryStrings(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  public static String quoteLiteral(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}

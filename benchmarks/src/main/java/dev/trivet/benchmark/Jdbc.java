package dev.trivet.benchmark;

import dev.trivet.columnar.SqlState;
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

  /**
   * Makes every query of {@code trivet} read its tables, and returns it. Every harness calls this.
   */
  public static Connection disableResultCache(Connection trivet) throws SQLException {
    try {
      execute(trivet, "SET trivet.result_cache = off");
    } catch (SQLException error) {
      // A release without the setting has no cache either.
      if (!SqlState.UNDEFINED_OBJECT.getCode().equals(error.getSQLState())) {
        trivet.close();
        throw error;
      }
    }
    return trivet;
  }

  /** Turns both caches off, as every benchmark does, and then applies {@code settings}. */
  public static void applySettings(Connection trivet, Map<String, String> settings)
      throws SQLException {
    execute(disableResultCache(trivet), "SET trivet.buffer_cache = off");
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

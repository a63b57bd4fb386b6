package dev.trivet.benchmark;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** Embedded in-memory DuckDB databases. */
public final class DuckDb {
  private DuckDb() {}

  /** Opens an empty database that spills to {@code temporaryDirectory} and downloads nothing. */
  static Connection open(Path temporaryDirectory) throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    Jdbc.execute(connection, "SET autoinstall_known_extensions = false");
    Jdbc.execute(connection, "SET temp_directory = " + Jdbc.quoteLiteral(temporaryDirectory));
    // PostgreSQL's meaning of ORDER BY and of "/".
    Jdbc.execute(connection, "SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
    Jdbc.execute(connection, "SET integer_division = true");
    return connection;
  }

  static String getVersion() {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      return Jdbc.queryStrings(connection, "SELECT version()").getFirst();
    } catch (SQLException error) {
      throw new IllegalStateException("cannot start DuckDB", error);
    }
  }

  /** Returns a query for all rows of the Parquet {@code files}. */
  static String formatScan(List<Path> files) {
    return files.stream()
        .map(Jdbc::quoteLiteral)
        .collect(joining(", ", "FROM read_parquet([", "])"));
  }

  public static void writeParquet(Connection connection, String table, Path file)
      throws SQLException {
    Jdbc.execute(
        connection,
        "COPY " + table + " TO " + Jdbc.quoteLiteral(file) + " (FORMAT parquet, COMPRESSION zstd)");
  }
}

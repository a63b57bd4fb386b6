package dev.trivet.benchmark.differential;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** A database whose answers count as right. */
public interface Reference extends AutoCloseable {
  /** The databases that can serve as the reference. */
  enum Kind {
    DUCKDB,
    POSTGRESQL
  }

  static Reference start(Kind kind) throws IOException {
    return kind == Kind.POSTGRESQL ? PostgresServer.start() : Reference::connectToDuckDb;
  }

  Connection connect() throws SQLException;

  @Override
  default void close() throws IOException {}

  private static Connection connectToDuckDb() throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET threads = 1; SET memory_limit = '1GB'; SET temp_directory = '';"
              + " SET integer_division = true; SET default_null_order = 'postgres'");
    }
    return connection;
  }
}

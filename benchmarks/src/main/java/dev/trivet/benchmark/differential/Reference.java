package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.DuckDb;
import dev.trivet.benchmark.Jdbc;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;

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
    Connection connection = DuckDb.openWithoutSpills(1_000_000_000);
    Jdbc.execute(connection, "SET threads = 1");
    return connection;
  }
}

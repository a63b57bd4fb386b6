package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Moves the rows of {@link FaultTable#TRUNCATED} to its archive, and records each attempt. */
final class TruncateClient {
  private final ClientSession session;
  private @Nullable Long commitNanos;

  TruncateClient(ClientSession session) {
    this.session = session;
  }

  /** Returns whether the attempt ended without an error. */
  boolean attemptTruncation(String isolationLevel) {
    commitNanos = null;
    Event.Call call = session.runRequest(connection -> moveRows(connection, isolationLevel));
    if (call.error() != null) {
      session.close();
    }
    session.getHistory().addEvent(new Event.Truncation(isolationLevel, call, commitNanos));
    return call.error() == null;
  }

  private void moveRows(Connection connection, String isolationLevel) throws SQLException {
    String tableName = FaultTable.TRUNCATED.getName();
    Jdbc.execute(connection, "SET statement_timeout = " + QuerySpec.FULL_TIMEOUT_MILLIS);
    Jdbc.execute(connection, "BEGIN ISOLATION LEVEL " + isolationLevel);
    Jdbc.execute(
        connection, "INSERT INTO " + FaultTable.ARCHIVE_NAME + " SELECT * FROM " + tableName);
    Jdbc.execute(connection, "TRUNCATE " + tableName);
    commitNanos = session.getHistory().getNanos();
    Jdbc.execute(connection, "COMMIT");
  }
}

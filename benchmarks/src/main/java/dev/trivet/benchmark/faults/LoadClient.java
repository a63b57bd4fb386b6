package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.faults.LoadSpec.End;
import dev.trivet.benchmark.faults.LoadSpec.Method;
import dev.trivet.io.Clock;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Sends loads and records each attempt. */
final class LoadClient {
  /** Gives queries the time to see the rows of an open transaction, if they could. */
  private static final Duration OPEN_TRANSACTION_TIME = Duration.ofMillis(30);

  private final ClientSession session;
  private final String labelPrefix;
  private @Nullable Long commitNanos;

  /** Labels are unique for the life of a cluster, so each run needs its own {@code labelPrefix}. */
  LoadClient(ClientSession session, String labelPrefix) {
    this.session = session;
    this.labelPrefix = labelPrefix;
  }

  /** Returns whether the attempt ended without an error. */
  boolean attemptLoad(LoadSpec load) {
    commitNanos = null;
    Event.Call call = session.runRequest(connection -> sendLoad(connection, load));
    if (call.error() != null || load.end() == End.DISCONNECT) {
      session.close();
    }
    session.getHistory().addEvent(new Event.Load(load, call, commitNanos));
    return call.error() == null;
  }

  private void sendLoad(Connection connection, LoadSpec load) throws SQLException, IOException {
    if (load.method() == Method.FILE_LOADER) {
      loadFile(load);
      return;
    }
    Jdbc.execute(connection, "SET statement_timeout = " + QuerySpec.FULL_TIMEOUT_MILLIS);
    if (load.end() != End.AUTOCOMMIT) {
      Jdbc.execute(connection, "BEGIN");
    }
    for (FaultTable table : load.tables()) {
      writeTable(connection, load, table);
    }
    if (load.end() == End.COMMIT) {
      recordCommitRequest();
      Jdbc.execute(connection, "COMMIT");
    } else if (load.end() != End.AUTOCOMMIT) {
      Clock.getSystemClock().sleep(OPEN_TRANSACTION_TIME);
      if (load.end() == End.ROLLBACK) {
        Jdbc.execute(connection, "ROLLBACK");
      }
    }
  }

  private void writeTable(Connection connection, LoadSpec load, FaultTable table)
      throws SQLException, IOException {
    if (table == FaultTable.REPLACED || load.loadId() == 0) {
      Jdbc.execute(connection, table.formatDrop());
      Jdbc.execute(connection, table.formatCreate());
    }
    String label = load.labeled() ? formatLabel(load, table) : "";
    Jdbc.execute(connection, "SET trivet.load_label = " + Jdbc.quoteLiteral(label));
    if (load.end() == End.AUTOCOMMIT) {
      recordCommitRequest();
    }
    if (load.method() == Method.COPY) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY " + table.getName() + " FROM STDIN (FORMAT csv, HEADER)",
              new StringReader(load.formatCsv()));
    } else {
      String rows =
          load.method() == Method.INSERT_VALUES ? load.formatValues() : load.formatSelect();
      Jdbc.execute(connection, "INSERT INTO " + table.getName() + " " + rows);
    }
  }

  private void loadFile(LoadSpec load) throws IOException {
    FaultTable table = load.tables().getFirst();
    Path file = Files.writeString(Files.createTempFile("trivet-load-", ".csv"), load.formatCsv());
    try {
      recordCommitRequest();
      FileLoader.load(
          new LoadRequest(
              session.getConnectedUrl(),
              table.getName(),
              List.of(file),
              load.labeled() ? formatLabel(load, table) : null,
              false,
              FileOptions.DEFAULT,
              1));
    } finally {
      Files.delete(file);
    }
  }

  private void recordCommitRequest() {
    commitNanos = session.getHistory().getNanos();
  }

  private String formatLabel(LoadSpec load, FaultTable table) {
    return labelPrefix + "-" + load.loadId() + "-" + table.getName();
  }
}

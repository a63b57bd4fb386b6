package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Inserts, updates and deletes single rows of its own table, each in autocommit. Unlike those of a
 * {@link RowChangeClient}, these changes last, so a later read shows one that was lost.
 */
final class LedgerClient {
  static final String CREATE = "CREATE TABLE fault_ledger (id INT, version INT)";
  static final String DROP = "DROP TABLE IF EXISTS fault_ledger";

  /** The version of a row that does not exist. */
  static final int ABSENT = 0;

  private static final int SHORT_TIMEOUT_MILLIS = 1000;

  private final ClientSession session;
  private @Nullable Long commitNanos;

  LedgerClient(ClientSession session) {
    this.session = session;
  }

  /** Takes a new row through its versions until an error, and then reads all rows. */
  void attemptRow(int rowId) {
    if (attemptWrite(rowId, 1, "INSERT INTO fault_ledger VALUES (" + rowId + ", 1)")
        && attemptWrite(rowId, 2, "UPDATE fault_ledger SET version = 2 WHERE id = " + rowId)
        && rowId % 2 == 1) {
      attemptWrite(rowId, ABSENT, "DELETE FROM fault_ledger WHERE id = " + rowId);
    }
    attemptRead();
  }

  boolean attemptRead() {
    List<String> rows = new ArrayList<>();
    Event.Call call =
        session.runRequest(
            connection -> {
              Jdbc.execute(connection, "SET statement_timeout = " + QuerySpec.FULL_TIMEOUT_MILLIS);
              rows.addAll(
                  Jdbc.queryStrings(connection, "SELECT id || ':' || version FROM fault_ledger"));
            });
    session.getHistory().addEvent(new Event.LedgerRead(call, rows));
    return call.error() == null;
  }

  private boolean attemptWrite(int rowId, int version, String sql) {
    int timeoutMillis = rowId % 3 == 0 ? SHORT_TIMEOUT_MILLIS : QuerySpec.FULL_TIMEOUT_MILLIS;
    commitNanos = null;
    Event.Call call =
        session.runRequest(
            connection -> {
              Jdbc.execute(connection, "SET statement_timeout = " + timeoutMillis);
              session.restartTimer();
              commitNanos = session.getHistory().getNanos();
              Jdbc.execute(connection, sql);
            });
    if (timeoutMillis == SHORT_TIMEOUT_MILLIS) {
      // Otherwise the next SET would run under this timeout.
      session.close();
    }
    session
        .getHistory()
        .addEvent(new Event.LedgerWrite(rowId, version, timeoutMillis, call, commitNanos));
    return call.error() == null;
  }
}

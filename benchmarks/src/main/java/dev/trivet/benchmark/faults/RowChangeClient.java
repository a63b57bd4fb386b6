package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Changes a part of a table and restores it, in one transaction. The table's rows stay the same, so
 * the queries show any row that a DELETE or an UPDATE loses, keeps or exposes early.
 */
final class RowChangeClient {
  private static final int PART_COUNT = 23;

  /** Few, so that two clients often change the same rows. */
  private static final int USED_PART_COUNT = 2;

  private static final List<FaultTable> TABLES =
      List.of(FaultTable.HASHED, FaultTable.SCATTERED, FaultTable.REPLICATED);

  /** A negative load_id marks a changed row. */
  private static final String MARK = "UPDATE {table} SET load_id = -1 - load_id WHERE {part}";

  private static final String UNMARK =
      "UPDATE {table} SET load_id = -1 - load_id WHERE load_id < 0";
  private static final String COPY =
      "INSERT INTO {table} SELECT id, -1 - load_id, next_id, amount, note FROM {table} WHERE ";

  private static final List<List<String>> SCRIPTS =
      List.of(
          List.of(MARK, UNMARK),
          List.of(MARK, COPY + "load_id < 0", "DELETE FROM {table} WHERE load_id < 0"),
          List.of(
              COPY + "{part}",
              "DELETE FROM {table} a USING {table} b WHERE b.load_id < 0 AND a.id = b.id AND a.load_id = -1 - b.load_id",
              UNMARK));

  private final ClientSession session;
  private @Nullable Long commitNanos;

  RowChangeClient(ClientSession session) {
    this.session = session;
  }

  /** Returns whether the attempt ended without an error. */
  boolean attemptChange(RandomGenerator random) {
    FaultTable table = Choices.choose(TABLES, random);
    int part = random.nextInt(USED_PART_COUNT);
    List<String> script = Choices.choose(SCRIPTS, random);
    commitNanos = null;
    Event.Call call = session.runRequest(connection -> runScript(connection, script, table, part));
    if (call.error() != null) {
      session.close();
    }
    session.getHistory().addEvent(new Event.RowChange(table, part, call, commitNanos));
    return call.error() == null;
  }

  private void runScript(Connection connection, List<String> script, FaultTable table, int part)
      throws SQLException {
    Jdbc.execute(connection, "SET statement_timeout = " + QuerySpec.FULL_TIMEOUT_MILLIS);
    Jdbc.execute(connection, "BEGIN");
    for (String statement : script) {
      Jdbc.execute(
          connection,
          statement
              .replace("{table}", table.getName())
              .replace("{part}", "id % " + PART_COUNT + " = " + part));
    }
    commitNanos = session.getHistory().getNanos();
    Jdbc.execute(connection, "COMMIT");
  }
}

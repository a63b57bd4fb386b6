package dev.trivet.benchmark.faults;

import static dev.trivet.benchmark.faults.TableModel.Operation.APPEND;
import static dev.trivet.benchmark.faults.TableModel.Operation.BACKUP;
import static dev.trivet.benchmark.faults.TableModel.Operation.CREATE;
import static dev.trivet.benchmark.faults.TableModel.Operation.DELETE;
import static dev.trivet.benchmark.faults.TableModel.Operation.DROP;
import static dev.trivet.benchmark.faults.TableModel.Operation.RESTORE;
import static dev.trivet.benchmark.faults.TableModel.Operation.TRUNCATE;
import static dev.trivet.benchmark.faults.TableModel.Operation.UNDROP;
import static dev.trivet.benchmark.faults.TableModel.Operation.UPDATE;

import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.faults.TableModel.Operation;
import dev.trivet.benchmark.faults.TableModel.Query;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a table, so that the {@link TableModel} of each version is exact. After each
 * write it reads the table through another coordinator. A failed request is repeated, except that a
 * write with an unknown outcome, or an expired {@code UNDROP}, makes it start a new table.
 */
final class ModelClient implements AutoCloseable {
  static final String SCHEMA_NAME = "fault_models";

  /** A query stores a state at one append, and merges it at the next. */
  private static final List<Operation> CACHE_CYCLE =
      List.of(APPEND, APPEND, APPEND, UPDATE, APPEND, DELETE, TRUNCATE);

  private static final List<Operation> UNDO_CYCLE =
      List.of(
          APPEND, APPEND, APPEND, UPDATE, DROP, UNDROP, DELETE, BACKUP, TRUNCATE, APPEND, DROP,
          RESTORE, APPEND, DELETE, TRUNCATE);

  /** The oldest of these is often near the end of a short retention. */
  private static final int PAST_VERSION_COUNT = 3;

  private final String tablePrefix;
  private final ClientSession writer;
  private final ClientSession reader;
  private final FaultOptions options;
  private final Path backupDirectory;
  private final List<Operation> cycle;
  private final Queue<BooleanSupplier> pendingReads = new ArrayDeque<>();
  private final List<PastVersion> pastVersions = new ArrayList<>();
  private int tableNumber;

  /** The version that the next write creates. */
  private int nextVersion;

  private @Nullable Long commitNanos;

  /** {@code time} is a value of {@code now()} at which the table had {@code version}. */
  private record PastVersion(int version, String time) {}

  /** Closing the client closes both sessions. */
  ModelClient(
      String tablePrefix,
      ClientSession writer,
      ClientSession reader,
      FaultOptions options,
      Path backupDirectory) {
    this.tablePrefix = tablePrefix;
    this.writer = writer;
    this.reader = reader;
    this.options = options;
    this.backupDirectory = backupDirectory;
    cycle = options.retention() == null ? CACHE_CYCLE : UNDO_CYCLE;
  }

  /** Sends the next request, and returns whether it ended without an error. */
  boolean attemptRequest() {
    if (pendingReads.isEmpty()) {
      return attemptWrite();
    }
    boolean isDone = pendingReads.element().getAsBoolean();
    if (isDone) {
      pendingReads.remove();
    }
    return isDone;
  }

  /** Runs each operation and its reads once, unless a request fails. */
  void runCycle() {
    boolean succeeded = true;
    while (succeeded && (nextVersion <= cycle.size() || !pendingReads.isEmpty())) {
      succeeded = attemptRequest();
    }
  }

  @Override
  public void close() {
    writer.close();
    reader.close();
  }

  private String getTableName() {
    return SCHEMA_NAME + "." + tablePrefix + "_" + tableNumber;
  }

  private boolean attemptWrite() {
    int version = nextVersion;
    Operation operation = version == 0 ? CREATE : cycle.get((version - 1) % cycle.size());
    // A backup with an unknown outcome may finish later, so each table has its own location.
    String location = Jdbc.quoteLiteral(backupDirectory.resolve(getTableName()));
    commitNanos = null;
    Event.Call call =
        writer.runRequest(
            connection -> {
              setTimeout(connection);
              commitNanos = writer.getHistory().getNanos();
              Jdbc.execute(connection, operation.formatSql(getTableName(), version, location));
            });
    Event.ModelWrite write =
        new Event.ModelWrite(getTableName(), operation, version, call, commitNanos);
    writer.getHistory().addEvent(write);
    if (write.isAcknowledged()) {
      nextVersion++;
      scheduleReads(operation, version);
    } else if (write.mayHaveCommitted() || write.hasExpired()) {
      tableNumber++;
      nextVersion = 0;
    }
    return write.isAcknowledged();
  }

  private void scheduleReads(Operation operation, int version) {
    if (operation == CREATE || operation == RESTORE) {
      pastVersions.clear();
    }
    if (operation == CREATE || operation == DROP || operation == BACKUP) {
      return;
    }
    // The newest past version comes first, and GROUPS, which takes the next one's time, comes last.
    // So that version is read before a short retention ends.
    if (options.retention() != null) {
      pastVersions.reversed().forEach(past -> pendingReads.add(() -> attemptPastRead(past)));
    }
    if (options.usesResultCache()) {
      pendingReads.add(() -> attemptRead(Query.SELF_JOIN, version));
      pendingReads.add(() -> attemptRead(Query.TOP_ROWS, version));
    }
    pendingReads.add(() -> attemptRead(Query.GROUPS, version));
  }

  /** One request has both runs, so they share a connection, and thus the cache of one process. */
  private boolean attemptRead(Query query, int version) {
    String sql = query.formatSql(getTableName());
    List<List<String>> answers = new ArrayList<>();
    List<CacheOutcomes> outcomes = new ArrayList<>();
    List<String> times = new ArrayList<>();
    Event.Call call =
        reader.runRequest(
            connection -> {
              setTimeout(connection);
              if (options.usesResultCache()) {
                Jdbc.execute(connection, "SET trivet.result_cache = on");
                answers.add(Jdbc.queryStrings(connection, sql));
                answers.add(Jdbc.queryStrings(connection, sql));
                outcomes.add(CacheOutcomes.read(connection));
              } else {
                answers.add(Jdbc.queryStrings(connection, sql));
              }
              if (query == Query.GROUPS) {
                times.addAll(Jdbc.queryStrings(connection, "SELECT now()::text"));
              }
            });
    CacheOutcomes outcome = outcomes.isEmpty() ? CacheOutcomes.UNKNOWN : outcomes.getFirst();
    reader
        .getHistory()
        .addEvent(
            new Event.ModelRead(getTableName(), version, query, false, call, answers, outcome));
    times.forEach(time -> pastVersions.add(new PastVersion(version, time)));
    if (pastVersions.size() > PAST_VERSION_COUNT) {
      pastVersions.removeFirst();
    }
    return call.error() == null;
  }

  /** Returns whether the read got an answer, or has expired. */
  private boolean attemptPastRead(PastVersion past) {
    String sql =
        Query.GROUPS.formatSql(
            getTableName() + " FOR SYSTEM_TIME AS OF " + Jdbc.quoteLiteral(past.time()));
    List<List<String>> answers = new ArrayList<>();
    Event.Call call =
        reader.runRequest(
            connection -> {
              setTimeout(connection);
              answers.add(Jdbc.queryStrings(connection, sql));
            });
    Event.ModelRead read =
        new Event.ModelRead(
            getTableName(),
            past.version(),
            Query.GROUPS,
            true,
            call,
            answers,
            CacheOutcomes.UNKNOWN);
    reader.getHistory().addEvent(read);
    return call.error() == null || read.hasExpired();
  }

  private static void setTimeout(Connection connection) throws SQLException {
    Jdbc.execute(connection, "SET statement_timeout = " + QuerySpec.FULL_TIMEOUT_MILLIS);
  }
}

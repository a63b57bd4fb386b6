package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.monitoring.PendingEntries;
import dev.trivet.session.monitoring.QueryRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The records of executed statements whose outcome is that of their implicit transaction. */
final class UncommittedRecords {
  /** Beyond this many, the oldest is reduced to its entry of the history. */
  private static final int MAX_RECORD_COUNT = 256;

  private final SessionState state;
  private final Deque<QueryRecord> records = new ArrayDeque<>();
  private final PendingEntries pendingEntries;

  /** The oldest DDL and grants, whose entries must not be durable before their outcome. */
  private final Deque<QueryRecord> auditedRecords = new ArrayDeque<>();

  UncommittedRecords(SessionState state) {
    this.state = state;
    pendingEntries = new PendingEntries(state);
  }

  void addRecord(QueryRecord record) {
    records.add(record);
    if (records.size() > MAX_RECORD_COUNT) {
      QueryRecord oldest = records.removeFirst();
      if (oldest.isAudited()) {
        auditedRecords.add(oldest);
      } else {
        pendingEntries.addRecord(oldest);
      }
    }
  }

  /** Stops the clock of the last record, whose statement will not include the commit. */
  void beginNextStatement() {
    if (!records.isEmpty()) {
      records.getLast().markEnded();
    }
  }

  @Nullable QueryRecord removeLastRecord() {
    return records.pollLast();
  }

  void finishRecords(@Nullable TrivetException error) {
    while (!auditedRecords.isEmpty()) {
      auditedRecords.removeFirst().finish(error);
    }
    long releasedCount = pendingEntries.recordOutcome(error);
    while (!records.isEmpty()) {
      records.removeFirst().finish(error);
    }
    if (releasedCount > 0
        && error != null
        && error.getSqlState() == SqlState.IN_FAILED_SQL_TRANSACTION) {
      QueryRecord rollback =
          new QueryRecord(
              state,
              "ROLLBACK /* implicit, also of %d finished writes */".formatted(releasedCount));
      rollback.setTag("ROLLBACK");
      rollback.finish(null);
    }
  }

  void finishRolledBackRecords() {
    if (!records.isEmpty()) {
      finishRecords(
          new TrivetException(
              SqlState.IN_FAILED_SQL_TRANSACTION,
              "the transaction was rolled back before its commit"));
    }
  }
}

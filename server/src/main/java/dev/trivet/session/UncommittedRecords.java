package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.session.monitoring.PendingEntry;
import dev.trivet.session.monitoring.QueryRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The records of executed statements whose outcome is that of their implicit transaction. */
final class UncommittedRecords {
  /** Beyond this many, the oldest is reduced to its entry of the history. */
  private static final int MAX_RECORD_COUNT = 256;

  /**
   * The history's buffer takes all pending entries at once. Beyond this size, a write keeps its own
   * outcome, as a statement in a block does, and a rollback gets an entry of its own.
   */
  private static final long MAX_PENDING_BYTES = 8 << 20;

  private final SessionState state;
  private final MemoryReservation memory;
  private final Deque<QueryRecord> records = new ArrayDeque<>();
  private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();

  /** The oldest DDL and grants, whose entries must not be durable before their outcome. */
  private final Deque<QueryRecord> auditedRecords = new ArrayDeque<>();

  private long releasedCount;

  UncommittedRecords(SessionState state) {
    this.state = state;
    memory = state.memory().reserveBytes(0, "the history of the transaction");
  }

  void addRecord(QueryRecord record) {
    records.add(record);
    if (records.size() > MAX_RECORD_COUNT) {
      QueryRecord oldest = records.removeFirst();
      if (oldest.isAudited()) {
        auditedRecords.add(oldest);
      } else {
        addPendingEntry(oldest.finishWithoutOutcome());
      }
    }
  }

  private void addPendingEntry(PendingEntry entry) {
    long bytes = memory.getBytes() + entry.estimateBytes();
    if (bytes <= MAX_PENDING_BYTES
        && entry.estimateBytes() <= state.memory().getSpareBytes()
        && memory.tryResize(bytes)) {
      pendingEntries.add(entry);
    } else {
      entry.recordOutcome(null);
      releasedCount++;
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
    if (!pendingEntries.isEmpty()) {
      pendingEntries.forEach(entry -> entry.recordOutcome(error));
      pendingEntries.clear();
      memory.resize(0);
    }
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
    releasedCount = 0;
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

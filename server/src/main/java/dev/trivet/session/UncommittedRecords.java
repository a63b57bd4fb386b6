package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.monitoring.QueryRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The records of executed statements whose outcome is that of their implicit transaction. */
final class UncommittedRecords {
  /** Beyond this many, the oldest keeps its own outcome, as a statement in a block does. */
  private static final int MAX_RECORD_COUNT = 256;

  private final Deque<QueryRecord> records = new ArrayDeque<>();

  void addRecord(QueryRecord record) {
    records.add(record);
    if (records.size() > MAX_RECORD_COUNT) {
      records.removeFirst().finish(null);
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
    while (!records.isEmpty()) {
      records.removeFirst().finish(error);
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

package dev.trivet.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one load, as {@code system.loads} shows it.
 *
 * @param startMillis the start, in milliseconds since 1970-01-01 UTC
 * @param coordinatorId the coordinator that drives the load
 * @param compaction whether it merges earlier loads; users do not see such a load
 * @param deletion whether it marks deleted rows; users do not see it, and while it runs, no
 *     compaction of its table commits
 * @param ticket null unless it has no rows, and only queues a transaction's commit
 */
public record LoadRecord(
    long loadId,
    long tableId,
    String tableName,
    @Nullable String label,
    String coordinatorId,
    long startMillis,
    boolean compaction,
    boolean deletion,
    State state,
    long rowCount,
    @Nullable CommitTicket ticket) {
  public LoadRecord {
    // The catalog keeps one record for each label.
    tableName = tableName.intern();
    coordinatorId = coordinatorId.intern();
  }

  public LoadRecord(
      long loadId,
      long tableId,
      String tableName,
      @Nullable String label,
      String coordinatorId,
      long startMillis,
      boolean compaction,
      boolean deletion,
      State state,
      long rowCount) {
    this(
        loadId,
        tableId,
        tableName,
        label,
        coordinatorId,
        startMillis,
        compaction,
        deletion,
        state,
        rowCount,
        null);
  }

  /**
   * Asks later transactions to add no rows to {@code tableIds} before {@code expiryMillis}.
   *
   * @param durationMillis the time that its holder needs once the earlier tickets are released
   */
  public record CommitTicket(List<Long> tableIds, long durationMillis, long expiryMillis) {}

  /** A load leaves {@code RUNNING} once, by a catalog entry. */
  public enum State {
    RUNNING,
    COMMITTED,
    ABORTED
  }

  public LoadRecord withId(long newLoadId) {
    return new LoadRecord(
        newLoadId,
        tableId,
        tableName,
        label,
        coordinatorId,
        startMillis,
        compaction,
        deletion,
        state,
        rowCount,
        ticket);
  }

  LoadRecord withOutcome(State newState, long newRowCount) {
    return new LoadRecord(
        loadId,
        tableId,
        tableName,
        label,
        coordinatorId,
        startMillis,
        compaction,
        deletion,
        newState,
        newRowCount,
        ticket);
  }

  LoadRecord withRows(Table table, long newRowCount) {
    return new LoadRecord(
        loadId,
        table.id(),
        table.name(),
        label,
        coordinatorId,
        startMillis,
        compaction,
        deletion,
        state,
        newRowCount,
        ticket);
  }

  LoadRecord withTableId(long newTableId) {
    return new LoadRecord(
        loadId,
        newTableId,
        tableName,
        label,
        coordinatorId,
        startMillis,
        compaction,
        deletion,
        state,
        rowCount,
        ticket);
  }
}

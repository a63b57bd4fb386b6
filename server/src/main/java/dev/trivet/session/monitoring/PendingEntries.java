package dev.trivet.session.monitoring;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.session.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The history entries of one session's writes whose transaction is still open. They hold no plans.
 * One thread uses it.
 */
public final class PendingEntries {
  /** Beyond this size the entries go to the {@link HistorySpool}. */
  private static final long MAX_MEMORY_BYTES = 256 << 10;

  private final QueryHistory history;
  private final MemoryReservation memory;
  private final List<HistoryEntry> entries = new ArrayList<>();
  private final List<HistorySpool.SpoolFile> files = new ArrayList<>();
  private long releasedCount;

  public PendingEntries(SessionState state) {
    history = state.manager().getQueryHistory();
    memory = state.memory().reserveBytes(0, "the history of the transaction");
  }

  /** Ends {@code record} as a success, but keeps its entry until {@link #recordOutcome}. */
  public void addRecord(QueryRecord record) {
    HistoryEntry entry = record.finishWithoutOutcome();
    entries.add(entry);
    long bytes = memory.getBytes() + entry.estimateBytes();
    if (bytes > MAX_MEMORY_BYTES || !memory.tryResize(bytes)) {
      history.spoolEntries(List.copyOf(entries)).ifPresentOrElse(files::add, this::releaseEntries);
      entries.clear();
      memory.resize(0);
    }
  }

  /**
   * Adds the entries to the history. {@code error} is null if the transaction has committed.
   *
   * @return how many had to enter it before, as successes, because the spool had refused them
   */
  public long recordOutcome(@Nullable TrivetException error) {
    long count = releasedCount;
    releasedCount = 0;
    if (!entries.isEmpty() || !files.isEmpty()) {
      UnaryOperator<HistoryEntry> applyOutcome =
          error == null
              ? UnaryOperator.identity()
              : createFailure(error.getSqlState(), "%.400s".formatted(error.getMessage()));
      files.forEach(file -> history.resolveSpoolFile(file, applyOutcome));
      entries.stream().map(applyOutcome).forEach(history::addEntry);
      files.clear();
      entries.clear();
      memory.resize(0);
    }
    return count;
  }

  private void releaseEntries() {
    entries.forEach(history::addEntry);
    releasedCount += entries.size();
  }

  private static UnaryOperator<HistoryEntry> createFailure(SqlState sqlState, String message) {
    boolean isUnknown = sqlState == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
    return entry ->
        new HistoryEntry(
            entry.status().withFailure(isUnknown ? entry.status().rowCount() : 0, message),
            entry.origin(),
            null,
            sqlState,
            entry.measurements(),
            entry.keepsPlan(),
            entry.series(),
            entry.needsJournal());
  }
}

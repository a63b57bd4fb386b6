package dev.trivet.session.monitoring;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import org.jspecify.annotations.Nullable;

/** The history entry of a write whose transaction is still open. It holds no plan. */
public final class PendingEntry {
  private final QueryHistory history;
  private final HistoryEntry entry;

  PendingEntry(QueryHistory history, HistoryEntry entry) {
    this.history = history;
    this.entry = entry;
  }

  public long estimateBytes() {
    return entry.estimateBytes();
  }

  /** Adds the entry to the history. {@code error} is null if the transaction has committed. */
  public void recordOutcome(@Nullable TrivetException error) {
    history.addEntry(error == null ? entry : createFailedEntry(error));
  }

  private HistoryEntry createFailedEntry(TrivetException error) {
    boolean isUnknown = error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
    return new HistoryEntry(
        entry
            .status()
            .withFailure(
                isUnknown ? entry.status().rowCount() : 0, "%.400s".formatted(error.getMessage())),
        entry.origin(),
        null,
        error.getSqlState(),
        entry.measurements(),
        entry.keepsPlan(),
        entry.series(),
        entry.needsJournal());
  }
}

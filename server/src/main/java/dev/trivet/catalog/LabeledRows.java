package dev.trivet.catalog;

import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction loads, or skips, into one table under one label.
 *
 * @param checksum null until the writer has reported one
 */
public record LabeledRows(
    String label, long tableId, String tableName, @Nullable RowChecksum checksum) {
  public LabeledRows addRows(RowChecksum added) {
    return new LabeledRows(
        label, tableId, tableName, checksum == null ? added : checksum.addRows(added));
  }

  /** Returns these rows such that only their values can make them a repetition. */
  public LabeledRows withoutSource() {
    return new LabeledRows(
        label,
        tableId,
        tableName,
        checksum == null ? null : checksum.withSourceHash(checksum.inputHash()));
  }

  /** Returns whether later statements can make these rows a repetition, whatever their values. */
  public boolean hasCommittedSource(CatalogState state) {
    LabelCommit owner = state.labels().get(label);
    RowChecksum committed = owner == null ? null : owner.checksums().get(tableId);
    return committed != null && committed.sourceHash() != committed.inputHash();
  }

  /**
   * Throws if {@code state} has committed the label with other rows in the table, or without the
   * truncation that precedes these, so that skipping would lose a change. Unless {@code
   * isComplete}, the transaction may still add rows.
   */
  public void checkRepetition(CatalogState state, boolean isComplete) {
    LabelCommit owner = state.labels().get(label);
    if (owner == null
        || checksum == null
        || (checksum.rowCount() == 0 && !checksum.replacesRows())) {
      return;
    }
    RowChecksum committed = owner.checksums().get(tableId);
    if (checksum.replacesRows()
        && committed != null
        && committed.hasInputHash()
        && !committed.replacesRows()) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "load label \"%s\" is already committed by a load that kept the other rows of table \"%s\": replacing them needs another label"
              .formatted(label, tableName));
    }
    long rowCount = checksum.rowCount();
    long committedCount =
        committed == null ? inferRowCount(state, owner, rowCount) : committed.rowCount();
    boolean isEqual =
        committed == null ? rowCount == committedCount : checksum.isRepetitionOf(committed);
    if (!isEqual && (isComplete || rowCount >= committedCount)) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "load label \"%s\" is already committed with other rows in table \"%s\" (%d committed, %d in this transaction): if this is a retry, the first attempt is stored; new data needs another label"
              .formatted(label, tableName, committedCount, rowCount));
    }
  }

  /**
   * Returns the row count of a label without a checksum. Once its loads have left the history, only
   * a lower bound is known, and the result is the possible count nearest to {@code rowCount}.
   */
  private long inferRowCount(CatalogState state, LabelCommit owner, long rowCount) {
    List<LoadRecord> loads = state.findCommittedLoads(label, tableId);
    if (!loads.isEmpty() && state.loadHistory().contains(owner.load())) {
      return loads.stream().mapToLong(LoadRecord::rowCount).sum();
    }
    return Math.max(rowCount, owner.load().tableId() == tableId ? owner.load().rowCount() : 0);
  }
}

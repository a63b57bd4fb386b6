package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Table;
import dev.trivet.storage.table.TableLayout;
import java.util.List;

/**
 * Commits changes of any total size atomically. A hidden load without rows owns their parts, so
 * that the leader, which aborts the loads of a dead coordinator, also discards those.
 */
final class MultipartCommit {
  private static final Table NO_TABLE =
      Table.createEmpty(
          ObjectIds.NONE,
          "",
          TableLayout.of(List.of(), TableLayout.Distribution.RANDOM, List.of()));

  private MultipartCommit() {}

  /** Returns the version at which {@code changes} have taken effect. */
  static long commitChanges(Transactions transactions, List<Change> changes) {
    long loadId =
        transactions
            .registerLoad(NO_TABLE, null, /* compaction= */ true, /* deletion= */ false)
            .loadId();
    try {
      return transactions.getCatalog().commitInParts(changes, loadId);
    } finally {
      transactions.abortLoads(List.of(loadId));
    }
  }
}

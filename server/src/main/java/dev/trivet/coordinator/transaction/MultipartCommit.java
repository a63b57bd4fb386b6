package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import java.util.List;

/**
 * Commits changes of any total size atomically. A hidden load without rows owns their parts, so
 * that the leader, which aborts the loads of a dead coordinator, also discards those.
 */
final class MultipartCommit {

  private MultipartCommit() {}

  /** Returns the version at which {@code changes} have taken effect. */
  static long commitChanges(Transactions transactions, List<Change> changes) {
    long loadId = transactions.registerHiddenLoad(null).loadId();
    try {
      return transactions.getCatalog().commitInParts(changes, loadId);
    } finally {
      transactions.abortLoads(List.of(loadId));
    }
  }
}

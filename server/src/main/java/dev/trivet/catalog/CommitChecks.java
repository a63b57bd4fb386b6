package dev.trivet.catalog;

import dev.trivet.catalog.Precondition.RetainedPrivilege;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes the privileges of one statement to its transaction, which keeps them until the commit.
 * Those of a statement that only reads are not passed.
 */
final class CommitChecks {
  private final CatalogState latestState;
  private final Consumer<Precondition> transaction;
  private final Set<RetainedPrivilege> readPrivileges = new LinkedHashSet<>();
  private boolean isWriting;

  CommitChecks(CatalogState latestState, Consumer<Precondition> transaction) {
    this.latestState = latestState;
    this.transaction = transaction;
  }

  void requireForWrite(RetainedPrivilege privilege) {
    if (!isWriting) {
      isWriting = true;
      readPrivileges.forEach(this::addPrecondition);
    }
    addPrecondition(privilege);
  }

  void requireIfWriting(RetainedPrivilege privilege) {
    if (readPrivileges.add(privilege) && isWriting) {
      addPrecondition(privilege);
    }
  }

  /** A privilege that only the transaction's own changes give cannot be revoked by another. */
  private void addPrecondition(RetainedPrivilege privilege) {
    if (privilege.holdsIn(latestState)) {
      transaction.accept(privilege);
    }
  }
}

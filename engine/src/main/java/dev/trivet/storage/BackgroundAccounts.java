package dev.trivet.storage;

import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;

/** Accounts that get a bounded share of a disk or link that queries use too. */
final class BackgroundAccounts {
  private BackgroundAccounts() {}

  static IoAccount createForLoads() {
    return create(Priority.LOAD);
  }

  /** Returns an account for repair and compaction. */
  static IoAccount createForMaintenance() {
    return create(Priority.MAINTENANCE);
  }

  private static IoAccount create(Priority priority) {
    IoAccount account = new IoAccount();
    account.setPriority(priority);
    return account;
  }
}

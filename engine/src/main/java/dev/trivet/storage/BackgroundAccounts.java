package dev.trivet.storage;

import dev.trivet.io.IoAccount;

/** Accounts whose I/O yields to queries, but only for a bounded time. */
final class BackgroundAccounts {
  private static final double LOAD_PRIORITY_SECONDS = 1;
  private static final double MAINTENANCE_PRIORITY_SECONDS = 2;

  private BackgroundAccounts() {}

  static IoAccount createForLoads() {
    return create(LOAD_PRIORITY_SECONDS);
  }

  /** Returns an account for repair and compaction. */
  static IoAccount createForMaintenance() {
    return create(MAINTENANCE_PRIORITY_SECONDS);
  }

  private static IoAccount create(double prioritySeconds) {
    IoAccount account = new IoAccount();
    account.setPrioritySeconds(prioritySeconds);
    return account;
  }
}

package dev.trivet.storage.file;

import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;

/** Accounts that get a bounded share of a disk or link that queries use too. */
public final class BackgroundAccounts {
  private BackgroundAccounts() {}

  public static IoAccount createForLoads() {
    return create(Priority.LOAD);
  }

  /** Returns an account for repair and compaction. */
  public static IoAccount createForMaintenance() {
    return create(Priority.MAINTENANCE);
  }

  private static IoAccount create(Priority priority) {
    IoAccount account = new IoAccount();
    account.setPriority(priority);
    return account;
  }
}

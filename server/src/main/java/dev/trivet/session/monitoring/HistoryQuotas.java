package dev.trivet.session.monitoring;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the bytes that each user adds to the history on one coordinator, so that no user's
 * statements displace the rows of others. Audited statements have a quota of their own.
 * Thread-safe.
 */
final class HistoryQuotas {
  /** A quota lasts for this fraction of the retention time. */
  private static final int PERIOD_COUNT = 4;

  /** With three coordinators, one user then fills at most 3/8 of the size limit. */
  private static final int MAX_BYTES_PER_QUOTA_BYTE = 32;

  private record Account(long userId, boolean isAudited) {}

  private final Map<Account, Long> usedBytes = new HashMap<>();
  private long periodNumber;

  /** Adds the bytes of one row, and returns whether they are within the quota. */
  synchronized boolean addBytes(
      long userId, boolean isAudited, long bytes, HistorySettings settings, long nowMillis) {
    long number = nowMillis / Math.max(1, settings.retention().toMillis() / PERIOD_COUNT);
    if (number != periodNumber) {
      periodNumber = number;
      usedBytes.clear();
    }
    return usedBytes.merge(new Account(userId, isAudited), bytes, Long::sum)
        <= settings.maxBytes() / MAX_BYTES_PER_QUOTA_BYTE;
  }
}

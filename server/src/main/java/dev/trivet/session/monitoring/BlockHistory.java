package dev.trivet.session.monitoring;

import org.jspecify.annotations.Nullable;

/**
 * The history's state of one transaction block. Only the entries of its BEGIN and of its end show
 * whether its DDL lasted, so the first audited statement makes both audited. One thread uses it.
 */
public final class BlockHistory {
  private @Nullable HistoryEntry beginEntry;
  private boolean isAudited;

  /** Precedes the entry of each audited statement of the block that has succeeded. */
  void auditBlock(QueryHistory history) {
    if (beginEntry != null && !isAudited) {
      history.auditBlockStart(beginEntry);
    }
    isAudited = true;
  }

  /** Keeps the block's first entry, which is that of its BEGIN. */
  void recordEntry(HistoryEntry entry) {
    if (beginEntry == null) {
      beginEntry = entry;
    }
  }

  boolean isAudited() {
    return isAudited;
  }
}

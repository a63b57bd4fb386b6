package dev.trivet.session.monitoring;

/** A sequence of the history's tables. The size limit deletes from the last series first. */
enum HistorySeries {
  /** DDL, grants and failed logins, which only their age deletes. */
  AUDIT("query_history_audit_"),
  GENERAL("query_history_"),
  /** The statements of users beyond their {@link HistoryQuotas}. */
  OVERFLOW("query_history_overflow_");

  private final String namePrefix;

  HistorySeries(String namePrefix) {
    this.namePrefix = namePrefix;
  }

  String formatTableName(long number) {
    return namePrefix + number;
  }

  /** Returns whether {@code tableName} is that of a table of this series. */
  boolean containsTable(String tableName) {
    return tableName.startsWith(namePrefix)
        && Character.isDigit(tableName.charAt(namePrefix.length()));
  }
}

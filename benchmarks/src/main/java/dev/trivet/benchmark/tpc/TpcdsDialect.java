package dev.trivet.benchmark.tpc;

/** Rewrites what PostgreSQL does not accept in TPC-DS queries, without changing their meaning. */
final class TpcdsDialect {
  private TpcdsDialect() {}

  static String translate(int queryNumber, String statement) {
    String sql = statement.replaceAll("(?i)([+-])\\s*(\\d+) days", "$1 interval '$2 days'");
    return switch (queryNumber) {
      // The generator's name for this column.
      case 30 -> sql.replace("c_last_review_date", "c_last_review_date_sk");
      // An ORDER BY expression cannot refer to an output column.
      case 36, 70, 86 ->
          sql.replaceFirst("(?is)(.*)order by", "select * from ($1) result order by");
      // A reserved word in DuckDB.
      case 90 -> sql.replaceAll("\\) at\\b", ") morning");
      default -> sql;
    };
  }
}

package dev.trivet.benchmark.tpc;

/** Rewrites what PostgreSQL does not accept in TPC-DS queries, without changing their meaning. */
final class TpcdsDialect {
  private TpcdsDialect() {}

  static String translate(int queryNumber, String statement) {
    String sql = statement.replaceAll("(?i)([+-])\\s*(\\d+) days", "$1 interval '$2 days'");
    return switch (queryNumber) {
      default -> sql;
    };
  }
}

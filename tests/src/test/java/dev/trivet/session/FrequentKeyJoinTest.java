package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrequentKeyJoinTest extends SqlClientTestBase {
  /** Each query has 5 * 10^10 pairs of equal keys, which would take many minutes to compare. */
  @Test
  void semiAndAntiJoinsOnHashedKeysVisitEachDuplicateOnce() throws SQLException {
    String definition =
        """
        CREATE TABLE %s AS SELECT 'customer-' || k AS code, k / 7.0 AS ratio, k / 7.0::float8 AS rate
        FROM (SELECT i * abs(i %% 2) AS k FROM generate_series(%d, %d) i) keys DISTRIBUTED RANDOMLY
        """;
    client.execute(definition.formatted("frequent_refunds", -19, 199_980));
    client.execute(definition.formatted("frequent_sales", 1, 1_000_000));
    client.execute("SET statement_timeout = '90s'");
    for (String condition :
        List.of(
            "s.code = r.code",
            "s.ratio = r.ratio",
            "s.rate = r.rate",
            "s.code IS NOT DISTINCT FROM r.code AND s.rate = r.rate")) {
      String query =
          "SELECT count(*) FROM frequent_refunds r WHERE %s (SELECT FROM frequent_sales s WHERE %s)";
      client.assertRows(query.formatted("EXISTS", condition), "199990");
      client.assertRows(query.formatted("NOT EXISTS", condition), "10");
    }
    client.execute("DROP TABLE frequent_refunds, frequent_sales");
  }
}

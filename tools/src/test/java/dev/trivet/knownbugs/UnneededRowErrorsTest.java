package dev.trivet.knownbugs;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class UnneededRowErrorsTest extends SqlClientTestBase {
  @Test
  void cteThatAFallibleConditionOfAnUntakenBranchReadsRaisesNoError() {
    String sql =
        """
        WITH total AS (SELECT sum(1::float8 / n) AS ratio FROM generate_series(0, 1) n)
        SELECT CASE WHEN k < 0 THEN
          CASE WHEN 1 / (SELECT ratio FROM total) > 0 THEN (SELECT -ratio FROM total) END END
        FROM generate_series(1, 2) k
        """;

    ExpectedFailure.assertBugShows(395, "division by zero", () -> client.execute(sql));
  }

  @Test
  void joinKeyRaisesNoErrorOnARowThatALaterComputedKeyRemoves() throws SQLException {
    client.execute(
        "CREATE TABLE coded_items AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code)");
    String sql =
        """
        SELECT CASE WHEN a.id < 0 THEN (SELECT max(code::int) FROM coded_items) END
        FROM coded_items a JOIN coded_items b ON a.code::int = b.id JOIN coded_items c ON a.id = c.id - 1
        """;

    ExpectedFailure.assertBugShows(396, "invalid input syntax", () -> client.execute(sql));
  }
}

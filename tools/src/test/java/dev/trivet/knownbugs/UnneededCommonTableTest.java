package dev.trivet.knownbugs;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.pgwire.SharedCluster;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class UnneededCommonTableTest {
  @Test
  void nonRepeatableCteOfTwoUntakenBranchesRaisesNoError(InProcessCluster cluster)
      throws SQLException {
    String sql =
        """
        WITH total AS (SELECT sum(1::float8 / n) AS ratio FROM generate_series(0, 1) n)
        SELECT CASE WHEN k < 0 THEN (SELECT ratio FROM total)
          WHEN k > 9 THEN (SELECT -ratio FROM total) END
        FROM generate_series(1, 2) k
        """;
    try (SqlClient client = new SqlClient(cluster.connect())) {
      ExpectedFailure.assertBugShows(193, "division by zero", () -> client.execute(sql));
    }
  }
}

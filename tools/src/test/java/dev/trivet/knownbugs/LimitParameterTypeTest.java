package dev.trivet.knownbugs;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LimitParameterTypeTest extends SqlClientTestBase {
  @Test
  void limitMakesAWindowsParameterAnInteger() throws SQLException {
    client.execute(
        """
        PREPARE limited_ranks AS SELECT rank() OVER (ORDER BY 0.0 * $1, i / $1)
        FROM generate_series(2, 3) i ORDER BY 1 LIMIT $1
        """);
    ExpectedFailure.assertBugShows(
        393, "\\[\"1\", \"2\"]", () -> client.assertRows("EXECUTE limited_ranks (2)", "1", "1"));
  }
}

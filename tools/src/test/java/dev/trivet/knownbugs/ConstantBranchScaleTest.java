package dev.trivet.knownbugs;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ConstantBranchScaleTest extends SqlClientTestBase {
  @Test
  void createdColumnHasTheScaleOfASubqueryInAConstantBranch() throws SQLException {
    client.execute(
        """
        CREATE TABLE branch_scales AS SELECT
          CASE WHEN 'a' NOT LIKE 'b' THEN (SELECT 2::decimal(5,0)) ELSE 10000000000000000000 END AS v
        """);
    client.execute("INSERT INTO branch_scales VALUES (2.5)");

    ExpectedFailure.assertBugShows(
        323, "2\\.5", () -> client.assertRows("SELECT max(v) FROM branch_scales", "3"));
  }
}

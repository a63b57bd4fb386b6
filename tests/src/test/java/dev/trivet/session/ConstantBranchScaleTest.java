package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ConstantBranchScaleTest extends SqlClientTestBase {
  @Test
  void createdColumnHasTheScaleOfAConstantBranchBehindALimit() throws SQLException {
    client.execute(
        """
        CREATE TABLE branch_scales AS SELECT * FROM
          (SELECT CASE WHEN true THEN 2::decimal(5,0) ELSE 1 END AS v LIMIT 1) s
        """);
    client.execute("INSERT INTO branch_scales VALUES (2.5)");

    client.assertRows("SELECT max(v) FROM branch_scales", "3");
  }

  /** PostgreSQL's scale depends on whether it pushes the filter into the subquery. */
  @Test
  void createdColumnHasNoScaleBehindASortAndAFilter() throws SQLException {
    client.execute(
        """
        CREATE TABLE filtered_scales AS SELECT * FROM
          (SELECT k, CASE WHEN true THEN 2::decimal(5,0) ELSE 1 END AS v
           FROM generate_series(1, 2) k ORDER BY k) s WHERE k > 0
        """);
    client.execute("INSERT INTO filtered_scales VALUES (3, 2.5)");

    client.assertRows("SELECT max(v) FROM filtered_scales", "2.5");
  }
}

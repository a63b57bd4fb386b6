package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Cases of docs/sql.md in which PostgreSQL's result depends on its plan, and Trivet's does not. */
class DocumentedDifferenceTest extends SqlClientTestBase {
  @Test
  void unneededOperandRaisesNoError() throws SQLException {
    client.execute("CREATE TABLE unneeded_operands AS SELECT 1 AS n");

    client.assertRows("SELECT CASE WHEN n > 0 THEN n ELSE 1 / 0 END FROM unneeded_operands", "1");
  }

  @Test
  void filterIgnoresTheSettingThatTheSelectListAssigns() throws SQLException {
    client.execute("SET application_name = 'old'");
    String query =
        """
        SELECT set_config('application_name', 'new', true) FROM generate_series(1, 2) n
        WHERE current_setting('application_name') || n LIKE 'old%'
        """;
    client.assertRows(query, "new", "new");
  }

  @Test
  void sumOfRealsIsRoundedOnce() throws SQLException {
    client.assertRows("SELECT sum(0.1::real)::text FROM generate_series(1, 10)", "1");
  }
}

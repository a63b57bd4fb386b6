package dev.trivet.session;

import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Statements with column defaults that fail in PostgreSQL and succeed in Trivet. */
class DefaultDifferenceTest extends SqlClientTestBase {
  @Test
  void dropDefaultPrecedesAddColumn() throws SQLException {
    client.execute("CREATE TABLE ordered_actions (id int)");
    String sql = "ALTER TABLE ordered_actions ADD c int DEFAULT 1, ALTER c DROP DEFAULT";
    ExpectedFailure.assertBugShows(
        2318, "error 42703.*not to be null", () -> client.assertError(sql, "42703"));
  }

  @Test
  void failingDefaultFailsAnInsertWithoutRows() throws SQLException {
    client.execute("CREATE TABLE failing_defaults (id int, c int DEFAULT 1 / 0)");
    String sql = "INSERT INTO failing_defaults (id) SELECT 1 WHERE false";
    ExpectedFailure.assertBugShows(
        2318, "error 22012.*not to be null", () -> client.assertError(sql, "22012"));
  }
}

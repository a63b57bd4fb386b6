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
  void roundingBeyondTheLargestScaleFails() {
    client.assertError("SELECT round(1.5, 256)", "54000");
    client.assertError("SELECT trunc(n * 1.5, n * 150) FROM generate_series(1, 2) n", "54000");
  }

  /** Bug 3422. */
  @Test
  void roundingBeyondTheLargestIntervalFails() {
    client.assertError("SELECT interval '2562047788:00:54.775807' second(2)", "22008");
    client.assertError("SELECT '-2562047788:00:54.775807'::interval(0)", "22008");
  }

  @Test
  void systemTypesAreOnlyForCasts() {
    client.assertError("CREATE TABLE named (a name)", "0A000");
    client.assertError("SELECT 6.5::\"char\"", "0A000");
  }

  @Test
  void unknownTypeOrSchemaNameIsAnError() {
    client.assertError("SELECT 'missing'::regtype", "42704");
    client.assertError("SELECT 'missing'::regnamespace", "3F000");
  }

  @Test
  void dateBeyondAllTimestampsIsCompared() throws SQLException {
    client.assertRows(
        "SELECT d > t FROM (VALUES (date '999999-12-31', timestamp '2024-01-01'), (NULL, NULL)) v (d, t) WHERE d IS NOT NULL",
        "t");
    client.assertError("SELECT date '999999-12-31'::timestamp", "22008");
  }

  @Test
  void sumOfRealsIsRoundedOnce() throws SQLException {
    client.assertRows("SELECT sum(0.1::real)::text FROM generate_series(1, 10)", "1");
  }
}

package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailingJoinKeyTest extends SqlClientTestBase {
  @Test
  void raisesTheErrorWithoutJoiningAllPairs() throws SQLException {
    client.execute(
        "CREATE TABLE guest_orders AS SELECT id, 'guest' AS customer FROM generate_series(1, 300000) id");
    // The 9e10 pairs of o and c would take far longer, and none of them matches p.
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT count(*) FROM guest_orders o JOIN guest_orders c ON o.customer::int = c.id
        JOIN guest_orders p ON (o.id + c.id) * 2 = p.id WHERE p.id::text LIKE '%1'
        """,
        "22P02");
  }

  @Test
  void raisesNoErrorOnARowThatAnInequalityOfItsTablesRemoves() throws SQLException {
    client.execute(
        "CREATE TABLE unequal_codes AS SELECT * FROM (VALUES (1, '2'), (2, 'x')) v (id, code)");

    client.assertRows(
        "SELECT a.id FROM unequal_codes a JOIN unequal_codes b ON a.id < b.id AND a.code::int = b.id",
        "1");
  }

  @Test
  void subqueryBehindManyOthersFailsOnlyOnUndecidedRows() throws SQLException {
    client.execute("CREATE TABLE decided_rows AS SELECT x FROM generate_series(0, 3) x");
    String conditions =
        IntStream.rangeClosed(-12, 0)
            .mapToObj("a.x IN (SELECT x - %d FROM decided_rows) OR "::formatted)
            .collect(Collectors.joining());

    client.assertRows(
        "SELECT count(*) FROM decided_rows a WHERE "
            + conditions
            + "EXISTS (SELECT FROM decided_rows b WHERE b.x = 100 / a.x)",
        "4");
  }

  @Test
  void subqueryKeepsItsComputedKey() throws SQLException {
    client.execute("CREATE TABLE serial_readings AS SELECT id FROM generate_series(0, 500000) id");
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT 1 / min((SELECT p.id FROM serial_readings p WHERE p.id = r.id - 1))
        FROM serial_readings r
        """,
        "22012");
  }

  @Test
  void subqueryWhoseKeyFailsDoesNotCompareAllPairs() throws SQLException {
    client.execute("CREATE TABLE failing_keys AS SELECT id FROM generate_series(0, 500000) id");
    client.execute("SET statement_timeout = '90s'");
    String query =
        "SELECT min((SELECT p.id FROM failing_keys p WHERE p.id = r.id + 1 / r.id AND p.id %s r.id)) IS NULL FROM failing_keys r";

    client.assertRows(query.formatted("<"), "t");
    client.assertError(query.formatted("<="), "22012");
  }

  @Test
  void joinKeepsTheKeyThatAllArmsOfAnOrHave() throws SQLException {
    client.execute("CREATE TABLE serial_orders AS SELECT id FROM generate_series(0, 500000) id");
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT 1 / min(a.id) FROM serial_orders a JOIN serial_orders b
        ON (a.id = b.id AND a.id + b.id < 10) OR (a.id = b.id AND a.id + b.id > 20)
        """,
        "22012");
  }

  @Test
  void rangeJoinSeesOnlyTheRowsThatTheKeyMatches() throws SQLException {
    client.execute(
        "CREATE TABLE coded_ranges AS SELECT id, id::text AS customer FROM generate_series(0, 500000) id");
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT 1 / min(o.id) FROM coded_ranges o JOIN coded_ranges c ON o.customer::int = c.id
        JOIN coded_ranges r ON c.id BETWEEN r.id AND greatest(r.id, 1) WHERE o.id < 10
        """,
        "22012");
  }

  @Test
  void checksAnOperandOfTwoTablesAfterTheKeyThatJoinsThem() throws SQLException {
    client.execute(
        "CREATE TABLE coded_sales AS SELECT id, id::text AS customer FROM generate_series(0, 300000) id");
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT 1 / min(s.id) FROM coded_sales s
        JOIN coded_sales c ON trim(s.customer)::int = c.id AND s.id + c.id = c.id
        """,
        "22012");
  }
}

package dev.trivet.knownbugs;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenBugsTest extends SqlClientTestBase {

  @Test
  void subqueryBehindManyOthersRunsOnlyForUndecidedRows() throws SQLException {
    client.execute("CREATE TABLE decided_rows AS SELECT x FROM generate_series(0, 3) x");
    String conditions =
        IntStream.rangeClosed(-12, 0)
            .mapToObj("a.x IN (SELECT x - %d FROM decided_rows) OR "::formatted)
            .collect(Collectors.joining());
    String query =
        "SELECT count(*) FROM decided_rows a WHERE "
            + conditions
            + "EXISTS (SELECT FROM decided_rows b WHERE b.x = 100 / a.x)";

    assertBugShows(72, "division by zero", () -> client.execute(query));
  }

  @Test
  void joinKeyRaisesNoErrorOnARowThatASubqueryAboveDistinctRemoves() throws SQLException {
    client.execute(
        "CREATE TABLE distinct_codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code)");
    String query =
        """
        SELECT * FROM (SELECT DISTINCT a.id FROM distinct_codes a JOIN distinct_codes b ON a.code::int = b.id) s
        WHERE id < (SELECT max(id) FROM distinct_codes)
        """;

    assertBugShows(114, "invalid input syntax", () -> client.execute(query));
  }

  @Test
  void joinKeyRaisesNoErrorOnARowThatAPlainScalarSubqueryRemoves() throws SQLException {
    client.execute(
        "CREATE TABLE scalar_codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code)");
    String query =
        """
        SELECT CASE WHEN a.id < 0 THEN (SELECT max(code::int) FROM scalar_codes) END
        FROM scalar_codes a JOIN scalar_codes b ON a.code::int = b.id
        WHERE a.id < (SELECT id FROM scalar_codes WHERE code = 'x')
        """;

    assertBugShows(114, "invalid input syntax", () -> client.execute(query));
  }

  @Test
  void joinKeyRaisesNoErrorOnARowThatAnInequalityOfItsTablesRemoves() throws SQLException {
    client.execute(
        "CREATE TABLE unequal_codes AS SELECT * FROM (VALUES (1, '2'), (2, 'x')) v (id, code)");
    String query =
        "SELECT a.id FROM unequal_codes a JOIN unequal_codes b ON a.id < b.id AND a.code::int = b.id";
    assertBugShows(114, "invalid input syntax", () -> client.execute(query));
  }

  @Test
  void subqueryWhoseKeyFailsDoesNotCompareAllPairs() throws SQLException {
    client.execute("CREATE TABLE failing_keys AS SELECT id FROM generate_series(0, 500000) id");
    String query =
        """
        SET LOCAL statement_timeout = '10s';
        SELECT min((SELECT p.id FROM failing_keys p WHERE p.id = r.id + 1 / r.id AND p.id < r.id)) FROM failing_keys r
        """;
    assertBugShows(711, "timeout", () -> client.execute(query));
  }
}

package dev.trivet.session;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Expected failures: statements whose plan after an error is too large, or carries no error. */
class UnneededErrorTest extends SqlClientTestBase {
  private static final String FAILING_SUBQUERIES =
      IntStream.range(0, 10)
          .mapToObj(
              """
              a.id = (SELECT count(DISTINCT b.id) FROM codes b
                WHERE a.id + %d = b.code::int AND a.code::int < 6 / (b.id - 1))"""
                  ::formatted)
          .collect(Collectors.joining(" OR "));

  @Test
  void subqueriesBehindATrueOperandRaiseNoError() throws SQLException {
    createCodes("guarded_subqueries");
    String query =
        "SELECT count(*) FROM codes a WHERE a.id IS NOT NULL AND (a.id IN (SELECT id FROM codes) OR %s)"
            .formatted(FAILING_SUBQUERIES);
    assertBugShows(72, "limit of 5000 operators", () -> client.execute(query));
  }

  @Test
  void keyOfAFullJoinRaisesNoErrorOnARowThatALaterJoinRemoves() throws SQLException {
    createCodes("full_join_keys");
    String query =
        """
        SELECT count(*) FROM (codes a FULL JOIN codes b ON a.code::int = b.id)
        JOIN codes n ON n.id = coalesce(a.id, b.id) WHERE n.code || n.id = 'none'
        """;
    assertBugShows(114, "invalid input syntax", () -> client.execute(query));
  }

  @Test
  void neededErrorOfManySubqueriesKeepsItsSqlState() throws SQLException {
    createCodes("needed_subqueries");
    String query = "SELECT count(*) FROM codes a WHERE " + FAILING_SUBQUERIES;
    SQLException error = catchThrowableOfType(SQLException.class, () -> client.execute(query));
    assertBugShows(945, "54001", () -> assertThat(error.getSQLState()).isIn("22P02", "22012"));
  }

  private void createCodes(String schemaName) throws SQLException {
    client.execute("CREATE SCHEMA %1$s; SET search_path = %1$s".formatted(schemaName));
    client.execute(
        "CREATE TABLE codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x'), (NULL, '3')) v (id, code)");
  }
}

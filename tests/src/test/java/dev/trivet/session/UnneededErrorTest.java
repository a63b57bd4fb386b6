package dev.trivet.session;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements whose plan after an error is large, or has an operator that carries no error. */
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
    client.assertRows(query, "2");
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
    client.assertError(query.replace("'none'", "'x2'"), "22P02");
  }

  /** Bug 3280. The first plan fails, because it casts in the scan. */
  @Test
  void planAfterAnErrorKeepsEachFullJoin() throws SQLException {
    createCodes("full_join_chain");
    String query =
        """
        WITH numbers AS NOT MATERIALIZED (SELECT a.code::int AS n FROM codes a JOIN codes b USING (id)
          WHERE a.code || b.code = '11' AND a.code::int > 0)
        SELECT count(*) FROM numbers a
        FULL JOIN numbers b USING (n) FULL JOIN numbers c USING (n) FULL JOIN numbers d USING (n)
        """;
    client.assertRows(query, "1");
    assertThat(client.selectRows("EXPLAIN ANALYZE " + query))
        .filteredOn(line -> line.contains("(full) build"))
        .hasSize(3);
  }

  @Test
  void keyOfAWindowRaisesNoErrorOnARowThatALaterJoinRemoves() throws SQLException {
    createCodes("window_keys");
    String query =
        """
        SELECT max(position) FROM (SELECT id, rank() OVER (ORDER BY code::int) AS position FROM codes) a
        JOIN codes n ON n.id = a.id WHERE n.code || n.id = 'none'
        """;
    assertBugShows(114, "invalid input syntax", () -> client.execute(query));
  }

  @Test
  void neededErrorOfManySubqueriesKeepsItsSqlState() throws SQLException {
    createCodes("needed_subqueries");
    String query = "SELECT count(*) FROM codes a WHERE " + FAILING_SUBQUERIES;
    SQLException error = catchThrowableOfType(SQLException.class, () -> client.execute(query));
    assertThat(error.getSQLState()).isIn("22P02", "22012");
  }

  /** Each failing key copies the inputs of its join, so the plan exceeds the operator limit. */
  @Test
  void planThatExceedsALimitAfterAnErrorNamesBothCauses() throws SQLException {
    createCodes("oversized_plan");
    String query =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    " JOIN codes t%2$d ON t%1$d.code::int = t%2$d.id".formatted(index, index + 1))
            .collect(Collectors.joining("", "SELECT count(*) FROM codes t0", ""));
    SQLException error = catchThrowableOfType(SQLException.class, () -> client.execute(query));
    assertThat(error.getSQLState()).isEqualTo("54001");
    assertThat(error.getMessage())
        .contains("invalid input syntax for type integer", "limit of 5000 operators");
  }

  @Test
  void skippedSubqueryWithSeveralRowsRaisesNoError() throws SQLException {
    createCodes("skipped_subquery");
    String earlierOperands =
        IntStream.range(10, 17)
            .mapToObj(
                "a.id IN (SELECT b.id + %d FROM codes b WHERE b.id = (SELECT c.id FROM codes c WHERE c.id = b.id))"
                    ::formatted)
            .collect(Collectors.joining(" OR "));
    String query =
        """
        SELECT count(*) FROM codes a WHERE a.id IS NOT NULL
        AND (%s OR a.id IN (SELECT id FROM codes) OR a.id = (SELECT id FROM codes))
        """
            .formatted(earlierOperands);
    assertBugShows(72, "more than one row", () -> client.execute(query));
  }

  /** Half this depth takes over 30 s, so the outcome does not depend on the machine. */
  @Test
  void errorOfDeeplyNestedKeysPrecedesTheTimeout() throws SQLException {
    createCodes("nested_keys");
    String input = "codes";
    for (int depth = 0; depth < 28; depth++) {
      input =
          "(SELECT (SELECT b.id FROM %s b WHERE a.id = b.code::int) AS id, code FROM codes a)"
              .formatted(input);
    }
    String query = "SELECT sum(id) FROM %s s WHERE id > 0".formatted(input);
    client.execute("SET statement_timeout = '2s'");
    SQLException error = catchThrowableOfType(SQLException.class, () -> client.execute(query));
    assertBugShows(945, "57014|54001", () -> assertThat(error.getSQLState()).isEqualTo("22P02"));
  }

  private void createCodes(String schemaName) throws SQLException {
    client.execute("CREATE SCHEMA %1$s; SET search_path = %1$s".formatted(schemaName));
    client.execute(
        "CREATE TABLE codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x'), (NULL, '3')) v (id, code)");
  }
}

package dev.trivet.pgwire;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a SQL file cannot expect of WITH RECURSIVE: its limits, refusals and dependencies. */
class RecursiveQueryTest extends SqlClientTestBase {
  private static final String ENDLESS_QUERY =
      "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";

  @Test
  void traversesALargeHierarchy() throws SQLException {
    client.execute(
        "CREATE TABLE tree AS SELECT id, id / 4 AS parent_id FROM generate_series(1, 65535) id");
    client.assertRows(
        """
        WITH RECURSIVE r (id, depth) AS
          (SELECT 0, 0 UNION ALL SELECT t.id, depth + 1 FROM tree t JOIN r ON parent_id = r.id)
        SELECT count(*), max(depth) FROM r JOIN tree USING (id)""",
        "65535|8");
  }

  @Test
  void statementTimeoutEndsAnEndlessRecursion() throws SQLException {
    client.execute("SET statement_timeout = 200");
    client.assertError(ENDLESS_QUERY, "57014", "statement timeout");
  }

  @Test
  @Tag("external")
  void iterationLimitEndsAnEndlessRecursion() {
    client.assertError(ENDLESS_QUERY, "54000", "100000 iterations");
  }

  @Test
  void memoryLimitEndsAGrowingRecursion() {
    client.assertError(
        "WITH RECURSIVE r (n, s) AS (SELECT 1, repeat('x', 1000000) UNION SELECT n + 1, s FROM r) SELECT count(*) FROM r",
        "54000",
        "268435456 bytes");
  }

  @Test
  void refusesAReferenceToAnEnclosingQuery() {
    client.assertError(
        "SELECT (WITH RECURSIVE r (n) AS (SELECT k UNION TABLE r) TABLE r) FROM generate_series(1, 2) k",
        "0A000",
        "enclosing query");
    client.assertError(
        "WITH RECURSIVE a (n) AS (SELECT 1 UNION (WITH RECURSIVE b AS (TABLE a UNION TABLE b) TABLE b)) TABLE a",
        "0A000",
        "enclosing query");
  }

  @Test
  void refusesSearchAndCycleClauses() {
    for (String clause : List.of("SEARCH DEPTH FIRST BY n SET o", "CYCLE n SET c USING p")) {
      client.assertError(
          "WITH RECURSIVE r (n) AS (SELECT 1 UNION TABLE r) " + clause + " TABLE r", "0A000");
    }
  }

  @Test
  void viewDependsOnTheColumnsOfItsRecursiveTerms() throws SQLException {
    client.execute("CREATE TABLE links (a integer, b integer)");
    client.execute(
        "CREATE VIEW linked AS WITH RECURSIVE r (a) AS (SELECT 1 UNION SELECT b FROM r NATURAL JOIN links) TABLE r");
    client.assertError("ALTER TABLE links RENAME a TO c", "2BP01");
  }
}

package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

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
        "CREATE TABLE recursion_tree AS SELECT id, id / 4 AS parent_id FROM generate_series(1, 65535) id");
    client.assertRows(
        """
        WITH RECURSIVE r (id, depth) AS
          (SELECT 0, 0 UNION ALL SELECT t.id, depth + 1 FROM recursion_tree t JOIN r ON parent_id = r.id)
        SELECT count(*), max(depth) FROM r JOIN recursion_tree USING (id)""",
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

  /** The messages differ from PostgreSQL's, so a SQL file cannot have these. */
  @Test
  void refusesMismatchedColumns() {
    client.assertError(
        "WITH RECURSIVE r (n) AS (SELECT NULL UNION SELECT 1 FROM r) TABLE r", "42804");
    client.assertError("WITH RECURSIVE r (n, m) AS (SELECT 1 UNION TABLE r) TABLE r", "42P10");
  }

  @Test
  void precedesADelete() throws SQLException {
    client.execute("CREATE TABLE deleted_ids AS SELECT * FROM generate_series(1, 4) id");
    client.execute(
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n * 2 FROM r WHERE n < 4) DELETE FROM deleted_ids USING r WHERE id = n");
    client.assertRows("TABLE deleted_ids", "3");
  }

  @Test
  void explainRunsNoIteration() throws SQLException {
    client.execute("CREATE TABLE explained_links (a integer, b integer)");
    client.execute("INSERT INTO explained_links VALUES (1, 1)");
    assertThat(
            client.selectRows(
                """
                EXPLAIN WITH RECURSIVE r (n) AS
                  (SELECT 1 UNION ALL SELECT b FROM r JOIN explained_links ON a = n),
                  s (m, x) AS (SELECT n, random() FROM r UNION SELECT m + 1, random() FROM s, r)
                SELECT * FROM r, s a, s b"""))
        .anyMatch(line -> line.contains("explained_links"));
  }

  @Test
  void cachedResultsAndMaterializedViewsSeeChangesOfTheIteratedTable() throws SQLException {
    String query =
        """
        WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT b FROM r JOIN cached_links ON a = n)
        SELECT count(*) FROM r JOIN cached_nodes ON id = n""";
    client.execute("CREATE TABLE cached_links AS SELECT 1 AS a, 2 AS b");
    client.execute("CREATE TABLE cached_nodes AS SELECT * FROM generate_series(1, 9) id");
    client.execute("CREATE MATERIALIZED VIEW cached_count AS " + query);
    for (int count = 2; count < 5; count++) {
      client.execute("REFRESH MATERIALIZED VIEW cached_count");
      client.assertRows("TABLE cached_count", "" + count);
      client.assertRows(query, "" + count);
      client.execute("INSERT INTO cached_links VALUES (%d, %d)".formatted(count, count + 1));
    }
  }

  @Test
  void queryIgnoresAMaterializedViewWhoseSourceHasBecomeRecursive() throws SQLException {
    client.execute("CREATE TABLE covered AS SELECT id % 3 AS k FROM generate_series(1, 30000) id");
    client.execute("CREATE VIEW covered_keys AS SELECT k FROM covered");
    client.execute(
        "CREATE MATERIALIZED VIEW covering AS SELECT k, count(*) FROM covered_keys GROUP BY k");
    for (String source :
        List.of(
            "WITH RECURSIVE r (k) AS (SELECT 0 UNION SELECT k FROM covered JOIN r USING (k)) TABLE r",
            "SELECT k FROM covered TABLESAMPLE BERNOULLI (10)")) {
      client.execute("CREATE OR REPLACE VIEW covered_keys AS " + source);
      client.execute("INSERT INTO covered VALUES (7)");
      client.assertRows(
          "SELECT count(*) FROM covered WHERE k < 3 GROUP BY k", "10000", "10000", "10000");
    }
  }

  @Test
  void recursiveTermNeedsPrivilegesUnlessAViewGrantsThem() throws SQLException {
    String query = "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM r, private_ids) TABLE r";
    client.execute("CREATE TABLE private_ids AS SELECT 2 AS id");
    client.execute("CREATE VIEW granted_ids AS " + query);
    client.execute("CREATE ROLE recursion_reader; GRANT SELECT ON granted_ids TO recursion_reader");
    client.execute("SET ROLE recursion_reader");
    client.assertError(query, "42501", "private_ids");
    client.assertError("EXPLAIN " + query, "42501", "private_ids");
    client.assertRows("SELECT sum(n) FROM granted_ids", "3");
  }

  @Test
  void viewDependsOnTheColumnsOfItsRecursiveTerms() throws SQLException {
    client.execute("CREATE TABLE recursion_links (a integer, b integer)");
    client.execute(
        "CREATE VIEW linked AS WITH RECURSIVE r (a) AS (SELECT 1 UNION SELECT b FROM r NATURAL JOIN recursion_links) TABLE r");
    client.assertError("ALTER TABLE recursion_links RENAME a TO c", "2BP01");
    client.assertError("DROP TABLE recursion_links", "2BP01");
  }
}

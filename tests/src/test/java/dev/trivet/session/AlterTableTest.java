package dev.trivet.session;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AlterTableTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  /** Replaces @ in SQL. */
  private final String table = "altered" + TEST_COUNT.incrementAndGet();

  @BeforeEach
  void createTable() throws SQLException {
    executeSql(
        "CREATE TABLE @ (id int NOT NULL, note text, day date, amount int); INSERT INTO @ VALUES (1, 'a', '2024-01-02', 10)");
  }

  @AfterEach
  void dropTables() throws SQLException {
    executeSql("DROP TABLE IF EXISTS @, @_new CASCADE");
  }

  @Test
  void readsLoadsOfEachEarlierDefinition() throws SQLException {
    executeSql(
        "ALTER TABLE @ DROP note, ADD COLUMN note int, ADD IF NOT EXISTS id text, DROP IF EXISTS missing");
    executeSql("INSERT INTO @ VALUES (2, NULL, 20, 7); ALTER TABLE @ ADD tag text, DROP day");
    executeSql("ALTER TABLE @ RENAME amount TO total; INSERT INTO @ VALUES (3, 30, 8, 't')");
    assertRows("SELECT * FROM @ ORDER BY total", "1|10|null|null", "2|20|7|null", "3|30|8|t");
    assertRows("SELECT id FROM @ WHERE tag IS NULL AND note IS NULL", "1");
    executeSql("ALTER TABLE @ DROP id");
    assertRows("SELECT count(*) FROM @ a JOIN @ b USING (total) WHERE total > 10", "2");
    assertRows(
        "SELECT distribution, sort_column FROM system.tables WHERE table_name = '@'",
        "random|null");
  }

  @Test
  void viewsKeepTheirMeaning() throws SQLException {
    executeSql(
        "CREATE VIEW @_all AS TABLE @; CREATE VIEW @_ids AS SELECT '😀' AS s, @.id FROM @ JOIN public.@ b USING (id)");
    executeSql(
        "ALTER TABLE @ ADD extra int; ALTER TABLE @ RENAME note TO remark; ALTER TABLE @ RENAME TO @_new");
    executeSql("CREATE TABLE @ (id int)");
    assertRows("TABLE @_all", "1|a|2024-01-02|10");
    assertRows("SELECT note FROM @_all", "a");
    assertError("ALTER TABLE @_new DROP day", "2BP01");
    executeSql("ALTER TABLE @_new DROP day CASCADE, DROP extra");
    assertError("TABLE @_all", "42P01");
    assertRows("SELECT id FROM @_ids", "1");
    assertError("DROP TABLE @_new", "2BP01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT note FROM @; RENAME note TO remark
          SELECT x FROM @, (SELECT 1 AS x) s; RENAME note TO x
          SELECT (SELECT amount FROM @) FROM (SELECT 1 AS amount) s; DROP amount
          SELECT b FROM @ t (a, b); DROP note
          SELECT * FROM @ t (a, b, c, d); DROP note
          SELECT d FROM @ t (a, b, c, d) WHERE b > ''; DROP note
          SELECT (SELECT b FROM @ t (a, b)) FROM (SELECT 'x' AS b) s; DROP note
          SELECT count(*) FROM @ a NATURAL JOIN @ b; DROP note
          """)
  void viewBlocksAChangeOfItsMeaning(String query, String alteration) throws SQLException {
    executeSql("CREATE VIEW @_view AS " + query);
    assertError("ALTER TABLE @ " + alteration, "2BP01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT d FROM @ t (a, b, c, d); DROP note CASCADE
          SELECT d FROM @ t (a, b, c, d); DROP note, DROP id, DROP day, ADD extra int
          SELECT d FROM @ t (a, b, c, d); ALTER note TYPE varchar(9)
          SELECT amount FROM @ t(a)WHERE '😀' > ''; DROP id CASCADE
          SELECT a * 10 FROM @ t (a, b, c, d); DROP amount CASCADE
          SELECT '😀'::text || "D" FROM @ t (a, b, c, "D") JOIN @ u (a, e) USING (a); DROP note CASCADE
          SELECT d FROM (@ CROSS JOIN (SELECT 1 AS one) s) t (a, b, c, d, e); DROP note CASCADE
          WITH w AS (SELECT d FROM @ t (a, b, c, d)) SELECT sum(w.d / 1) FROM w, w v; DROP day CASCADE
          """)
  void viewKeepsItsColumnAliasesAfterAChangeOfAnUnusedColumn(String query, String alteration)
      throws SQLException {
    executeSql(
        "CREATE VIEW @_view (result) AS %s; CREATE MATERIALIZED VIEW @_stored (result) AS %s"
            .formatted(query, query));
    executeSql("CREATE TABLE @_new AS TABLE @_view; ALTER TABLE @ " + alteration);
    executeSql("REFRESH MATERIALIZED VIEW @_stored");
    assertRows("SELECT count(*) FROM @_new NATURAL JOIN @_view NATURAL JOIN @_stored", "1");
  }

  @Test
  void removingAColumnAliasFailsAfterAConcurrentReplacementOfTheView() throws SQLException {
    executeSql("CREATE VIEW @_view AS SELECT d FROM @ t (a, b, c, d)");
    try (SqlClient other = connectWith("")) {
      other.execute("BEGIN; ALTER TABLE @ DROP note".replace("@", table));
      executeSql("CREATE OR REPLACE VIEW @_view AS SELECT 30 AS d");
      other.assertError("COMMIT", "40001", table + "_view");
    }
    assertRows("TABLE @_view", "30");
    executeSql("DROP VIEW @_view");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM (@ CROSS JOIN @_new) j (a, b, c, d, e)",
        "SELECT (SELECT y FROM (@ CROSS JOIN @_new) j (a, b, c, d)) FROM (SELECT 99 AS y) s",
        "SELECT a FROM (SELECT * FROM @, @_new) j (a, b, c, d, e)"
      })
  void concurrentDropsConflictIfColumnAliasesSpanBothTables(String query) throws SQLException {
    executeSql("CREATE TABLE @_new AS SELECT 2 AS x, 1 AS y; CREATE VIEW @_view AS " + query);
    try (SqlClient other = connectWith("")) {
      other.execute("BEGIN; ALTER TABLE @ DROP amount".replace("@", table));
      executeSql("ALTER TABLE @_new DROP x");
      other.assertError("COMMIT", "40001", table + "_new");
    }
    assertRows("TABLE @_view", "1");
  }

  @Test
  void definitionOfARecursiveViewOmitsAnAddedColumn() throws SQLException {
    executeSql(
        """
        CREATE VIEW @_view AS WITH RECURSIVE w (id, depth) AS (
          SELECT 1, 0 UNION SELECT amount, w.depth + 1 FROM w NATURAL JOIN @) SELECT id FROM w;
        ALTER TABLE @ ADD depth int\
        """);
    String definition =
        client.selectRows("SELECT pg_get_viewdef('%s_view'::regclass)".formatted(table)).getFirst();
    assertRows("SELECT id FROM (%s) s ORDER BY id".formatted(definition), "1", "10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ADD id int; 42701
          ADD extra int NOT NULL; 23502
          ADD extra int DEFAULT 1 CHECK (extra > 1); 23514
          ADD extra int DEFAULT 1, ALTER note TYPE int USING note::int; 22P02
          SET DISTRIBUTED BY (missing); 42703
          DROP missing; 42703
          DROP id, DROP note, DROP day, DROP amount; 0A000
          RENAME id TO note; 42701
          RENAME TO @; 42P07
          """)
  void failsWithoutAnyChange(String alteration, String expectedState) {
    assertError("ALTER TABLE @ " + alteration, expectedState);
    assertRows("TABLE @", "1|a|2024-01-02|10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          INSERT INTO @ VALUES (2); DROP note
          INSERT INTO @ TABLE @; ADD extra int
          CREATE VIEW @_view AS TABLE @; ADD extra int
          ALTER TABLE @ DROP amount; DROP note
          TRUNCATE @; RENAME TO @_new
          INSERT INTO @ VALUES (2); 'DROP note; TRUNCATE @'
          INSERT INTO @ VALUES (2); ALTER note SET NOT NULL
          INSERT INTO @ VALUES (2); ADD extra int DEFAULT 1
          INSERT INTO @ TABLE @; ALTER id TYPE text
          INSERT INTO @ TABLE @; SET DISTRIBUTED BY (note)
          UPDATE @ SET note = NULL; ADD PRIMARY KEY (note)
          DELETE FROM @; ALTER amount TYPE bigint
          INSERT INTO @ TABLE @; ALTER amount TYPE int USING 100 * amount
          CREATE VIEW @_view AS TABLE @; ALTER id TYPE text
          """)
  void writeOfTheEarlierDefinitionFails(String sql, String alteration) throws SQLException {
    try (SqlClient other = connectWith("")) {
      other.execute("BEGIN; " + sql.replace("@", table));
      executeSql("ALTER TABLE @ " + alteration);
      other.assertError("COMMIT", "40001", table);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO @ (id, amount) VALUES (2, 77)", "UPDATE @ SET amount = 77"})
  void replacingAColumnFailsAfterAConcurrentWrite(String concurrentSql) throws SQLException {
    try (SqlClient other = connectWith("")) {
      other.execute(
          "BEGIN; ALTER TABLE @ ADD wide bigint; UPDATE @ SET wide = amount WHERE amount > 10; ALTER TABLE @ DROP amount"
              .replace("@", table));
      executeSql(concurrentSql);
      other.assertError("COMMIT", "40001", table);
    }
    assertRows("SELECT max(amount) FROM @", "77");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER note SET NOT NULL",
        "ADD PRIMARY KEY (note)",
        "ALTER id TYPE bigint",
        "ADD extra int DEFAULT 1",
        "SET DISTRIBUTED REPLICATED"
      })
  void examinationOfTheRowsFailsAfterAConcurrentWrite(String alteration) throws SQLException {
    String sql = "ALTER TABLE " + table + " " + alteration;
    try (SqlClient other = connectWith("")) {
      other.execute("BEGIN; " + sql);
      executeSql("INSERT INTO @ (id, note) VALUES (2, 'b')");
      other.assertError("COMMIT", "40001", table);
      other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      executeSql("DELETE FROM @ WHERE id = 1");
      other.assertError(sql + "; COMMIT", "40001", table);
    }

    assertRows("TABLE @", "2|b|null|null");
  }

  @Test
  void insertThatContinuesALoadOfTheEarlierDefinitionFails() throws SQLException {
    try (SqlClient other = connectWith("")) {
      other.execute("BEGIN; INSERT INTO " + table + " VALUES (2)");
      executeSql("ALTER TABLE @ DROP note");
      other.assertError("INSERT INTO " + table + " VALUES (3)", "40001", table);
    }
  }

  @Test
  void likeCopiesColumnsAndPlacement() throws SQLException {
    executeSql(
        "CREATE TABLE @_new (first int, LIKE @) DISTRIBUTED BY (note) SORTED BY (amount); DROP TABLE @");
    executeSql("CREATE TABLE @ (LIKE @_new INCLUDING ALL); INSERT INTO @ VALUES (1, 2)");
    assertRows("TABLE @", "1|2|null|null|null");
    assertRows(
        "SELECT distribution_key, sort_column FROM system.tables WHERE table_name = '@'",
        "note|amount");
    assertError("INSERT INTO @ VALUES (1)", "23502");
  }

  /** A staging of each action would apply all earlier ones again, which takes cubic time. */
  @Test
  void addsHundredsOfColumnsInOneStatement() throws SQLException {
    executeSql("CREATE VIEW @_all AS TABLE @");
    executeSql(
        IntStream.range(0, 1500)
            .mapToObj("ADD c%d int"::formatted)
            .collect(
                Collectors.joining(
                    ", ", "SET LOCAL statement_timeout = '2min'; ALTER TABLE @ ", "")));
    assertRows("TABLE @_all", "1|a|2024-01-02|10");
    assertRows("SELECT id, c1499 FROM @", "1|null");
  }

  private void assertRows(String sql, String... expected) {
    client.assertRows(sql.replace("@", table), expected);
  }

  private void assertError(String sql, String expectedState) {
    client.assertError(sql.replace("@", table), expectedState);
  }

  private void executeSql(String sql) throws SQLException {
    client.execute(sql.replace("@", table));
  }
}

package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader may read views, but not their table, whose second row they omit. */
class RestrictedViewTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String name = "restricted" + TEST_COUNT.incrementAndGet();
  private SqlClient reader;

  @BeforeEach
  void createObjects() throws SQLException {
    client.execute(
        """
        CREATE USER %1$s PASSWORD 'secret'; CREATE SCHEMA %1$s AUTHORIZATION %1$s; SET search_path = %1$s;
        CREATE TABLE employees (department text, note text, salary int);
        INSERT INTO employees VALUES ('stores', '1', 1), ('board', 'hidden', 2000000000);
        CREATE TABLE departments AS SELECT 'stores' AS name;
        CREATE VIEW filtered AS SELECT * FROM employees WHERE lower(upper(lower(department))) = 'stores';
        CREATE VIEW joined AS SELECT * FROM employees WHERE lower(department) IN (SELECT name FROM departments);
        CREATE VIEW grouped AS SELECT note, salary FROM employees GROUP BY 1, 2 HAVING min(department) = 'stores' ORDER BY 2;
        CREATE VIEW projected AS SELECT department FROM employees;
        GRANT SELECT ON filtered, joined, grouped, projected TO %1$s\
        """
            .formatted(name));
    reader = connectWith("&password=secret&user=" + name);
  }

  @AfterEach
  void dropObjects() throws SQLException {
    reader.close();
    client.execute("DROP SCHEMA %1$s CASCADE; DROP OWNED BY %1$s; DROP USER %1$s".formatted(name));
  }

  @ParameterizedTest
  @ValueSource(strings = {"filtered", "joined", "grouped"})
  void omittedRowRaisesNoError(String view) throws SQLException {
    reader.execute("CREATE TABLE ones AS SELECT 1 AS id; CREATE TABLE copy (salary int)");
    reader.execute("CREATE VIEW own AS SELECT * FROM %s WHERE note::int = 1".formatted(view));
    for (String query :
        List.of(
            "SELECT salary FROM own",
            "SELECT salary FROM %s WHERE note::int = 1",
            "SELECT salary FROM %s WHERE length(repeat('xx', salary)) = 2",
            "SELECT salary FROM %s FULL JOIN ones ON id = note::int WHERE salary > 0",
            "SELECT salary FROM (SELECT * FROM %s WHERE note::int = 1 LIMIT 5) first_rows",
            "SELECT (SELECT max(salary) FROM %s WHERE note::int = id) FROM ones",
            "SELECT id FROM ones WHERE EXISTS (SELECT FROM %s WHERE note::int > id - 1)",
            "SELECT salary FROM ones, LATERAL (SELECT * FROM %s WHERE note::int = id LIMIT 1) l",
            "WITH v AS (TABLE %s) SELECT a.salary FROM v a, v b WHERE a.note::int = 1 AND b.note::int = 1")) {
      reader.assertRows(query.formatted(view), "1");
      reader.execute("INSERT INTO copy " + query.formatted(view));
    }
    reader.assertRows("SELECT count(*) FROM copy", "9");
    reader.assertError(
        "SELECT FROM %s WHERE (note || 'x')::int = 1".formatted(view), "22P02", "1x");
  }

  @Test
  void planAndProfileRevealNoOmittedRow() {
    String query = "SELECT * FROM filtered WHERE salary > ";
    assertThat(reader.selectRows("EXPLAIN " + query + 1999999999))
        .isEqualTo(reader.selectRows("EXPLAIN " + query + 2000000000));
    assertThat(reader.selectRows("EXPLAIN (ANALYZE, FORMAT JSON) " + query + 0).getFirst())
        .contains("\"row_count\" : 1")
        .doesNotContain("scanned_row_count");
    assertThat(reader.selectRows("EXPLAIN ANALYZE " + query + 0).getLast())
        .startsWith("Result: 1 rows");

    String profileQuery =
        "SELECT count(*) > 0 FROM system.query_operators JOIN system.queries USING (query_id) WHERE user_name = '%s' AND query LIKE 'EXPLAIN%%'"
            .formatted(name);
    reader.assertRows(profileQuery, "f");
    client.assertRows(profileQuery, "t");
  }

  /** Bug 3025. */
  @Test
  void planOfARecursiveViewRevealsNoOmittedRow() throws SQLException {
    client.execute(
        """
        CREATE VIEW tree AS WITH RECURSIVE r AS (
          SELECT * FROM employees WHERE department = 'stores'
          UNION ALL SELECT e.* FROM employees e JOIN r ON e.salary = r.salary + 1) TABLE r;
        GRANT SELECT ON tree TO PUBLIC
        """);
    assertThat(reader.selectRows("EXPLAIN SELECT * FROM tree WHERE salary > 5"))
        .isEqualTo(reader.selectRows("EXPLAIN TABLE filtered"));
    reader.assertRows("SELECT salary FROM tree WHERE note::int = 1", "1");
  }

  @Test
  void profileOfAnIncrementalRefreshIsHidden() throws SQLException {
    reader.execute("SET trivet.result_cache = on");
    reader.execute("CREATE MATERIALIZED VIEW probe AS SELECT * FROM filtered WHERE salary > 5");
    client.execute("INSERT INTO employees VALUES ('board', 'hidden', 7)");
    reader.execute("REFRESH MATERIALIZED VIEW probe");

    reader.assertRows(
        "SELECT count(*) FROM system.query_operators WHERE scanned_row_count IS NOT NULL", "0");
  }

  @Test
  void reuseMethodDoesNotDependOnAnOmittedRow() throws SQLException {
    reader.execute("SET trivet.result_cache = on; CREATE TABLE own AS SELECT 1 AS salary");
    String query = "SELECT count(*) FROM joined JOIN own USING (salary)";
    reader.execute("CREATE MATERIALIZED VIEW probe AS " + query);
    for (int rowCount = 2; rowCount <= 4; rowCount++) {
      reader.execute("INSERT INTO own VALUES (1)");
      reader.assertRows(query, String.valueOf(rowCount));
    }
    reader.execute("REFRESH MATERIALIZED VIEW probe");

    reader.assertRows("TABLE probe", "4");
    reader.assertRows(
        "SELECT DISTINCT result_cache FROM system.queries WHERE query = '%s'".formatted(query),
        "miss");
    reader.assertRows(
        "SELECT refresh_method FROM system.tables WHERE refresh_method IS NOT NULL", "full");
  }

  @Test
  void planIsVisibleIfTheViewOmitsNothingThatTheReaderMayNotRead() throws SQLException {
    assertThat(String.join("", reader.selectRows("EXPLAIN TABLE projected"))).contains("employees");
    client.execute("GRANT SELECT ON employees TO " + name);
    assertThat(String.join("", reader.selectRows("EXPLAIN TABLE filtered"))).contains("employees");
  }
}

package dev.trivet.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans that the result cache and materialized views derive behave like the query's own. */
class DerivedPlanTest {
  private static final String COORDINATOR = "coordinator-0";

  private static InProcessCluster cluster;
  private ReuseClient client;
  private SqlClient sql;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    try (SqlClient sql = new SqlClient(cluster.connect())) {
      sql.execute("CREATE USER analyst PASSWORD 'secret'");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    client = ReuseClient.connect(cluster, COORDINATOR);
    sql = client.sql();
    sql.execute("DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int, weight real)");
    sql.execute("GRANT SELECT ON t TO analyst");
    sql.execute("INSERT INTO t SELECT i, 131072 FROM generate_series(1, 1024) i");
    sql.execute("INSERT INTO t VALUES (0, 0)");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH c AS (SELECT id, rank() OVER (ORDER BY id) FROM t) SELECT count(*) FROM c a JOIN c b USING (id)",
        "WITH c AS (SELECT id, random() FROM t) SELECT count(*) FROM c WHERE id > (SELECT avg(id) FROM c)",
        "WITH c AS (SELECT id, rank() OVER (ORDER BY id) FROM t) SELECT sum(a.id::float8) FROM c a, (SELECT id FROM c ORDER BY 1 LIMIT 1) b",
        "WITH top AS (SELECT id FROM t ORDER BY id LIMIT 3), c AS (SELECT id, rank() OVER (ORDER BY id) FROM (SELECT id FROM t UNION ALL TABLE top) u) SELECT count(*) FROM c a JOIN c b USING (id)"
      })
  void sharedInputMayLoseItsUnrepeatableColumn(String query) throws SQLException {
    sql.execute("CREATE MATERIALIZED VIEW stored AS " + query);
    for (int id = 1; id <= 3; id++) {
      client.checkQuery(query);
      sql.execute("INSERT INTO t VALUES (%d, 0); REFRESH MATERIALIZED VIEW stored".formatted(id));
      assertThat(sql.selectRows("TABLE stored")).isEqualTo(sql.selectRows(query));
    }
  }

  @Test
  void sumOfRealsIsRoundedOnce() throws SQLException {
    String query = "SELECT sum(weight)::float8 FROM t";
    client.assertReuse(query, Reuse.MISS);
    sql.execute("CREATE MATERIALIZED VIEW total AS " + query);
    // Each load is less than half of the sum's last place, which is 16.
    for (int id = 0; id < 4; id++) {
      sql.execute("INSERT INTO t VALUES (0, 7.5)");
      client.assertReuse(query, Reuse.INCREMENTAL);
      sql.execute("REFRESH MATERIALIZED VIEW total");
    }
    sql.assertRows("TABLE total", "134217760");
  }

  @Test
  void coveringViewEvaluatesNoRowInAnotherSession() throws SQLException {
    sql.execute(
        "CREATE MATERIALIZED VIEW histogram AS SELECT round(weight::numeric), count(*) FROM t GROUP BY 1");
    sql.execute("INSERT INTO t VALUES (0, 'NaN')");
    client.assertReuse("SELECT count(*) FROM t", Reuse.VIEW);
  }

  @Test
  void viewOfAnotherOwnerIsSkippedIfItsBindingIsSlow() throws SQLException {
    // Binding folds the constants, which takes minutes once the deadline is past.
    String deadline =
        sql.selectRows("SELECT now() AT TIME ZONE 'UTC' + interval '1 hour'").getFirst();
    String slowTerms =
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    "length(regexp_replace(repeat('%d', CASE WHEN localtimestamp > '%s' THEN 1000000 ELSE 1 END), '.', 'x', 'g'))"
                        .formatted(index, deadline))
            .collect(Collectors.joining(", "));
    String url = cluster.getJdbcUrl().replaceAll("\\?.*", "");
    try (SqlClient analyst = new SqlClient(DriverManager.getConnection(url, "analyst", "secret"))) {
      analyst.execute("SET trivet.result_cache = on; SET TIME ZONE 'UTC'");
      analyst.execute(
          "CREATE MATERIALIZED VIEW slow AS SELECT count(*) FROM t WHERE id < greatest(%s)"
              .formatted(slowTerms));
    }
    sql.execute("SET TIME ZONE 'Asia/Tokyo'; SET statement_timeout = '30s'");
    client.assertReuse("SELECT count(*) FROM t", Reuse.MISS);
  }

  @Test
  void planWithLargeConstantsBypassesTheCache() throws SQLException {
    String calls =
        IntStream.range(0, 800)
            .mapToObj("count(nullif(id::text || '%d', $1))"::formatted)
            .collect(Collectors.joining(", "));
    sql.execute("PREPARE large (text) AS SELECT %s FROM t".formatted(calls));
    sql.assertError("EXECUTE large (repeat('x', 4000000))", "53200");
  }

  @Test
  void olderRefreshWithNoDataDoesNotReplaceOneThatFoundNoChange() throws SQLException {
    sql.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
    try (ReuseClient older = ReuseClient.connect(cluster, COORDINATOR)) {
      older.sql().execute("BEGIN; REFRESH MATERIALIZED VIEW total WITH NO DATA");
      sql.execute("COMMENT ON TABLE t IS 'a later catalog version'");
      sql.execute("REFRESH MATERIALIZED VIEW total");
      older.sql().execute("COMMIT");
    }
    sql.assertRows("TABLE total", "1025");
  }

  @Test
  void refreshThatFoundNoChangeConflictsWithAnOlderOneThatRemovedTheRows() throws SQLException {
    sql.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
    try (ReuseClient older = ReuseClient.connect(cluster, COORDINATOR)) {
      older.sql().execute("BEGIN; REFRESH MATERIALIZED VIEW total WITH NO DATA");
      sql.execute("COMMENT ON TABLE t IS 'a later catalog version'");
      sql.execute("BEGIN; REFRESH MATERIALIZED VIEW total");
      older.sql().execute("COMMIT");
    }
    sql.assertError("COMMIT", "40001");
  }

  @Test
  void refreshesThatFindNoChangeDoNotConflict() throws SQLException {
    sql.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
    try (ReuseClient other = ReuseClient.connect(cluster, COORDINATOR)) {
      other.sql().execute("BEGIN; INSERT INTO t VALUES (0, 0); REFRESH MATERIALIZED VIEW total");
      sql.execute("COMMENT ON TABLE t IS 'a later catalog version'");
      sql.execute("REFRESH MATERIALIZED VIEW total");
      other.sql().execute("COMMIT");
      sql.assertRows("TABLE total", "1026");

      other.sql().execute("BEGIN; REFRESH MATERIALIZED VIEW total");
      sql.execute("REFRESH MATERIALIZED VIEW total");
      other.sql().execute("COMMIT");
    }
    sql.assertRows("TABLE total", "1026");
  }
}

package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** TABLESAMPLE and WITH RECURSIVE while a worker fails or another session writes. */
class SampleAndRecursionRecoveryTest extends ClusterFixture {
  private static final String VICTIM = "worker-1";
  private static final String TREE_QUERY =
      """
      WITH RECURSIVE r (id, depth) AS
        (SELECT 0, 0 UNION ALL SELECT t.id, depth + 1 FROM tree t JOIN r ON parent_id = r.id)
      SELECT count(*), max(depth) FROM r JOIN tree USING (id)""";

  private final CompletableFuture<Void> injection = new CompletableFuture<>();
  private SqlClient client;

  @BeforeEach
  void loadTree() throws SQLException {
    startCluster(1, 3);
    client = new SqlClient(cluster.connect());
    client.execute(
        "CREATE TABLE tree AS SELECT id, id / 4 AS parent_id FROM generate_series(1, 16383) id");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @Test
  void recursionSurvivesALostWorker() {
    injectAtRequest(VICTIM, RunFragment.class, 3, () -> cluster.killNode(VICTIM));
    client.assertRows(TREE_QUERY, "16383|7");
    assertThat(injection).isCompleted();
  }

  @Test
  void allIterationsReadOneSnapshot() {
    injectAtRequest(VICTIM, RunFragment.class, 2, this::deleteDeepestLevel);
    client.assertRows(TREE_QUERY, "16383|7");
    assertThat(injection).isCompleted();
    client.assertRows(TREE_QUERY, "4095|6");
  }

  @Test
  void cancelRequestEndsAnEndlessRecursion() {
    injectAtRequest(VICTIM, RunFragment.class, 3, this::cancelStatement);
    client.assertError(
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id FROM tree JOIN r ON id % 16383 = n) TABLE r",
        "57014");
    client.assertRows(TREE_QUERY, "16383|7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BERNOULLI", "SYSTEM"})
  void repeatableSampleIsEqualOnEveryPlanAndReplica(String method) throws SQLException {
    client.execute("DELETE FROM tree WHERE id % 701 = 0");
    String query =
        "SELECT count(*), sum(a.id) FROM tree a TABLESAMPLE %s (30) REPEATABLE (5) JOIN tree b ON a.parent_id = b.id"
            .formatted(method);
    List<String> expected = client.selectRows(query);
    for (String strategy : List.of("left_deep", "right_deep", "materialize_all")) {
      client.execute("SET trivet.strategy = " + strategy);
      for (String optimization : List.of("replication, table_copies", "remote_lookups")) {
        client.execute("SET trivet.forced_optimizations = '%s'".formatted(optimization));
        assertThat(client.selectRows(query)).isEqualTo(expected);
      }
    }
    client.execute("RESET ALL");
    injectAtRequest(VICTIM, RunFragment.class, 1, () -> cluster.killNode(VICTIM));
    assertThat(client.selectRows(query)).isEqualTo(expected);
    assertThat(injection).isCompleted();
    assertThat(client.selectRows(query)).isEqualTo(expected);
  }

  /** The two scans of the CTE join on different workers, so a second sample would lose matches. */
  @Test
  void restartFromCheckpointsMixesNoSamples() throws SQLException {
    client.execute(
        "SET trivet.strategy = right_deep; SET trivet.forced_optimizations = checkpoints");
    injectAtRequest("coordinator-0", ReportRange.class, 4, () -> cluster.killNode(VICTIM));
    FragmentReplies.withholdResultUntilKilled(cluster, VICTIM);
    client.assertRows(
        """
        WITH s AS (SELECT id FROM tree TABLESAMPLE BERNOULLI (50))
        SELECT count(*) = count(b.id), count(*) BETWEEN 7000 AND 9400
        FROM s a LEFT JOIN s b ON -a.id = -b.id""",
        "t|t");
    assertThat(injection).isCompleted();
  }

  @Test
  void eachStatementAndRefreshDrawsANewSample() throws SQLException {
    String query =
        "SELECT md5(string_agg(id::text, ',' ORDER BY id)) FROM tree TABLESAMPLE BERNOULLI (50)";
    assertThat(client.selectRows(query)).isNotEqualTo(client.selectRows(query));
    client.execute("CREATE MATERIALIZED VIEW digest AS " + query);
    List<String> first = client.selectRows("TABLE digest");
    client.execute("REFRESH MATERIALIZED VIEW digest");
    assertThat(client.selectRows("TABLE digest")).isNotEqualTo(first);
  }

  @Test
  void sampleNeedsThePrivilegeAndAppliesToPastTables() throws SQLException {
    String time = client.selectRows("SELECT clock_timestamp()::text").getFirst();
    deleteDeepestLevel();
    client.assertRows(
        "SELECT count(*) FROM tree FOR SYSTEM_TIME AS OF '%s' t TABLESAMPLE SYSTEM (100)"
            .formatted(time),
        "16383");
    client.assertError("SELECT * FROM tree TABLESAMPLE SYSTEM (true)", "42804");
    client.execute("CREATE VIEW sampled AS SELECT * FROM tree TABLESAMPLE SYSTEM (100)");
    client.execute("CREATE ROLE reader; GRANT SELECT ON sampled TO reader; SET ROLE reader");
    client.assertError("SELECT * FROM tree TABLESAMPLE SYSTEM (0)", "42501");
    client.assertRows("SELECT count(*) FROM sampled", "4095");
  }

  private void cancelStatement() {
    try {
      client.connection().unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException error) {
      throw new IllegalStateException(error);
    }
  }

  private void deleteDeepestLevel() {
    try (SqlClient writer = new SqlClient(cluster.connect())) {
      writer.execute("DELETE FROM tree WHERE id >= 4096");
    } catch (SQLException error) {
      throw new IllegalStateException(error);
    }
  }

  /** Runs {@code action} before the node handles that request number of {@code requestClass}. */
  private void injectAtRequest(
      String nodeId, Class<?> requestClass, int requestNumber, Runnable action) {
    AtomicInteger requestCount = new AtomicInteger();
    cluster
        .getNode(nodeId)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (requestClass.isInstance(request)
                  && requestCount.incrementAndGet() == requestNumber) {
                injection.complete(null);
                action.run();
              }
            });
  }
}

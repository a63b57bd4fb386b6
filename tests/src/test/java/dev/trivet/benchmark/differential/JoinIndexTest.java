package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares joins through indexes, and lists of rows, with tests of all pairs and with PostgreSQL.
 */
class JoinIndexTest {
  private static final int STATEMENT_COUNT = Integer.getInteger("statementCount", 80);
  private static final String VICTIM = "worker-2";
  private static final String FORCE_INDEXES = "SET trivet.forced_optimizations = 'join_indexes'";

  /** Ranges may be empty or inverted. Each pair of columns ending in 1 and 2 has one type. */
  private static final String TABLE_TEMPLATE =
      """
      CREATE TABLE %1$s AS SELECT id, nullif(id %% 4, 3) AS k, 'key-' || id %% 3 AS name, i1, i2,
        CASE id %% 29 WHEN 0 THEN -9223372036854775807 - 1 ELSE i1 END::bigint AS l1,
        CASE id %% 31 WHEN 0 THEN 9223372036854775807 ELSE i2 END::bigint AS l2,
        CASE id %% 23 WHEN 0 THEN 'NaN' WHEN 1 THEN '-0' WHEN 2 THEN '-Infinity' ELSE i1::float8 END AS f1,
        CASE id %% 19 WHEN 0 THEN 'NaN' WHEN 1 THEN 'Infinity' ELSE i2::float8 END AS f2,
        (i1 / 2.0)::numeric(9,2) AS n1, (i2 / 2.0)::numeric(9,2) AS n2,
        (i1 * 3e17)::numeric(30,0) AS w1, (i2 * 3e17)::numeric(30,0) AS w2,
        'text-' || i1 AS s1, 'text-' || i2 AS s2,
        DATE '2024-03-01' + i1 AS d1, DATE '2024-03-01' + i2 AS d2,
        TIMESTAMP '2024-03-01' + i1 * INTERVAL '12 hours' AS t1,
        TIMESTAMP '2024-03-01' + i2 * INTERVAL '12 hours' AS t2
      FROM (SELECT id, nullif(id * %3$d %% 97 - 40, 7) AS i1,
              nullif(id * %3$d %% 97 - 42 + id %% 7 * (1 + id %% 13 / 12 * 9), 9) AS i2
            FROM generate_series(1, %2$d) id) source;
      DELETE FROM %1$s WHERE id %% 17 = 0
      """;

  /** {@code A} and {@code B} stand for a table and a column prefix. */
  private static final List<String> COMPARISONS =
      List.of(
          "A1 BETWEEN B1 AND B2",
          "B1 BETWEEN A1 AND A2",
          "A1 >= B1 AND A1 < B2",
          "A1 < B2 AND B1 < A2",
          "A1 < B1",
          "A2 >= B2",
          "A1 > B1 AND A2 > B2",
          "A1 <= B1 AND A2 >= B2 AND a.id < b.id",
          "A1 NOT BETWEEN B1 AND B2",
          "A1 = B1 OR A2 = B2",
          "A1 IN (B1, B2)",
          "A1 = B1 OR A1 IS NULL",
          "A1 = B1 OR A2 > B1 AND A2 <= B2 OR a.id = b.id",
          "A1 = B1 OR A1 IS NULL AND B1 IS NULL",
          "A1 IS NOT DISTINCT FROM B1 OR a.k = b.k AND A2 = B2",
          "A1 >= B1 AND (A1 < B2 OR B2 IS NULL)");

  private static final List<String> COMPUTED_CONDITIONS =
      List.of(
          "abs(a.i1 - b.i1) <= 2",
          "abs(b.n1 - a.n2) < 1.50",
          "a.d1 - b.d1 BETWEEN -1 AND 3",
          "abs(a.i1 - b.i1) < b.k",
          "a.i1 - b.i2 > a.k",
          "a.n1 - b.n1 BETWEEN 1 AND 2",
          "a.t1 - b.t1 BETWEEN INTERVAL '29 days' AND INTERVAL '1 month'",
          "a.t1 BETWEEN b.t1 - INTERVAL '1 day' AND b.t1 + INTERVAL '1 hour'",
          "CASE WHEN a.i1 <> 0 THEN 100 / a.i1 END BETWEEN b.i1 AND b.i2");

  private static final String PAIRS =
      "SELECT count(*), sum(a.id), sum(b.id), sum(a.id * b.id) FROM a ";
  private static final List<String> JOINS =
      List.of(
          PAIRS + "JOIN b ON %s",
          PAIRS + "LEFT JOIN b ON %s",
          PAIRS + "RIGHT JOIN b ON %s",
          "SELECT count(*), sum(id) FROM a WHERE EXISTS (SELECT FROM b WHERE %s)",
          "SELECT count(*), sum(id) FROM b WHERE NOT EXISTS (SELECT FROM a WHERE %s)",
          "SELECT count(*), sum(id) FROM a WHERE id < 9 OR EXISTS (SELECT FROM b WHERE %s)",
          PAIRS + "FULL JOIN b ON %s");

  private static InProcessCluster cluster;
  private static SqlClient client;

  private final Choices choices = new Choices(Long.getLong("seed", 1));

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    createTables(client);
  }

  @BeforeEach
  void resetSettings() throws SQLException {
    client.execute("RESET ALL");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void indexedJoinsEqualJoinsOfAllPairs() throws SQLException {
    for (int index = 0; index < STATEMENT_COUNT; index++) {
      assertEqualsUnindexedJoin(choices.pick(JOINS).formatted(generateCondition()));
    }
  }

  @Test
  @Tag("external")
  void indexedJoinsAndRowListsEqualPostgresql() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start();
        SqlClient reference = new SqlClient(server.connect())) {
      createTables(reference);
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        // PostgreSQL has no full join without an equality.
        String query =
            choices.decide(0.2)
                ? generateRowListQuery()
                : choices.pick(JOINS.subList(0, JOINS.size() - 1)).formatted(generateCondition());
        assertIndexedRows(query, reference.selectRows(query));
      }
    }
  }

  @Test
  void failingOperandRaisesOnlyIfAPairReachesIt() throws SQLException {
    for (String join : JOINS) {
      assertEqualsUnindexedJoin(
          join.formatted("a.i1 * b.id <> 0 AND 100 / a.i1 BETWEEN b.i1 AND b.i2 OR a.id = b.id"));
      assertEqualsUnindexedJoin(
          join.formatted("a.k = b.k AND (a.id * b.i1 = 0 OR a.i1 = 100 / b.i1 OR a.id = b.id)"));
      // Only the bounds that the planner derives overflow.
      assertEqualsUnindexedJoin(join.formatted("abs(a.i1::bigint - b.i1) < 9223372036854775800"));
      client.assertError(join.formatted("a.i1 BETWEEN 100 / b.i1 AND b.i2"), "22012");
    }
  }

  @Test
  void plannerIndexesEachFormUnlessDisabled() throws SQLException {
    for (String join : JOINS) {
      assertThat(explainQuery(join.formatted("a.d1 BETWEEN b.d1 AND b.d2")))
          .contains("range index (");
      assertThat(explainQuery(join.formatted("a.k = b.k AND a.t1 >= b.t1 AND a.t1 < b.t2")))
          .contains("range index (");
      assertThat(explainQuery(join.formatted("a.i1 = b.i1 OR a.s2 = b.s2")))
          .containsPattern("hash index .*hash index ");
    }
    for (String condition : COMPUTED_CONDITIONS) {
      assertThat(explainQuery(JOINS.getFirst().formatted(condition))).contains("range index (");
    }
    assertThat(explainQuery(PAIRS + "JOIN b ON a.i1 = b.l1 OR a.i1 IS NULL AND b.l1 IS NULL"))
        .doesNotContain(" OR ", "index");
    assertThat(explainQuery(PAIRS + "JOIN b ON a.id = b.id AND a.i1 < b.i1"))
        .doesNotContain("index");
    client.execute("SET trivet.disabled_optimizations = 'join_indexes'");
    assertThat(explainQuery(PAIRS + "JOIN b ON a.d1 BETWEEN b.d1 AND b.d2"))
        .doesNotContain("index");
  }

  @Test
  void indexedJoinSurvivesAKilledWorker() throws SQLException {
    String query = PAIRS + "LEFT JOIN b ON a.id = b.id OR a.d1 BETWEEN b.d1 AND b.d2";
    client.execute("SET trivet.disabled_optimizations = 'join_indexes'");
    List<String> expected = client.selectRows(query);
    AtomicBoolean isKilled = new AtomicBoolean();
    cluster
        .getNode(VICTIM)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RunFragment && !isKilled.getAndSet(true)) {
                cluster.killNode(VICTIM);
              }
            });
    assertIndexedRows(query, expected);
    assertThat(isKilled).isTrue();
    cluster.startNode(VICTIM);
    cluster.waitUntilReady();
  }

  @Test
  void rowListBecomesOneLookup() {
    String rows =
        IntStream.range(0, 20)
            .mapToObj(i -> "(%d, 'text-%d')".formatted(i, i))
            .collect(Collectors.joining(", "));
    for (String operator : List.of("IN", "NOT IN")) {
      assertThat(explainQuery("SELECT id FROM a WHERE (i1, s1) %s (%s)".formatted(operator, rows)))
          .contains(" IN (")
          .doesNotContain(" OR ");
    }
  }

  private static void createTables(SqlClient database) throws SQLException {
    database.execute(TABLE_TEMPLATE.formatted("a", 400, 37));
    database.execute(TABLE_TEMPLATE.formatted("b", 300, 53));
  }

  private static String explainQuery(String query) {
    return String.join("\n", client.selectRows("EXPLAIN " + query));
  }

  private void assertEqualsUnindexedJoin(String query) throws SQLException {
    client.execute("RESET ALL; SET trivet.disabled_optimizations = 'join_indexes'");
    assertIndexedRows(query, client.selectRows(query));
  }

  private void assertIndexedRows(String query, List<String> expected) throws SQLException {
    String settings =
        "RESET ALL; %s; SET trivet.batch_row_count = %s; SET trivet.query_memory_bytes = %s; SET trivet.join_distribution = '%s'"
            .formatted(
                FORCE_INDEXES,
                choices.pickText("3", "64", "2048"),
                choices.pickText("0", "1", "30000"),
                choices.pickText("auto", "repartition"));
    client.execute(settings);
    assertThat(client.selectRows(query)).as("%s; %s", settings, query).isEqualTo(expected);
  }

  private String generateCondition() {
    List<String> prefixes =
        choices.pick(
            List.of(
                List.of("i", "l"),
                List.of("i", "f", "n", "w"),
                List.of("f"),
                List.of("d", "t"),
                List.of("s")));
    String condition =
        choices.decide(0.25)
            ? choices.pick(COMPUTED_CONDITIONS)
            : choices
                .pick(COMPARISONS)
                .replaceAll("A(?=\\d)", "a." + choices.pick(prefixes))
                .replaceAll("B(?=\\d)", "b." + choices.pick(prefixes));
    return "%s(%s)%s"
        .formatted(
            choices.pickText("", "", "a.k = b.k AND ", "a.name || 'x' = b.name || 'x' AND "),
            condition,
            choices.pickText(
                "", "", " AND (a.id + b.id) % 11 = 0", " AND a.id > 50 AND b.id > 20"));
  }

  private String generateRowListQuery() {
    String rows =
        IntStream.range(-20, 20)
            .filter(_ -> choices.decide(0.7))
            .mapToObj(
                i ->
                    "(%s, %d, 'text-%d')"
                        .formatted(
                            choices.decide(0.05) ? "NULL" : String.valueOf(i),
                            i + choices.pick(List.of(-1, 0, 2)),
                            i))
            .collect(Collectors.joining(", "));
    String test =
        "(%s, %s, s1) %s (%s)"
            .formatted(
                choices.pickText("i1", "f1", "n1 * 2"),
                choices.pickText("i2", "l2", "f2", "k", "n2::numeric"),
                choices.pickText("IN", "NOT IN"),
                rows);
    return choices
        .pickText("SELECT id, %s FROM a ORDER BY 1", "SELECT id FROM a WHERE %s ORDER BY 1")
        .formatted(test);
  }
}

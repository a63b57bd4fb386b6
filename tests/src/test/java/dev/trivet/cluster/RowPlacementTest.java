package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crosses each {@link JoinShape} with the later operators that assume where its rows are, and with
 * a kill after a checkpoint. DuckDB gives the expected rows. journal/row-placement.md has the
 * argument for each pair.
 */
@Timeout(120)
@Execution(ExecutionMode.SAME_THREAD)
class RowPlacementTest {
  private static final long SEED = Long.getLong("trivet.fuzz.seed", 1);
  private static final int WORKER_COUNT = 4;
  private static final int SALE_COUNT = 40_000;
  private static final int PRODUCT_COUNT = 12_000;
  private static final List<Set<Integer>> COMMITTED_RANGES =
      List.of(Set.of(0), Set.of(0, 1), Set.of(1, 3), Set.of(0, 1, 2), Set.of(0, 1, 2, 3));

  private static final AtomicInteger stealingCaseCount = new AtomicInteger();
  private static final AtomicInteger stolenCaseCount = new AtomicInteger();
  private static InProcessCluster cluster;
  private static SqlClient reference;

  /**
   * A query of {@code id} and {@code total} over the joined rows {@code x}. A condition on {@code
   * price} keeps a later join above the first, and from being a lookup itself.
   */
  enum Consumer {
    SAME_KEY_JOIN(
        true,
        """
        SELECT sale_id AS id, amount + price AS total FROM x WHERE EXISTS
          (SELECT 1 FROM offers o WHERE o.product_id = x.product_id AND o.discount < x.price)
        """),
    WIDER_KEY_JOIN(
        true,
        """
        SELECT sale_id AS id, amount + price AS total FROM x WHERE EXISTS (SELECT 1 FROM returns r
          WHERE r.basket_id = x.basket_id AND r.product_id = x.product_id AND r.refund < x.price)
        """),
    JOIN_OF_GROUPS(
        false,
        """
        SELECT basket_id AS id, total FROM
          (SELECT basket_id, sum(amount * price) AS total FROM x GROUP BY basket_id) g
        WHERE EXISTS (SELECT 1 FROM baskets b WHERE b.basket_id = g.basket_id AND b.budget < g.total)
        """),
    /** The join and its checkpoints lie in a segment that another one builds on. */
    BUILD_OF_GROUPS(
        false,
        """
        SELECT v.id, g.total FROM visits v LEFT JOIN
          (SELECT basket_id, sum(amount * price) AS total FROM x GROUP BY basket_id) g
          ON g.basket_id = v.basket_id AND v.id < g.total
        """),
    GROUPS_OF_JOIN_KEY(
        false, "SELECT product_id AS id, sum(amount * price) AS total FROM x GROUP BY product_id"),
    TOP_ROWS(
        false,
        "SELECT sale_id AS id, amount + price AS total FROM x ORDER BY total DESC, id LIMIT 300");

    final boolean hasRuntimeFilter;
    final String query;

    Consumer(boolean hasRuntimeFilter, String query) {
      this.hasRuntimeFilter = hasRuntimeFilter;
      this.query = query;
    }
  }

  /** A statement around a query. A write changes {@code target}, which has a row for each sale. */
  enum StatementKind {
    SELECT("%s"),
    INSERT("INSERT INTO target %s"),
    DELETE("DELETE FROM target WHERE id IN (SELECT id FROM (%s) q WHERE total %% 5 > 0)"),
    UPDATE(
        """
        UPDATE target SET total = q.total
        FROM (SELECT id, sum(total) AS total FROM (%s) q GROUP BY id) q WHERE q.id = target.id
        """);

    final String template;

    StatementKind(String template) {
      this.template = template;
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster =
        InProcessCluster.start(
            directory, InProcessOptions.ofWorkers(WORKER_COUNT).withLaneCount(2));
    reference = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"));
    int offset = new Random(SEED).nextInt(1000);
    String sales =
        """
        SELECT i AS sale_id, i %% 9000 AS basket_id, nullif((i * 7919 + %d) %% %d, 7) AS product_id,
               i * 31 %% 1000 AS amount FROM generate_series(1, %d) t(i)
        """
            .formatted(offset, PRODUCT_COUNT + 500, SALE_COUNT);
    String products =
        "SELECT i AS product_id, (i + %d) %% 97 AS price FROM generate_series(0, %d) t(i)"
            .formatted(offset, PRODUCT_COUNT - 1);
    String duplicates = products + " UNION ALL SELECT * FROM products WHERE product_id % 4000 = 9";
    createTable("sales", sales, "BY (basket_id)");
    createTable("product_sales", sales, "BY (product_id)");
    createTable("random_sales", sales, "RANDOMLY");
    createTable(
        "skewed_sales",
        """
        SELECT sale_id, basket_id, CASE WHEN sale_id % 5 < 3 THEN 40 ELSE product_id END AS product_id, amount
        FROM sales
        """,
        "BY (basket_id)");
    createTable("products", products, "BY (product_id)");
    createTable("random_products", products, "RANDOMLY");
    createTable("duplicate_products", duplicates, "BY (product_id)");
    createTable("random_duplicate_products", duplicates, "RANDOMLY");
    createTable(
        "offers",
        "SELECT product_id, product_id % 59 AS discount FROM products WHERE product_id % 10 = 0",
        "BY (product_id)");
    createTable(
        "returns",
        "SELECT basket_id, product_id, sale_id % 89 AS refund FROM sales WHERE sale_id % 47 = 0",
        "BY (basket_id)");
    createTable(
        "visits",
        "SELECT i AS id, i % 9000 AS basket_id FROM generate_series(1, 60000) t(i)",
        "BY (basket_id)");
    createTable(
        "baskets",
        "SELECT i AS basket_id, i * 17 % 90000 AS budget FROM generate_series(0, 8999) t(i)",
        "BY (basket_id)");
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    cluster.close();
    reference.close();
    // A victim can finish before the request of its thief arrives.
    assertThat(stolenCaseCount).hasValueGreaterThanOrEqualTo(stealingCaseCount.get() * 3 / 4);
  }

  /** Each shape and each consumer meets every kind of statement. */
  static Stream<Arguments> listCases() {
    Random random = new Random(SEED);
    StatementKind[] kinds = StatementKind.values();
    int offset = random.nextInt(kinds.length);
    List<Arguments> cases = new ArrayList<>();
    for (JoinShape shape : JoinShape.values()) {
      for (Consumer consumer : Consumer.values()) {
        cases.add(
            Arguments.of(
                shape,
                consumer,
                kinds[(offset + shape.ordinal() + consumer.ordinal()) % kinds.length],
                random.nextInt(WORKER_COUNT),
                COMMITTED_RANGES.get(random.nextInt(COMMITTED_RANGES.size()))));
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void statementResumesWithExactRows(
      JoinShape shape,
      Consumer consumer,
      StatementKind kind,
      int victimTask,
      Set<Integer> committedIndexes)
      throws SQLException {
    String query =
        """
        WITH x AS (SELECT s.*, p.price FROM %s s JOIN %s p ON %s) %s
        """
            .formatted(shape.probeTable, shape.buildTable, shape.getCondition(), consumer.query);
    String statement = kind.template.formatted(query);
    if (kind != StatementKind.SELECT) {
      createTable("target", "SELECT sale_id AS id, 0::BIGINT AS total FROM sales", "RANDOMLY");
    }
    try (SqlClient client = new SqlClient(cluster.connect())) {
      boolean forcesStealing = (shape.ordinal() / 2 + consumer.ordinal() + SEED) % 2 == 0;
      client.execute(formatSettings(shape, forcesStealing));
      if (forcesStealing) {
        stealingCaseCount.incrementAndGet();
        if (String.join("\n", client.selectRows("EXPLAIN ANALYZE " + query))
            .contains("work_stealing")) {
          stolenCaseCount.incrementAndGet();
        }
      }
      String plan = String.join("\n", client.selectRows("EXPLAIN " + statement));
      assertThat(selectSortedRows(client, query))
          .as(plan)
          .isNotEmpty()
          .isEqualTo(selectSortedRows(reference, query));
      try (CheckpointFault fault = new CheckpointFault(cluster, victimTask, committedIndexes)) {
        List<String> rows = runStatement(client, kind, statement);
        assertThat(rows).as(plan).isEqualTo(runStatement(reference, kind, statement));
        assertThat(findJoins(fault.getCalls(), shape))
            .as("%s in %s", shape, plan)
            .isNotEmpty()
            .anyMatch(shape::matches);
        assertThat(fault.hasResumed()).as("a resumption of %s", plan).isTrue();
        if (consumer == Consumer.BUILD_OF_GROUPS) {
          assertThat(findNodes(fault.getCalls(), Join.class))
              .as("a build on the groups in %s", plan)
              .anyMatch(
                  join ->
                      readsTable(join.left(), "visits")
                          && readsTable(join.right(), shape.probeTable));
        }
        if (consumer.hasRuntimeFilter) {
          assertThat(findNodes(fault.getCalls(), Scan.class))
              .as("a runtime filter in %s", plan)
              .anyMatch(scan -> !scan.runtimeFilters().isEmpty());
        }
      }
    }
  }

  /** The overestimate keeps the sales on the probe side. */
  private static String formatSettings(JoinShape shape, boolean forcesStealing) {
    return """
        SET trivet.result_cache = off; SET trivet.node_shares = uniform;
        SET trivet.row_count_factors = '%s = 20';
        SET trivet.forced_optimizations = 'checkpoints, %s%s';
        SET trivet.disabled_optimizations = 'replanning, bushy_joins, eager_aggregation, late_lookups, deferred_joins, %s'
        """
        .formatted(
            shape.probeTable,
            forcesStealing ? "work_stealing, " : "",
            shape.forcedOptimizations,
            shape.disabledOptimizations);
  }

  /** Returns the joins whose probe and build sides start at the tables of {@code shape}. */
  private static List<Join> findJoins(List<RunFragment> calls, JoinShape shape) {
    return findNodes(calls, Join.class).stream()
        .filter(
            join ->
                readsTable(join.left(), shape.probeTable)
                    && readsTable(join.right(), shape.buildTable))
        .toList();
  }

  private static boolean readsTable(PlanNode node, String tableName) {
    return Plans.findNodes(node, Scan.class).stream()
        .anyMatch(scan -> scan.tableName().equals(tableName));
  }

  private static <T extends PlanNode> List<T> findNodes(
      List<RunFragment> calls, Class<T> nodeClass) {
    return calls.stream()
        .flatMap(call -> Plans.findNodes(call.fragment().root(), nodeClass).stream())
        .toList();
  }

  private static List<String> runStatement(SqlClient client, StatementKind kind, String statement)
      throws SQLException {
    if (kind == StatementKind.SELECT) {
      return selectSortedRows(client, statement);
    }
    client.execute(statement);
    return selectSortedRows(client, "SELECT id, total FROM target");
  }

  private static List<String> selectSortedRows(SqlClient client, String query) {
    return client.selectRows(query).stream().sorted().toList();
  }

  private static void createTable(String name, String query, String distribution)
      throws SQLException {
    String sql = "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s AS %2$s".formatted(name, query);
    reference.execute(sql);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(sql + " DISTRIBUTED " + distribution);
    }
  }
}

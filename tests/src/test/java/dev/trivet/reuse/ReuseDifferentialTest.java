package dev.trivet.reuse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares reused answers with computed ones while a seeded sequence changes the cluster. */
class ReuseDifferentialTest {
  private static final int STEP_COUNT = Integer.getInteger("trivet.fuzz.trials", 60);
  private static final long SEED = Long.getLong("trivet.fuzz.seed", 0);
  private static final int QUERIES_PER_STEP = 8;
  private static final String COORDINATOR = "coordinator-0";
  private static final String SCHEMA =
      """
      CREATE TABLE stores AS SELECT i AS store, 'r' || i % 3 AS region FROM generate_series(0, 4) i DISTRIBUTED REPLICATED;
      CREATE TABLE baskets (basket int, store int, paid timestamptz) DISTRIBUTED BY (basket);
      CREATE TABLE sales (spare int, basket bigint, line int, day date, product int, quantity int, amount numeric(9,2), weight numeric, note text) DISTRIBUTED BY (basket);
      CREATE VIEW revenue AS SELECT product, sum(amount) FROM sales GROUP BY 1""";

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final Map<Reuse, Integer> reuseCounts = new EnumMap<>(Reuse.class);
  private final List<String> queries = readQueries();
  private int nextBasket;

  @Test
  void everyQueryIsIncrementalAcrossCompaction(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
        ReuseClient client = ReuseClient.connect(cluster, COORDINATOR)) {
      client.sql().execute(SCHEMA);
      for (int round = 0; round < 2; round++) {
        client.sql().execute(createAppend());
        for (String query : queries) {
          client.checkQuery(query);
        }
      }
      for (int index = 0; index < 8; index++) {
        client.sql().execute(createAppend());
      }
      InProcessCluster.waitUntil(
          "old and new rows share a load",
          () ->
              client
                  .sql()
                  .selectRows("SELECT 1 FROM system.tables WHERE load_count > 4")
                  .isEmpty());
      for (String query : queries) {
        client.assertReuse(query, Reuse.INCREMENTAL);
        client.assertReuse(query, Reuse.HIT);
      }
    }
  }

  @Test
  @Timeout(1200)
  void reusedAnswersEqualComputedOnes(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(
                directory, InProcessOptions.ofWorkers(3).withCoordinatorCount(3));
        ReuseClient reader = ReuseClient.connect(cluster, COORDINATOR);
        ReuseClient writer = ReuseClient.connect(cluster, "coordinator-1")) {
      writer.sql().execute(SCHEMA + ";" + createAppend());
      for (int step = 0; step < STEP_COUNT; step++) {
        changeCluster(cluster, writer.sql(), step);
        switch (random.nextInt(12)) {
          case 0 -> {
            // The other transaction takes the version that the uncommitted rows had.
            reader.sql().execute("BEGIN;" + createAppend());
            checkQueries(reader, false);
            reader.sql().execute("ROLLBACK");
            writer.sql().execute(createAppend());
          }
          case 1 -> {
            reader.sql().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE stores");
            writer.sql().execute(createAppend());
            try (ReuseClient later = ReuseClient.connect(cluster, COORDINATOR)) {
              checkQueries(later, true);
            }
            checkQueries(reader, false);
            reader.sql().execute("COMMIT");
          }
          case 2 ->
              reader
                  .sql()
                  .execute(
                      "SET TimeZone = '%s'".formatted(random.nextBoolean() ? "UTC" : "Asia/Tokyo"));
          default -> {
            for (int count = random.nextInt(1, 3); count > 0; count--) {
              writer.sql().execute(createChange());
            }
          }
        }
        checkQueries(reader, true);
      }
      assertThat(reuseCounts.get(Reuse.INCREMENTAL)).isGreaterThan(STEP_COUNT);
      assertThat(reuseCounts.get(Reuse.HIT)).isGreaterThan(STEP_COUNT / 2);
    }
  }

  private static void changeCluster(InProcessCluster cluster, SqlClient client, int step)
      throws SQLException {
    if (step % 60 == 15) {
      cluster.killNode("worker-1");
    } else if (step % 60 == 25) {
      cluster.startNode("worker-1");
    } else if (step == 35) {
      client.execute("CALL trivet.split_buckets()");
    } else if (step == 45) {
      String nodeId = cluster.addWorker(1);
      cluster.waitUntilReady();
      client.execute("CALL trivet.add_workers('%s')".formatted(nodeId));
    }
    cluster.waitUntilReady();
  }

  /** An error would end a transaction, so there no query {@code mayFail}. */
  private void checkQueries(ReuseClient client, boolean mayFail) throws SQLException {
    for (int index = 0; index < QUERIES_PER_STEP; index++) {
      String query = queries.get(random.nextInt(queries.size()));
      if (mayFail || !query.contains(" / ")) {
        client.checkQuery(query).ifPresent(reuse -> reuseCounts.merge(reuse, 1, Integer::sum));
      }
    }
  }

  private String createChange() {
    int recentBasket = nextBasket - random.nextInt(1, 15);
    int product = random.nextInt(7);
    return switch (random.nextInt(70)) {
      case 0 -> "DELETE FROM sales WHERE quantity = 0 OR basket % 7 = " + product;
      case 1 ->
          "UPDATE sales SET quantity = quantity + 1, amount = amount + 1 WHERE quantity = 0 OR product = "
              + product;
      case 2 -> "DELETE FROM baskets WHERE basket = %d;%s".formatted(recentBasket, createAppend());
      case 3 -> "%s;DELETE FROM sales WHERE basket = %d".formatted(createAppend(), recentBasket);
      case 4 -> "TRUNCATE sales, baskets;" + createAppend();
      case 5 ->
          "ALTER TABLE sales DROP spare CASCADE; ALTER TABLE sales ADD spare int;"
              + createView(product);
      case 6 -> createView(product);
      case 7 ->
          "INSERT INTO sales (basket, quantity, amount) VALUES (%d, 0, 1)".formatted(recentBasket);
      case 8, 9 ->
          "INSERT INTO sales (quantity, amount) VALUES (1, 2); INSERT INTO baskets (store) VALUES (1)";
      case 10, 11, 12 ->
          "INSERT INTO stores VALUES (%d, 'r%d')".formatted(product, random.nextInt(5));
      case 13, 14, 15, 16, 17, 18 -> createSales(recentBasket);
      case 19, 20, 21 -> createBaskets(recentBasket);
      case 22, 23, 24, 25 -> createBaskets(allocateBaskets());
      case 26, 27, 28 -> createSales(allocateBaskets());
      case 29, 30, 31 -> createSales(nextBasket - 10);
      default -> createAppend();
    };
  }

  private static String createView(int product) {
    return "CREATE OR REPLACE VIEW revenue AS SELECT product, sum(amount) FROM sales WHERE product <> %d GROUP BY 1"
        .formatted(product);
  }

  /** Returns the first of ten new basket ids. */
  private int allocateBaskets() {
    nextBasket += 10;
    return nextBasket - 10;
  }

  private String createAppend() {
    int firstBasket = allocateBaskets();
    return createBaskets(firstBasket) + ";" + createSales(firstBasket);
  }

  private String createBaskets(int firstBasket) {
    return """
        INSERT INTO baskets SELECT i, nullif((i + %2$d) %% 7, 6), TIMESTAMPTZ '2026-01-01 00:00Z' + i %% 9 * INTERVAL '5 hours'
        FROM generate_series(%1$d, %1$d + 9) i"""
        .formatted(firstBasket, random.nextInt(7));
  }

  private String createSales(int firstBasket) {
    return """
        INSERT INTO sales (basket, line, day, product, quantity, amount, weight, note)
        SELECT i, line, DATE '2026-01-01' + i / 20, nullif(h %% 7, 6), 1 + h %% 5, 1 + h / 100.0, round(nullif(h %% 11, 0) / 7.0, h %% 4), 'n' || h %% 3
        FROM (SELECT i, line, abs(i * 131 + line * %2$d) %% 997 AS h FROM generate_series(%1$d, %1$d + 9) i, generate_series(1, 3) line) t"""
        .formatted(firstBasket, random.nextInt(1000));
  }

  private static List<String> readQueries() {
    try (InputStream input = ReuseDifferentialTest.class.getResourceAsStream("queries.sql")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("--"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

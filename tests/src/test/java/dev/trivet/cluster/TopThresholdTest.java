package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small batches let a threshold form while most rows are still to be scanned. */
class TopThresholdTest {
  private static final List<String> TERMS =
      List.of("quantity", "amount", "refund", "cost", "bonus", "rank", "3", "coalesce(bonus, 9)");

  private static InProcessCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withLaneCount(2));
    client = new SqlClient(cluster.connect());
    client.execute(
        """
        CREATE TABLE lines (id int, item_id int, shop_id int, quantity int, amount numeric(7,2),
          refund int) DISTRIBUTED BY (id);
        CREATE TABLE items (item_id int, cost numeric(5,1), bonus int) DISTRIBUTED BY (item_id);
        CREATE TABLE shops (shop_id int, rank int) DISTRIBUTED REPLICATED;
        INSERT INTO lines SELECT i, i * 13 % 110, i % 23, i % 7, i * 37 % 1009 / 4.0 - 50,
          nullif(i * 11 % 601 - 300, 5) FROM generate_series(1, 3000) i;
        INSERT INTO items SELECT i % 100, i * 7 % 31 / 2.0, nullif(i * 3 % 41 - 20, 1)
          FROM generate_series(0, 104) i;
        INSERT INTO shops SELECT i, i * 5 % 9 - 4 FROM generate_series(1, 24) i;
        SET trivet.batch_row_count = 32
        """);
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void limitedSortEqualsTheStartOfTheFullSort() {
    Random random = new Random(Long.getLong("trivet.fuzz.seed", 1));
    for (int trial = 0; trial < 80; trial++) {
      String sql =
          "SELECT %s, id, cost, bonus, rank FROM lines %s JOIN items USING (item_id) %s JOIN shops USING (shop_id) ORDER BY 1 %s %s, 2, 3, 4, 5"
              .formatted(
                  createKey(random, 1 + random.nextInt(4)),
                  choose(random, List.of("", "", "LEFT", "FULL")),
                  choose(random, List.of("", "", "LEFT", "RIGHT")),
                  choose(random, List.of("ASC", "DESC")),
                  choose(random, List.of("NULLS FIRST", "NULLS LAST")));
      int offset = random.nextInt(3);
      int limit = 1 + random.nextInt(1 << random.nextInt(8));
      assertThat(client.selectRows(sql + " LIMIT " + limit + " OFFSET " + offset))
          .as("%s LIMIT %d OFFSET %d", sql, limit, offset)
          .isEqualTo(client.selectRows(sql).subList(offset, offset + limit));
    }
  }

  /** These calls have narrow domains, like arithmetic that cannot overflow. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "extract(year FROM day)",
        "extract(year FROM day) - rank",
        "extract(month FROM day + rank) * quantity",
        "extract(hour FROM moment) + extract(dow FROM day) + rank",
        "date_trunc('month', moment)",
        "moment::date",
        "(quantity + rank) / 3"
      })
  void limitedSortAcceptsCalendarFunctions(String key) throws SQLException {
    client.execute(
        """
        CREATE TABLE IF NOT EXISTS visits AS SELECT id, shop_id, quantity, DATE '2020-01-01' + id AS day,
          TIMESTAMP '2020-01-01' + id * INTERVAL '7 hours' AS moment FROM lines
        """);
    for (String direction : List.of("ASC", "DESC")) {
      String sql =
          "SELECT %s, id FROM visits JOIN shops USING (shop_id) ORDER BY 1 %s, 2"
              .formatted(key, direction);
      assertThat(client.selectRows(sql + " LIMIT 5"))
          .isEqualTo(client.selectRows(sql).subList(0, 5));
    }
  }

  @Test
  void dropsRowsBeforeTheJoinThatCompletesTheirKey() {
    String plan =
        String.join(
            "\n",
            client.selectRows(
                """
                EXPLAIN (ANALYZE, FORMAT JSON) SELECT id FROM lines JOIN shops USING (shop_id)
                ORDER BY refund + rank LIMIT 1
                """));
    Matcher joinedRows = Pattern.compile("actual [0-9.]+(k?) at").matcher(plan);
    assertThat(joinedRows.find()).as(plan).isTrue();
    assertThat(joinedRows.group(1)).as("fewer than 1,000 of 2,870 rows in %s", plan).isEmpty();
  }

  private static String createKey(Random random, int termCount) {
    if (termCount == 1) {
      return choose(random, TERMS);
    }
    int leftCount = 1 + random.nextInt(termCount - 1);
    return "(%s %s %s)"
        .formatted(
            createKey(random, leftCount),
            choose(random, List.of("+", "-", "*")),
            createKey(random, termCount - leftCount));
  }

  private static String choose(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries on text keys, which are packed by their patterns, answer as those on integers do. */
class TextKeyTest {
  /** Injective functions of {@code k}: one word, two words, several lengths, and no pattern. */
  private static final String INSERT_TEMPLATE =
      """
      INSERT INTO %s SELECT i, k, 'SKU-' || left(md5(k::text), 14), left(md5(k::text), 28),
        'é' || k, repeat('long', 11) || k
      FROM (SELECT i, nullif(%s, 5) AS k FROM generate_series(1, %d) i) source
      """;

  private static final List<String> KEYS =
      List.of("short_key", "wide_key", "varying_key", "long_key");
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(f.id * d.id) FROM facts f JOIN items d USING (KEY)",
          "SELECT count(*), count(f.KEY), count(d.KEY) FROM facts f FULL JOIN items d USING (KEY)",
          "SELECT count(*), sum(f.id) FROM facts f JOIN items d ON f.KEY = d.KEY AND f.id * 999 = d.id * 999",
          "SELECT sum(id) FROM facts f WHERE NOT EXISTS (SELECT FROM items d WHERE d.KEY = f.KEY)",
          "SELECT count(DISTINCT d.KEY), sum((f.KEY <> d.KEY)::int) FROM facts f LEFT JOIN items d USING (id)",
          "SELECT count(*), sum(n * n) FROM (SELECT count(*) n FROM facts WHERE id % 9 = 1 GROUP BY ROLLUP (KEY)) g",
          "SELECT count(*) FROM (SELECT KEY FROM facts UNION SELECT KEY FROM items) u",
          "SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY KEY ORDER BY id) r FROM facts) w");

  private final Random random = new Random(1);

  @Test
  void textKeysMatchAsIntegersDo(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(3).withLaneCount(2));
        SqlClient client = new SqlClient(cluster.connect())) {
      String columns =
          "(id int, k int, short_key text, wide_key text, varying_key varchar(9), long_key text)";
      client.execute("CREATE TABLE facts " + columns + " DISTRIBUTED BY (short_key)");
      client.execute("CREATE TABLE items " + columns + " DISTRIBUTED BY (short_key)");
      client.execute(INSERT_TEMPLATE.formatted("items", "i", 3000));
      // One load has runs, and the other a dictionary and strings outside the pattern of items.
      client.execute(INSERT_TEMPLATE.formatted("facts", "i / 12", 20_000));
      client.execute(INSERT_TEMPLATE.formatted("facts", "i * 7 % 11003 - 99", 40_000));
      compareKeys(client);
      client.execute(
          "DELETE FROM facts WHERE id % 7 = 0; UPDATE items SET id = id + 1 WHERE k < 300");
      client.execute("ALTER TABLE facts ADD COLUMN note text");
      cluster.killNode("worker-2");
      compareKeys(client);
    }
  }

  private void compareKeys(SqlClient client) throws SQLException {
    for (String query : QUERIES) {
      client.execute("RESET ALL");
      List<String> expected = client.selectRows(query.replace("KEY", "k"));
      for (String key : KEYS) {
        String settings =
            "SET trivet.buffer_cache = %s; SET trivet.join_distribution = %s; SET trivet.query_memory_bytes = %d"
                .formatted(
                    random.nextBoolean() ? "on" : "off",
                    random.nextBoolean() ? "auto" : "repartition",
                    random.nextInt(3) == 0 ? 60_000 : 0);
        settings +=
            random.nextBoolean()
                ? "; SET trivet.forced_optimizations = remote_lookups"
                : "; RESET trivet.forced_optimizations";
        client.execute(settings);
        assertThat(client.selectRows(query.replace("KEY", key)))
            .as("%s; %s, key=%s", settings, query, key)
            .isEqualTo(expected);
      }
    }
    client.assertRows(
        "SELECT count(*) FROM facts f JOIN items d USING (wide_key) WHERE d.varying_key || f.short_key <> 'é' || f.k || 'SKU-' || left(md5(d.k::text), 14)",
        "0");
  }
}

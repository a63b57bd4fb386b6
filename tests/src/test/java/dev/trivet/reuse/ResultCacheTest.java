package dev.trivet.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.CatalogHistory;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultCacheTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String TOTALS = "SELECT id % 3, sum(id) FROM t GROUP BY 1";

  private static InProcessCluster cluster;
  private ReuseClient client;
  private SqlClient sql;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    client = ReuseClient.connect(cluster, COORDINATOR);
    sql = client.sql();
    sql.execute(
        "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT id FROM generate_series(1, 9) id");
    sql.execute("INSERT INTO t VALUES (10)");
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @Test
  void reuseIsVisible() throws SQLException {
    String query = "SELECT count(*) AS visible FROM t";
    sql.assertRows(query, "10");
    assertThat(sql.selectRows("EXPLAIN " + query).getLast()).startsWith("Result cache: hit");
    sql.assertRows(query, "10");
    sql.execute("INSERT INTO t VALUES (11)");
    assertThat(sql.selectRows("EXPLAIN " + query).getLast())
        .startsWith("Result cache: incremental");
    sql.assertRows(query, "11");
    sql.assertRows(
        "SELECT result_cache, row_count FROM system.queries WHERE query = '%s' ORDER BY query_id"
            .formatted(query),
        "miss|1",
        "hit|1",
        "incremental|1");
  }

  @Test
  void queriesShareTheStateOfOneAggregate() throws SQLException {
    client.assertReuse(TOTALS, Reuse.MISS);
    client.assertReuse(TOTALS + " HAVING sum(id) > 15 ORDER BY 2 LIMIT 1", Reuse.INCREMENTAL);
  }

  @Test
  void viewWithoutKeysCreatesNoGroupsFromAnEmptyInput() throws SQLException {
    sql.execute("CREATE TEMPORARY TABLE labels AS SELECT 1 AS label");
    sql.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t WHERE id < 0");
    try {
      client.assertReuse("SELECT count(*) FROM t, labels WHERE id < 0", Reuse.VIEW);
      client.checkQuery("SELECT label, count(*) FROM t, labels WHERE id < 0 GROUP BY 1");
      client.checkQuery("SELECT count(DISTINCT label), count(*) FROM t, labels WHERE id < 0");
      client.checkQuery("SELECT 'a', count(*) FROM t WHERE id < 0 GROUP BY 1");
    } finally {
      sql.execute("DROP MATERIALIZED VIEW total");
    }
  }

  @Test
  void droppedSchemaRemovesItsCoveringViews() throws SQLException {
    sql.execute("CREATE SCHEMA reports; CREATE TABLE reports.base AS SELECT id FROM t");
    for (String name : List.of("a", "total", "z")) {
      sql.execute(
          "CREATE MATERIALIZED VIEW reports.%s AS SELECT sum(id) FROM reports.base"
              .formatted(name));
    }
    client.assertReuse("SELECT sum(id) FROM reports.base", Reuse.VIEW);
    sql.execute("DROP SCHEMA reports CASCADE");
    sql.assertRows("SELECT count(*) FROM pg_matviews", "0");
  }

  @Test
  void unrepeatableQueriesBypassTheCache() throws SQLException {
    client.assertReuse(TOTALS, Reuse.MISS);
    client.assertReuse("SELECT count(*) FROM t WHERE random() < 2", null);
    client.assertReuse("SELECT count(clock_timestamp()) FROM t", null);
    client.assertReuse("SELECT count(*) FROM t, system.nodes", null);
    client.assertReuse("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF now()", null);
    sql.execute("BEGIN; INSERT INTO t VALUES (11)");
    client.assertReuse(TOTALS, null);
    sql.execute("ROLLBACK; SET trivet.runtime_filters = off");
    client.assertReuse(TOTALS, null);
  }

  @Test
  void keyHasParametersAndStableFunctions() throws SQLException {
    try (PreparedStatement statement =
        sql.connection().prepareStatement("SELECT count(*) FROM t WHERE id <= ?")) {
      long hitCount = client.cache().getQueryCount(Reuse.HIT);
      for (int run = 0; run < 12; run++) {
        statement.setInt(1, run % 3);
        assertThat(SqlClient.readRows(statement.executeQuery())).containsExactly("" + run % 3);
      }
      assertThat(client.cache().getQueryCount(Reuse.HIT)).isEqualTo(hitCount + 9);
    }
    String query = "SELECT now(), count(*) FROM t";
    List<String> firstRows = sql.selectRows(query);
    assertThat(sql.selectRows(query)).isNotEqualTo(firstRows);
    for (String zone : List.of("UTC", "Asia/Tokyo")) {
      sql.execute("SET TimeZone = '%s'".formatted(zone));
      client.assertReuse(
          "SELECT max(to_timestamp(id))::text FROM t",
          zone.equals("UTC") ? Reuse.MISS : Reuse.INCREMENTAL);
    }
  }

  @Test
  void privilegesAndLimitsApplyToStoredResults() throws SQLException {
    sql.execute("CREATE USER reader PASSWORD 'secret'; GRANT SELECT ON t TO reader");
    String url = cluster.getJdbcUrl().replaceAll("\\?.*", "");
    String largeQuery = "SELECT md5((id * 1000 + i)::text) FROM t, generate_series(1, 1000) i";
    try (SqlClient reader = new SqlClient(DriverManager.getConnection(url, "reader", "secret"))) {
      reader.execute("SET trivet.result_cache = on");
      sql.assertRows("SELECT current_user, max(id) FROM t", "trivet|10");
      reader.assertRows("SELECT current_user, max(id) FROM t", "reader|10");
      client.assertReuse(largeQuery, Reuse.MISS);
      new ReuseClient(reader, client.cache()).assertReuse(largeQuery, Reuse.HIT);
      sql.execute("ALTER ROLE reader SET trivet.max_result_bytes = 70000");
      reader.assertError(largeQuery, "53400");
      sql.execute(
          "ALTER ROLE reader RESET trivet.max_result_bytes; REVOKE SELECT ON t FROM reader");
      reader.assertError(largeQuery, "42501");
    }
  }

  @Test
  void tablesOfOneNameHaveTheirOwnEntries() throws SQLException {
    client.assertReuse(TOTALS, Reuse.MISS);
    sql.execute("CREATE TEMP TABLE t AS SELECT -id AS id FROM t");
    client.assertReuse(TOTALS, Reuse.MISS);
    client.assertReuse(TOTALS, Reuse.HIT);
    sql.execute("DROP TABLE t");
    client.assertReuse(TOTALS, Reuse.HIT);
  }

  @Test
  void replacedColumnIsAnotherColumn() throws SQLException {
    client.assertReuse(TOTALS, Reuse.MISS);
    sql.execute(
        "ALTER TABLE t ADD other int; ALTER TABLE t DROP id; ALTER TABLE t RENAME other TO id");
    client.assertReuse(TOTALS, Reuse.MISS);
  }

  @Test
  void cursorKeepsItsRowsAfterTheEntryIsReplaced() throws SQLException {
    String query = TOTALS + " ORDER BY 1";
    client.assertReuse(query, Reuse.MISS);
    sql.execute("BEGIN; DECLARE c CURSOR FOR " + query);
    sql.assertRows("FETCH 1 FROM c", "0|18");
    try (ReuseClient other = ReuseClient.connect(cluster, COORDINATOR)) {
      other.sql().execute("INSERT INTO t VALUES (1)");
      other.assertReuse(query, Reuse.INCREMENTAL);
    }
    sql.assertRows("FETCH ALL FROM c", "1|22", "2|15");
  }

  @Test
  void hitCountsAsAReadOfTheTransaction() throws SQLException {
    client.assertReuse(TOTALS, Reuse.MISS);
    sql.execute("BEGIN;" + TOTALS);
    try (SqlClient other = new SqlClient(cluster.connect())) {
      other.execute("INSERT INTO t VALUES (1)");
    }
    sql.assertError("TRUNCATE t; COMMIT", "40001");
  }

  @Test
  void errorsAreThoseOfTheQuery() throws SQLException {
    String insert = "INSERT INTO wide VALUES (%s9e37)";
    sql.execute(
        "CREATE TEMP TABLE wide (amount numeric(38,0)); INSERT INTO wide VALUES (1);"
            + insert.formatted(""));
    client.assertReuse("SELECT sum(amount) FROM wide", Reuse.MISS);
    for (String sign : List.of("", "-", "-")) {
      sql.execute(insert.formatted(sign));
      client.checkQuery("SELECT sum(amount) FROM wide");
      client.checkQuery("SELECT avg(amount) FROM wide");
    }
    client.assertReuse("SELECT sum(10 / id) FROM t", Reuse.MISS);
    sql.execute("INSERT INTO t VALUES (0)");
    sql.assertError("SELECT sum(10 / id) FROM t", "22012");
  }

  @Test
  void stateThatOutgrowsItsLimitIsAbandoned() throws SQLException {
    String query =
        "SELECT id, count(*), min(id), max(id) FROM t GROUP BY 1 ORDER BY 1 DESC LIMIT 3";
    sql.execute("SET trivet.query_memory_bytes = 4000000");
    client.assertReuse(query, Reuse.MISS);
    long rowCount = client.cache().getMaxEntryBytes() / CachedQuery.BYTES_PER_STATE_VALUE / 3;
    sql.execute("INSERT INTO t SELECT * FROM generate_series(1, %d)".formatted(rowCount));
    client.assertReuse(query, Reuse.MISS);
    client.assertReuse(query, Reuse.HIT);
  }

  @Test
  void concurrentIdenticalQueriesComputeOnce() throws Exception {
    long missCount = client.cache().getQueryCount(Reuse.MISS);
    CyclicBarrier barrier = new CyclicBarrier(6);
    Callable<List<String>> task =
        () -> {
          try (ReuseClient other = ReuseClient.connect(cluster, COORDINATOR)) {
            barrier.await();
            return other
                .sql()
                .selectRows("SELECT count(DISTINCT id + i) FROM t, generate_series(1, 50000) i");
          }
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<String>> rows : executor.invokeAll(Collections.nCopies(6, task))) {
        assertThat(rows.get()).containsExactly("50009");
      }
    }
    assertThat(client.cache().getQueryCount(Reuse.MISS)).isEqualTo(missCount + 1);
  }

  @Test
  void leastRecentlyUsedEntryIsEvicted() {
    CacheEntry entry = new CacheEntry(List.of(), CatalogHistory.EMPTY, null);
    ResultCache cache = new ResultCache(2 * entry.getRetainedBytes());
    cache.putEntry(createKey("a"), entry);
    cache.putEntry(createKey("b"), entry);
    assertThat(cache.findEntry(createKey("a"), CatalogHistory.EMPTY)).isEqualTo(entry);
    cache.putEntry(createKey("c"), entry);
    assertThat(cache.findEntry(createKey("b"), CatalogHistory.EMPTY)).isNull();
    assertThat(cache.getRetainedBytes()).isEqualTo(2 * entry.getRetainedBytes());
  }

  @Test
  void entryOfARolledBackHistoryIsIgnored() {
    ResultCache cache = new ResultCache(10_000);
    cache.putEntry(
        createKey("a"), new CacheEntry(List.of(), CatalogHistory.EMPTY.withEntry(1, 9), null));
    assertThat(
            cache.findEntry(createKey("a"), CatalogHistory.EMPTY.withEntry(1, 9).withEntry(2, 12)))
        .isNotNull();
    assertThat(
            cache.findEntry(createKey("a"), CatalogHistory.EMPTY.withEntry(1, 5).withEntry(2, 12)))
        .isNull();
  }

  private static ResultCache.Key createKey(String fingerprint) {
    return new ResultCache.Key(fingerprint, false, 0, 0);
  }
}

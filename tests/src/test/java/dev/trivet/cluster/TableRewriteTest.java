package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crosses the rewrites of ALTER TABLE with failures, resizing, reuse, undo and backups. */
class TableRewriteTest extends ModelFixture {
  private static final List<String> REWRITES =
      List.of(
          "SET DISTRIBUTED REPLICATED",
          "ALTER id TYPE bigint, SET DISTRIBUTED BY (id)",
          "SET DISTRIBUTED BY (amount)",
          "ALTER amount TYPE bigint, SET DISTRIBUTED RANDOMLY",
          "ALTER id TYPE int, SET DISTRIBUTED BY (id)");

  @TempDir Path backupDirectory;

  @Test
  void rowsEqualTheModelAfterEachRewriteAndEvent() throws SQLException {
    SplittableRandom random = new SplittableRandom(1 + Long.getLong("seedOffset", 0));
    startCluster(InProcessOptions.ofWorkers(3));
    TableModel model = new TableModel("t", random);
    executeSql(model.createTable("BY (id)"));
    executeSql(model.insertRows());
    List<ClusterEvent> events = shuffleEvents(random);
    for (int round = 0; round < REWRITES.size(); round++) {
      for (int step = 0; step < 4; step++) {
        executeSql(model.changeTable());
      }
      executeSql(model.insertRows());
      assertDigest(model, "t", model.getRows());
      executeSql("ALTER TABLE t " + REWRITES.get(round));
      String past = "t" + readTimeClause();
      List<TableModel.Row> pastRows = List.copyOf(model.getRows());
      executeSql(model.deleteRows(5));
      runEvent(events.get(round));
      assertDigest(model, "t", model.getRows());
      assertDigest(model, past, pastRows);
      // A co-located join finds a row only in its right bucket.
      executeSql("CREATE TABLE ids AS SELECT id FROM t DISTRIBUTED BY (id)");
      getClient()
          .assertRows(
              "SELECT count(*) FROM t JOIN ids USING (id)", String.valueOf(model.getRows().size()));
      executeSql("DROP TABLE ids");
    }
  }

  @Test
  void rewriteKeepsLabelsAndInvalidatesStoredResults() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    String query = "SELECT sum(v), count(*) FROM t";
    executeSql("CREATE TABLE t (k int, v int); INSERT INTO t VALUES (1, 1)");
    executeSql(
        "SET trivet.load_label = 'day'; INSERT INTO t VALUES (2, 2), (3, 4); RESET trivet.load_label");
    executeSql("CREATE MATERIALIZED VIEW total AS SELECT sum(k) FROM t");
    getClient().assertRows(query, "7|3");
    executeSql(
        "BEGIN; ALTER TABLE t ALTER v TYPE int USING 10 * v, SET DISTRIBUTED BY (v); INSERT INTO t VALUES (4, 100); COMMIT");
    getClient().assertRows(query, "170|4");
    getClient().assertRows("SELECT sum(k) FROM t", "10");
    executeSql("REFRESH MATERIALIZED VIEW total");
    getClient().assertRows("TABLE total", "10");
    getClient()
        .assertRows("SELECT distribution_key FROM system.tables WHERE table_name = 't'", "v");
    executeSql("CALL trivet.withdraw_load('day')");
    getClient().assertRows(query, "110|2");
  }

  @Test
  void pastOutlastsAChangeOfTypeOrDistribution() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TABLE t (k int, v int); INSERT INTO t VALUES (1, NULL), (2, 2)");
    String first = "SELECT * FROM t" + readTimeClause() + " ORDER BY k";
    executeSql("DELETE FROM t WHERE k = 1; ALTER TABLE t ALTER v SET NOT NULL");
    executeSql("ALTER TABLE t ADD c int NOT NULL DEFAULT 5");
    getClient().assertRows(first, "1|null|null", "2|2|null");
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
      executeSql("ALTER TABLE t ALTER k TYPE text USING 'k' || k");
      reader.assertRows("SELECT k + v FROM t", "4");
    }
    getClient().assertRows(first, "1|null|null", "2|2|null");
    String second = "SELECT * FROM t" + readTimeClause();
    executeSql("TRUNCATE t");
    getClient().assertRows(second, "k2|2|5");
    executeSql("ALTER TABLE t SET DISTRIBUTED BY (v)");
    getClient().assertRows(second, "k2|2|5");
  }

  @Test
  void defaultsAndKeysSurviveRestartUndropAndRestore() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    String keysQuery = "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1";
    String primaryKey = "parent_pkey|PRIMARY KEY (id)";
    String foreignKey = "child_id_fkey|FOREIGN KEY (id) REFERENCES parent(id)";
    executeSql(
        "CREATE TABLE parent (id int PRIMARY KEY DEFAULT 1); CREATE TABLE child (id int DEFAULT 2 REFERENCES parent)");
    executeSql("INSERT INTO child DEFAULT VALUES; ALTER TABLE child ALTER id TYPE bigint");
    runEvent(ClusterEvent.POWER_LOSS);
    executeSql("CALL trivet.backup('%s')".formatted(backupDirectory));
    executeSql("DROP TABLE child");
    getClient().assertRows(keysQuery, primaryKey);
    executeSql("UNDROP TABLE child");
    getClient().assertRows(keysQuery, foreignKey, primaryKey);
    executeSql("DROP TABLE parent CASCADE");
    executeSql("UNDROP TABLE parent");
    getClient().assertRows(keysQuery, primaryKey);

    executeSql("DROP TABLE parent, child");
    executeSql("CALL trivet.restore('%s')".formatted(backupDirectory));
    getClient().assertRows(keysQuery, foreignKey, primaryKey);
    executeSql("INSERT INTO child DEFAULT VALUES");
    assertThat(selectValue("SELECT sum(id) FROM child")).isEqualTo("4");
    executeSql("DROP TABLE parent, child");
    executeSql("CALL trivet.restore('%s', 'table=child')".formatted(backupDirectory));
    getClient().assertRows(keysQuery);
  }

  private String readTimeClause() {
    return " FOR SYSTEM_TIME AS OF '%s'".formatted(selectValue("SELECT now()"));
  }
}

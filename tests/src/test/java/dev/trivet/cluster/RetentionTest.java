package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.pgwire.SqlClient;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest extends ModelFixture {
  private record Version(String clause, List<TableModel.Row> rows) {}

  @ParameterizedTest
  @CsvSource({"1, BY (id), 48000000", "2, REPLICATED, 6000000000"})
  void everyPastVersionMatchesTheModel(long seed, String distribution, long memoryBytes)
      throws SQLException {
    SplittableRandom random = new SplittableRandom(seed + Long.getLong("seedOffset", 0));
    startCluster(InProcessOptions.ofWorkers(3).withMemoryBytes(memoryBytes));
    TableModel model = new TableModel("t", random);
    executeSql(model.createTable(distribution));
    List<Version> versions = new ArrayList<>();
    for (ClusterEvent event : shuffleEvents(random)) {
      for (int step = 0; step < 16; step++) {
        executeSql(model.changeTable());
        versions.add(new Version(readTimeClause(), model.getRows()));
        Version version = versions.get(random.nextInt(versions.size()));
        assertDigest(model, "t" + version.clause, version.rows);
      }
      boolean isDropped = random.nextBoolean();
      if (isDropped) {
        executeSql("DROP TABLE t");
      }
      runEvent(event);
      assertDigest(model, "t" + versions.getLast().clause, model.getRows());
      if (isDropped) {
        executeSql("UNDROP TABLE t");
      }
      assertDigest(model, "t", model.getRows());
    }
    waitForExactlyTwoCopies();
    cluster.killNode("worker-0");
    versions.forEach(version -> assertDigest(model, "t" + version.clause, version.rows));
  }

  @Test
  void mergesOfRowsAndOfDeletionsRetainNoFile() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    TableModel model = new TableModel("t", new SplittableRandom(3));
    // Seven buckets get several pages each.
    executeSql(model.createTable("BY (amount)") + "; " + model.insertRows(40_000));
    List<Version> versions = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      executeSql(step < 10 ? model.deleteRows(997) : model.insertRows(10));
      versions.add(new Version(readTimeClause(), model.getRows()));
    }
    InProcessCluster.waitUntil(
        "both kinds of load are merged", () -> getState().getLiveLoads().size() <= 7);
    getClient().assertRows("SELECT retained_bytes FROM system.retention", "0");
    versions.forEach(version -> assertDigest(model, "t" + version.clause, version.rows));

    executeSql(model.deleteRows(3));
    InProcessCluster.waitUntil(
        "the large load is rewritten",
        () ->
            getState().retention().streamStoredLoads().anyMatch(load -> load.rowCount() == 40_000));
    versions.forEach(version -> assertDigest(model, "t" + version.clause, version.rows));

    executeSql("ALTER SYSTEM SET trivet.retention = '1ms'");
    getClient()
        .assertError("SELECT * FROM t" + versions.getLast().clause, "72000", "no longer retained");
    InProcessCluster.waitUntil(
        "the past has expired", () -> getState().retention().histories().isEmpty());
    waitForExactlyTwoCopies();
    executeSql("ALTER SYSTEM RESET trivet.retention");
    getClient()
        .assertError("SELECT * FROM t" + versions.getLast().clause, "72000", "no longer retained");
  }

  @Test
  void statementsRestoreRowsAndObeyCurrentPrivileges() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(
        "CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE eve; CREATE SCHEMA s AUTHORIZATION ann; GRANT USAGE ON SCHEMA s TO PUBLIC");
    String beforeCreation = readTimeClause();
    executeSql(
        "SET ROLE ann; CREATE TABLE s.t AS SELECT 1 AS id, 10 AS price; GRANT SELECT ON s.t TO bob, eve");
    String past = "s.t" + readTimeClause();
    getClient().assertError("SELECT * FROM s.t" + beforeCreation, "42P01", "did not exist");
    assertRestoringStatements(past);
    assertRefusals(past);

    executeSql("REVOKE SELECT ON s.t FROM bob; SET ROLE bob");
    getClient().assertError("SELECT * FROM " + past, "42501");
    getClient().assertError("ALTER SYSTEM SET trivet.retention = 0", "42501");
    executeSql("SET ROLE eve");
    getClient().assertRows("SELECT price FROM " + past, "10");
    executeSql("SET ROLE ann; DROP TABLE s.t CASCADE; SET ROLE eve");
    String whileDropped = readTimeClause();
    getClient().assertError("SELECT * FROM " + past, "42501");
    getClient().assertError("UNDROP TABLE s.t", "42501");
    getClient().assertRows("SELECT * FROM system.retention");

    executeSql("SET ROLE ann; CREATE TABLE s.t (other text)");
    getClient().assertRows("SELECT price FROM " + past, "10");
    getClient().assertError("UNDROP TABLE s.t", "42P07");
    executeSql(
        "ALTER TABLE s.t RENAME TO u; RESET ROLE; DROP SCHEMA s CASCADE; DROP USER ann, eve");
    getClient().assertError("UNDROP TABLE s.t", "3F000");
    executeSql("CREATE SCHEMA s");
    executeSql("BEGIN; UNDROP TABLE s.t; DELETE FROM s.t; ROLLBACK; UNDROP TABLE s.t");
    getClient()
        .assertRows(
            "SELECT price, tableowner FROM s.t, pg_tables WHERE tablename = 't'", "10|trivet");
    getClient().assertError("SELECT * FROM s.t" + whileDropped, "42P01", "did not exist");

    getClient().assertRows("SHOW trivet.retention", "1d");
    getClient()
        .assertError("ALTER SYSTEM SET trivet.retention = '-1h'", "22023", "trivet.retention");
    executeSql("ALTER SYSTEM SET trivet.retention = 0; DROP TABLE s.t");
    getClient().assertError("UNDROP TABLE s.t", "42P01");
    assertThat(getState().retention().histories()).isEmpty();
  }

  private void assertRestoringStatements(String past) throws SQLException {
    executeSql("UPDATE s.t SET price = 0");
    executeSql("UPDATE s.t SET price = old.price FROM " + past + " old WHERE old.id = t.id");
    getClient().assertRows("SELECT price FROM s.t", "10");
    executeSql("TRUNCATE s.t; INSERT INTO s.t SELECT * FROM " + past);
    getClient().assertRows("SELECT price FROM s.t", "10");
    assertThat(getClient().selectRows("EXPLAIN ANALYZE SELECT * FROM " + past)).isNotEmpty();

    // A fixed snapshot and uncommitted rows do not change what a time denotes.
    executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO s.t VALUES (2, 0)");
    try (SqlClient other = new SqlClient(cluster.connect());
        PreparedStatement query =
            getClient()
                .connection()
                .prepareStatement("SELECT sum(id) FROM s.t FOR SYSTEM_TIME AS OF ?")) {
      other.execute("INSERT INTO s.t VALUES (4, 0)");
      assertThat(query.getMetaData().getColumnCount()).isOne();
      query.setObject(1, OffsetDateTime.now(ZoneOffset.UTC));
      other.execute("DELETE FROM s.t WHERE id = 4");
      assertThat(SqlClient.readRows(query.executeQuery())).containsExactly("5");
    }
    executeSql("ROLLBACK");
  }

  private void assertRefusals(String past) throws SQLException {
    String query = "SELECT * FROM s.t FOR SYSTEM_TIME AS OF ";
    getClient().assertError(query + "now() + interval '1 hour'", "22023", "future");
    getClient().assertError(query + "now() - interval '25 hours'", "72000", "no longer retained");
    getClient().assertError(query + "NULL", "22023", "NULL");
    getClient().assertError(query + "5", "42804");
    getClient().assertError("CREATE VIEW s.v AS SELECT * FROM " + past, "0A000");
    executeSql("CREATE VIEW s.v AS TABLE s.t; CREATE TEMPORARY TABLE scratch (id int)");
    getClient().assertError("SELECT * FROM s.v" + readTimeClause(), "42809");
    getClient().assertError("SELECT * FROM scratch" + readTimeClause(), "42809");
    executeSql("DROP TABLE scratch");
    getClient().assertError("UNDROP TABLE scratch", "42P01");
  }

  private String readTimeClause() {
    return " FOR SYSTEM_TIME AS OF '%s'".formatted(selectValue("SELECT now()"));
  }

  private CatalogState getState() {
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      return snapshot.getState();
    }
  }
}

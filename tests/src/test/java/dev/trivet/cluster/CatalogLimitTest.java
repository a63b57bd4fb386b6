package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.User;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.DataType;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.monitoring.HistoryService;
import dev.trivet.storage.table.TableLayout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("external")
class CatalogLimitTest extends ClusterFixture {
  private static final String LONG_TEXT = "'" + "x".repeat(16_000) + "'";

  @Test
  void fullCatalogRefusesGrowthAndAllowsRemovals() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE events AS SELECT i, i AS j FROM generate_series(1, 100) g(i)");
      client.execute("CREATE TABLE stage AS SELECT * FROM events");
      client.execute("CREATE VIEW report AS SELECT i, " + LONG_TEXT + " AS note FROM events");
      client.execute("CREATE ROLE reader");
      RaftCatalog catalog = (RaftCatalog) cluster.getCoordinator("coordinator-0").getCatalog();
      long sizeBytes = catalog.getLocalState().estimateHeapBytes();
      catalog.setLimitBytes(sizeBytes);

      for (String sql :
          List.of(
              "CREATE TABLE other (id int)",
              "CREATE VIEW other AS SELECT 1",
              "CREATE SCHEMA other",
              "CREATE ROLE other",
              "COMMENT ON TABLE events IS 'text'",
              "GRANT SELECT ON events TO reader",
              "ALTER TABLE events ALTER i SET DEFAULT 1",
              "INSERT INTO events VALUES (0, 0)")) {
        checkFailure(client, sql, "54000", "the catalog is full");
      }
      assertThat(catalog.getLocalState().estimateHeapBytes()).isEqualTo(sizeBytes);

      checkFailure(client, "CREATE SCHEMA other", "54000", "-Xmx in TRIVET_COORDINATOR_OPTIONS");

      catalog.setLimitBytes(1);
      client.execute("DELETE FROM events WHERE i > 50");
      client.execute("ALTER TABLE events DROP COLUMN j");
      client.execute("TRUNCATE stage");
      client.execute("DROP TABLE stage");
      client.execute("DROP VIEW report");
      client.execute("DROP ROLE reader");
      client.execute("ALTER SYSTEM SET trivet.retention = 0");

      catalog.setLimitBytes(sizeBytes);
      client.execute("INSERT INTO events VALUES (0)");
      assertThat(catalog.getLocalState().tables().get("events").getRowCount()).isEqualTo(51);
    }
  }

  /** Bug 3004. The first DDL statement needs the first table of the audit log. */
  @Test
  void fullCatalogCreatesTheTablesOfTheHistory() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    RaftCatalog catalog = (RaftCatalog) cluster.getCoordinator("coordinator-0").getCatalog();
    catalog.setLimitBytes(1);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("DROP TABLE IF EXISTS audited");
      HistoryService.flushCoordinators(
          cluster.getCoordinator("coordinator-0").getSessions().getServices());

      client.assertRows(
          "SELECT query FROM system.query_history WHERE command_tag = 'DROP TABLE'",
          "DROP TABLE IF EXISTS audited");
      checkFailure(client, "CREATE TEMPORARY TABLE other (id int)", "54000", "the catalog is full");
    }
  }

  /** Bug 3140. The first REVOKE replaces an object's implicit grants by stored ones. */
  @Test
  void fullCatalogAllowsARevokeThatAddsBytes() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE ROLE writer; CREATE TABLE events (id int)");
      client.execute("ALTER TABLE events OWNER TO writer");
      ((RaftCatalog) cluster.getCoordinator("coordinator-0").getCatalog()).setLimitBytes(1);

      client.execute("REVOKE TRUNCATE ON events FROM writer");

      client.assertRows("SELECT has_table_privilege('writer', 'events', 'TRUNCATE')::int", "0");
    }
  }

  /** Bug 3141. The error's advice, a lower retention, would destroy the table. */
  @Test
  void fullCatalogAllowsUndrop() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE ROLE reader; CREATE TABLE events AS SELECT 1 AS id");
      client.execute("GRANT SELECT ON events TO PUBLIC");
      client.execute("SET trivet.load_label = 'mistake'; INSERT INTO events VALUES (2)");
      client.execute("RESET trivet.load_label");
      ((RaftCatalog) cluster.getCoordinator("coordinator-0").getCatalog()).setLimitBytes(1);
      client.execute("DROP TABLE events");
      client.execute("UNDROP TABLE events");
      client.execute("DROP TABLE events");
      client.execute("CALL trivet.withdraw_load('mistake')");
      checkFailure(
          client,
          "UNDROP TABLE events; CREATE TABLE other (id int)",
          "54000",
          "the catalog is full");
      client.execute("UNDROP TABLE events");

      client.assertRows("SELECT id FROM events", "1");
      client.assertRows("SELECT has_table_privilege('reader', 'events', 'SELECT')::int", "1");
    }
  }

  /** Bug 2860. Each of the 1,000 schemas would store all 70,000 grants. */
  @Test
  void defaultPrivilegesAreChargedForEachSchema() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      List<Change> changes = new ArrayList<>();
      for (int index = 0; index < 10_000; index++) {
        changes.add(
            new Change.PutUser(User.createRole("reader_" + index, 1_000_000 + index), false));
      }
      ObjectProperties properties = ObjectProperties.of(ObjectIds.NONE, ObjectIds.DATABASE_OWNER);
      for (int index = 0; index < 1000; index++) {
        Schema schema = new Schema(2_000_000 + index, "schema_" + index, properties, null);
        changes.add(new Change.EditObjects(List.of(new ObjectEdit.CreateSchema(schema))));
      }
      long _ = cluster.getCoordinator("coordinator-0").getCatalog().commitChanges(changes);
      checkFailure(
          client,
          "ALTER DEFAULT PRIVILEGES IN SCHEMA %s GRANT ALL ON TABLES TO %s"
              .formatted(
                  joinTerms(1000, ",", "schema_%d"::formatted),
                  joinTerms(10_000, ",", "reader_%d"::formatted)),
          "53200",
          "");
    }
  }

  @Test
  void grantsAndMergeClausesAreChargedToTheSession() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      List<Change> changes = new ArrayList<>();
      for (int index = 0; index < 10_000; index++) {
        changes.add(
            new Change.PutUser(User.createRole("reader_" + index, 1_000_000 + index), false));
      }
      TableLayout layout =
          TableLayout.of(
              List.of(new TableLayout.ColumnLayout("id", DataType.INTEGER, false)),
              TableLayout.Distribution.RANDOM,
              List.of());
      for (int index = 0; index < 1000; index++) {
        changes.add(new Change.CreateTable(2_000_000 + index, "table_" + index, layout));
      }
      long _ = cluster.getCoordinator("coordinator-0").getCatalog().commitChanges(changes);
      checkFailure(
          client,
          "GRANT ALL ON ALL TABLES IN SCHEMA public TO "
              + joinTerms(10_000, ",", "reader_%d"::formatted),
          "53200",
          "");

      client.execute(
          "CREATE TABLE wide (%s)".formatted(joinTerms(1500, ",", "c%d int"::formatted)));
      checkFailure(
          client,
          "MERGE INTO wide USING table_0 ON c0 = id "
              + "WHEN NOT MATCHED AND id > 0 THEN INSERT DEFAULT VALUES ".repeat(20_000),
          "53200",
          "binding");
    }
  }

  /** Bug 3130. Each membership searches the chain of roles above it for a cycle. */
  @Test
  void commitThatWouldStallTheCatalogIsRefused() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      long _ =
          cluster
              .getCoordinator("coordinator-0")
              .getCatalog()
              .commitChanges(
                  IntStream.range(0, 4500)
                      .mapToObj(
                          index ->
                              new Change.PutUser(
                                  User.createRole("reader_" + index, 1_000_000 + index), false))
                      .toList());
      client.execute("CREATE ROLE auditor; CREATE ROLE intern; GRANT auditor TO intern");
      String allRoles = joinTerms(4500, ",", "reader_%d"::formatted);
      client.execute("GRANT %s TO auditor".formatted(allRoles));
      client.assertRows("SELECT pg_has_role('intern', 'reader_4499', 'member')", "t");
      client.execute("REVOKE %s FROM auditor".formatted(allRoles));
      long _ =
          cluster
              .getCoordinator("coordinator-0")
              .getCatalog()
              .commitChanges(
                  List.of(
                      new Change.EditObjects(
                          LongStream.range(1_000_000, 1_001_500)
                              .<ObjectEdit>mapToObj(
                                  id -> new ObjectEdit.GrantRole(id, id + 1, false))
                              .toList())));

      checkFailure(
          client,
          "GRANT %s TO auditor".formatted(joinTerms(1500, ",", "reader_%d"::formatted)),
          "54000",
          "split it into smaller transactions");

      client.assertRows("SELECT pg_has_role('auditor', 'reader_0', 'member')", "f");
      client.execute("GRANT %s TO auditor".formatted(joinTerms(500, ",", "reader_%d"::formatted)));
    }
  }

  @Test
  void entryOfManyLongDefaultsHasEachOnce() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    IntFunction<String> column = index -> "note_%d text DEFAULT %s".formatted(index, LONG_TEXT);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE created (%s)".formatted(joinTerms(80, ",", column)));
      client.execute("CREATE TABLE altered (id int)");
      client.execute(
          "ALTER TABLE altered " + joinTerms(80, ",", index -> "ADD " + column.apply(index)));
      for (String table : List.of("created", "altered")) {
        client.execute("INSERT INTO %s (note_0) VALUES ('')".formatted(table));
        client.assertRows("SELECT length(note_79) FROM " + table, "16000");
      }
    }
  }

  private static String joinTerms(int count, String separator, IntFunction<String> formatTerm) {
    return IntStream.range(0, count).mapToObj(formatTerm).collect(Collectors.joining(separator));
  }

  private static void checkFailure(SqlClient client, String sql, String sqlState, String message) {
    assertThatThrownBy(() -> client.execute(sql), sql.substring(0, Math.min(60, sql.length())))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(sqlState));
  }
}

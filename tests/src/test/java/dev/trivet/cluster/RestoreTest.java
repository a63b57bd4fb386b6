package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.User;
import dev.trivet.catalog.raft.StoredFormat;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that has succeeded restores whole, as the newest, and takes nothing from its target. */
class RestoreTest extends ModelFixture {
  @TempDir Path backupDirectory;
  @TempDir Path targetDirectory;

  private interface TargetCheck {
    void checkTarget(SqlClient target) throws SQLException;
  }

  @BeforeEach
  void startSource() {
    startCluster(InProcessOptions.ofWorkers(1));
  }

  /** Long labels exceed one catalog entry sooner than many columns do. */
  @Test
  void restoresMoreLabelsThanOneCatalogEntryHolds() throws Exception {
    int labelCount = 120_000;
    String suffix = "x".repeat(200);
    executeSql("CREATE TABLE t (id int)");
    executeSql(createLoad("first", "t", 1));
    CatalogState state = getSourceState();
    Map<String, CatalogState.LabelCommit> labels = new HashMap<>();
    CatalogState.LabelCommit first = state.labels().get("first");
    for (int index = 0; index < labelCount; index++) {
      labels.put(index + suffix, first);
    }
    executeSql(createCall("backup"));
    byte[] manifest =
        StoredFormat.encode(
            BackupManifest.of(state.applyChanges(List.of(new Change.RestoreLabels(labels)))));
    assertThat(manifest.length).isGreaterThan(32 << 20);
    Files.write(listFiles("manifests").getFirst(), manifest);

    executeSql("DROP TABLE t");
    executeSql(createCall("restore"));
    assertThat(getSourceState().labels().size()).isEqualTo(labelCount + 1);
    executeSql(createLoad(0 + suffix, "t", 1));
    getClient().assertRows("TABLE t", "1");
    InProcessCluster.waitUntil("no load runs", () -> getSourceState().runningLoads().isEmpty());
  }

  @Test
  void restoresTheNewestSnapshotOfOverlappingBackups() throws Exception {
    executeSql("CREATE TABLE t (id int)");
    // Each backup starts while the manifests of the earlier ones do not exist yet.
    for (int id = 1; id <= 12; id++) {
      executeSql("INSERT INTO t VALUES (%d)".formatted(id));
      executeSql(createCall("backup"));
      Path manifest = listFiles("manifests").getFirst();
      Files.move(manifest, targetDirectory.resolve(manifest.getFileName()));
    }
    copyDirectory(targetDirectory, backupDirectory.resolve("finished"));
    for (Path manifest : listFiles("finished")) {
      Files.move(manifest, backupDirectory.resolve("manifests").resolve(manifest.getFileName()));
    }
    assertRestoredRowCount(12);

    // Up to catalog format 6, the ids were random, and the sequence numbers could be inverted too.
    List<Path> manifests = listFiles("manifests");
    for (int index = 0; index < manifests.size(); index++) {
      String name =
          "%010d-%08d-0000-4000-8000-000000000000".formatted(index == 3 ? 2 : 1, 99 - index);
      Files.move(manifests.get(index), manifests.get(index).resolveSibling(name));
    }
    assertRestoredRowCount(12);
    Files.delete(listFiles("manifests").getLast());
    assertRestoredRowCount(12);
  }

  @Test
  void backupReplacesDamagedFiles() throws Exception {
    executeSql("CREATE TABLE t AS SELECT id, md5(id::text) FROM generate_series(1, 5000) id");
    executeSql(createCall("backup"));
    List<Path> files = listFiles("data");
    // The version, the index's length, the checksum, the index and a chunk.
    int[] offsets = {3, 4, 8, 16, (int) Files.size(files.get(4)) - 1};
    for (int index = 0; index < offsets.length; index++) {
      byte[] bytes = Files.readAllBytes(files.get(index));
      bytes[offsets[index]] ^= 0x40;
      Files.write(files.get(index), bytes);
    }
    assertThat(selectValue(createCall("backup")).split("\\|", -1)[1]).isEqualTo("5");
    assertRestoredRowCount(5000);
  }

  @Test
  void restoreNeverShortensARetention() throws SQLException {
    executeSql(
        """
        CREATE TABLE t AS SELECT 1 AS id; ALTER SYSTEM SET trivet.retention = 0;
        ALTER SYSTEM SET trivet.query_history_retention = '40d';
        ALTER SYSTEM SET trivet.query_history_max_bytes = '1MB'""");
    executeSql(createCall("backup"));
    executeSql(
        "ALTER SYSTEM RESET trivet.retention; ALTER SYSTEM RESET trivet.query_history_retention;"
            + " ALTER SYSTEM RESET trivet.query_history_max_bytes");
    executeSql("INSERT INTO t VALUES (2)");
    executeSql("DROP TABLE t");
    AtomicBoolean isRaised = new AtomicBoolean();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RestoreRows && !isRaised.getAndSet(true)) {
                new ResizeClient(cluster.getUrl())
                    .runStatement(
                        "ALTER SYSTEM SET trivet.query_history_retention = '50d'", List.of());
              }
            });
    executeSql(createCall("restore"));
    assertThat(getSourceState().database().settings())
        .isEqualTo(Map.of("trivet.query_history_retention", 50 * 86_400_000L));
    executeSql("ALTER TABLE t RENAME TO restored; UNDROP TABLE t");
    getClient().assertRows("SELECT count(*) FROM t", "2");
  }

  @Test
  void restoresTheLabelsOfDroppedTables() throws SQLException {
    String job =
        "CREATE TABLE staging (id int); %s; INSERT INTO t TABLE staging; DROP TABLE staging"
            .formatted(createLoad("monday", "staging", 1));
    executeSql("CREATE TABLE t (id int)");
    executeSql(job);
    checkInNewCluster(
        target -> {
          target.execute(createCall("restore"));
          target.assertError(job, "42710");
          target.assertRows("TABLE t", "1");
        });
  }

  @Test
  void skipsAVolatileRetryOnlyWhileItsRestoredSourcesAreUnchanged() throws SQLException {
    String retry =
        "SET trivet.load_label = 'monday'; INSERT INTO facts SELECT id, clock_timestamp() FROM"
            + " stage, a.t, b.t, c.t, d.v; RESET trivet.load_label";
    executeSql(
        "CREATE TABLE stage AS SELECT 1 AS id; CREATE TABLE facts (id int, loaded timestamptz)");
    for (String name : List.of("a", "b", "c", "d")) {
      executeSql("CREATE SCHEMA %1$s; CREATE TABLE %1$s.t AS SELECT 1 AS %1$s".formatted(name));
    }
    executeSql("CREATE VIEW d.v AS TABLE d.t");
    executeSql(retry);
    checkInNewCluster(
        target -> {
          target.execute(createCall("restore"));
          target.execute(retry);
          target.execute("DROP SCHEMA a, b, c, d CASCADE; DROP TABLE stage, facts");
          target.execute(createCall("restore") + "; TRUNCATE stage; INSERT INTO stage VALUES (2)");
          target.assertError(retry, "42710");
          target.assertRows("SELECT id FROM facts", "1");
        });
  }

  @Test
  void withdrawsARestoredLabelThatTheTargetHasUsedToo() throws SQLException {
    executeSql("CREATE TABLE t AS SELECT 0 AS id");
    executeSql(createLoad("monday", "t", 1));
    checkInNewCluster(
        target -> {
          target.execute("CREATE TABLE u AS SELECT 0 AS id");
          target.execute(createLoad("monday", "u", 2));
          target.execute(createCall("restore"));
          // A second generation keeps both label ids.
          String secondCall = "CALL trivet.%s('" + backupDirectory.resolve("second") + "')";
          target.execute(secondCall.formatted("backup"));
          target.execute("DROP TABLE t, u");
          target.execute(secondCall.formatted("restore"));
          target.execute(createLoad("monday", "t", 1));
          target.assertRows("SELECT count(*) FROM t", "2");
          target.execute("CALL trivet.withdraw_load('monday')");
          target.assertRows("TABLE t UNION ALL TABLE u", "0", "0");
        });
  }

  @Test
  void existingRoleGainsTheSettingsAndTheCommentThatItLacks() throws SQLException {
    executeSql(
        """
        CREATE ROLE ann; ALTER ROLE ann SET statement_timeout = '1min';
        ALTER ROLE ann SET search_path = 'mart'; COMMENT ON ROLE ann IS 'analyst'""");
    executeSql(createCall("backup"));
    executeSql("DROP ROLE ann; CREATE ROLE ann; ALTER ROLE ann SET search_path = 'own'");
    executeSql(createCall("restore"));
    User ann = getSourceState().users().get("ann");
    assertThat(ann.settings()).containsKey("statement_timeout").containsEntry("search_path", "own");
    assertThat(ann.properties().comment()).isEqualTo("analyst");
  }

  @Test
  void restoresAnOldUserWithTheNameOfAPredefinedRole() throws SQLException {
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      transaction
          .getObjectChanges()
          .putUser(User.createRole("pg_read_all_data", ObjectIds.createId()), false);
      transaction.commit();
    }
    executeSql("CREATE ROLE team; GRANT team TO pg_read_all_data; CREATE TABLE t (id int)");
    String query = "SELECT pg_get_userbyid(relowner), relacl FROM pg_class WHERE relname = 't'";
    List<String> expected = getClient().selectRows(query);
    checkInNewCluster(
        target -> {
          target.execute(createCall("restore"));
          assertThat(target.selectRows(query)).isEqualTo(expected);
        });
  }

  @Test
  void restoresARowThatAddedColumnsHaveWidenedBeyondTheLimit() throws SQLException {
    int length = (4 << 20) - 50;
    executeSql("CREATE TABLE t AS SELECT 1 AS id, repeat('x', %d) AS body".formatted(length));
    executeSql(
        IntStream.range(0, 20)
            .mapToObj(index -> "ADD tag_%d text".formatted(index))
            .collect(Collectors.joining(", ", "ALTER TABLE t ", "")));
    executeSql(createCall("backup"));
    assertRestoredRowCount(1);
    getClient().assertRows("SELECT length(body) FROM t", String.valueOf(length));
  }

  /**
   * The 200 MB of text are stored in a few MB, and staged batches are too small for a dictionary.
   */
  @Test
  void restoresALoadWhoseStagedRowsExceedTheDisks() throws SQLException {
    executeSql(
        """
        CREATE TABLE t AS SELECT id, repeat(md5((id * 7919::bigint % 499)::text), 16) AS body
        FROM generate_series(1, 400000) id""");
    executeSql("DELETE FROM t WHERE id % 100 = 0");
    executeSql(createCall("backup"));
    String query = "SELECT count(*), sum(id), sum(id * ascii(body)::bigint), min(body) FROM t";
    List<String> expected = getClient().selectRows(query);
    try (InProcessCluster target =
            InProcessCluster.start(targetDirectory, InProcessOptions.ofWorkers(2));
        SqlClient client = new SqlClient(target.connect())) {
      for (String nodeId : target.getWorkerIds()) {
        target.getNode(nodeId).getDisks().forEach(disk -> disk.setCapacityBytes(40 << 20));
      }
      client.execute(createCall("restore"));
      assertThat(client.selectRows(query)).isEqualTo(expected);
    }
  }

  private void checkInNewCluster(TargetCheck check) throws SQLException {
    executeSql(createCall("backup"));
    try (InProcessCluster target =
            InProcessCluster.start(targetDirectory, InProcessOptions.ofWorkers(1));
        SqlClient client = new SqlClient(target.connect())) {
      check.checkTarget(client);
    }
  }

  private void assertRestoredRowCount(int expectedCount) throws SQLException {
    executeSql("DROP TABLE t");
    executeSql(createCall("restore"));
    getClient().assertRows("SELECT count(*) FROM t", String.valueOf(expectedCount));
  }

  private CatalogState getSourceState() {
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      return snapshot.getState();
    }
  }

  private List<Path> listFiles(String directoryName) throws IOException {
    try (Stream<Path> paths = Files.walk(backupDirectory.resolve(directoryName))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private String createCall(String procedure) {
    return "CALL trivet.%s('%s')".formatted(procedure, backupDirectory);
  }

  private static String createLoad(String label, String tableName, int id) {
    return "SET trivet.load_label = '%s'; INSERT INTO %s VALUES (%d); RESET trivet.load_label"
        .formatted(label, tableName, id);
  }
}

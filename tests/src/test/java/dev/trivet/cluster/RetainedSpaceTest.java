package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.LoadRequest;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/** Only expiry and an operator's command release retained data, whatever space is lacking. */
class RetainedSpaceTest extends ModelFixture {
  private static final long MIN_FREE_BYTES = 100_000;
  private static final String RELEASE = "trivet.release_retained_data";
  private static final String CREATE_TABLE =
      "CREATE TABLE %s AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, %d) s(i)";

  @Test
  void stalledRoundDoesNotApplyThePreviousRetention() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TABLE t AS SELECT 1 AS id");
    AtomicInteger roundCount = new AtomicInteger();
    CompletableFuture<Void> firstPermit = new CompletableFuture<>();
    CompletableFuture<Void> secondPermit = new CompletableFuture<>();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof BeginRound) {
                Futures.await(roundCount.incrementAndGet() == 1 ? firstPermit : secondPermit);
              }
            });
    InProcessCluster.waitUntil("a round waits", () -> roundCount.get() == 1);
    executeSql("ALTER SYSTEM SET trivet.retention = '1ms'");
    firstPermit.complete(null);
    InProcessCluster.waitUntil("a round has read the short retention", () -> roundCount.get() == 2);

    executeSql("ALTER SYSTEM RESET trivet.retention");
    executeSql("DROP TABLE t");
    long dropMillis = System.currentTimeMillis();
    InProcessCluster.waitUntil(
        "the short retention has passed", () -> System.currentTimeMillis() > dropMillis + 2);
    secondPermit.complete(null);
    InProcessCluster.waitUntil("that round has ended", () -> roundCount.get() > 2);
    executeSql("UNDROP TABLE t");
    getClient().assertRows("TABLE t", "1");
  }

  /** Bug 3441. */
  @Test
  void queryThatSpillsUntilTheDisksAreFullReleasesNothing() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("large", 300_000));
    executeSql(CREATE_TABLE.formatted("small", 1000));
    executeSql("DROP TABLE small");
    limitFreeSpace(0.5);

    executeSql("SET trivet.query_memory_bytes = '4MB'");
    getClient()
        .assertError(
            "SELECT count(DISTINCT md5(a.note || b.note)) FROM large a, large b WHERE b.id <= 100",
            "53100");

    assertSmallTableIsRestored();
  }

  /** Bug 3660. */
  @Test
  void loadThatRollsBackReleasesNothing() throws SQLException {
    startClusterWithDroppedTable();
    executeSql("BEGIN");
    executeSql(CREATE_TABLE.formatted("uncommitted", 300_000));
    cluster.getNode("worker-0").getDisks().getFirst().setMaxFreeBytes(MIN_FREE_BYTES);
    waitForRounds();
    executeSql("ROLLBACK");

    assertSmallTableIsRestored();
  }

  /**
   * Bug 3661. The worker's free space shrinks by the size of the spool, as on a shared file system.
   */
  @Test
  void spoolOnTheFileSystemOfAWorkerReleasesNothing() throws SQLException {
    startClusterWithDroppedTable();
    executeSql(CREATE_TABLE.formatted("large", 300_000));
    Disk coordinatorDisk = cluster.getNode(COORDINATOR).getDisks().getFirst();
    Disk workerDisk = cluster.getNode("worker-0").getDisks().getFirst();
    long tableBytes =
        cluster.getWorker("worker-0").getStorage().listInventory().loads().stream()
            .mapToLong(LoadInventory::storedBytes)
            .sum();
    workerDisk.setMaxFreeBytes(tableBytes / 2);
    executeSql("BEGIN");
    executeSql("DECLARE idle CURSOR FOR SELECT * FROM large");
    executeSql("FETCH 1 FROM idle");
    long coordinatorBytes = coordinatorDisk.listFileSizes().sum();
    workerDisk.setMaxFreeBytes(Math.max(MIN_FREE_BYTES, tableBytes / 2 - coordinatorBytes));
    waitForRounds();
    executeSql("COMMIT");

    assertSmallTableIsRestored();
  }

  @Test
  void loadOnFullDisksFailsUntilTheOperatorReleasesData(@TempDir Path directory) throws Exception {
    startCluster(InProcessOptions.ofWorkers(2));
    for (int index = 0; index < 4; index++) {
      executeSql(CREATE_TABLE.formatted("t" + index, 20_000));
      executeSql("DROP TABLE t" + index);
    }
    executeSql("CREATE TABLE target (id int, note text)");
    Path file = directory.resolve("rows.csv");
    Files.write(
        file,
        Stream.concat(
                Stream.of("id,note"),
                IntStream.range(0, 20_000)
                    .mapToObj(id -> id + "," + UUID.nameUUIDFromBytes(("" + id).getBytes(UTF_8))))
            .toList());
    LoadRequest request = LoadRequest.of(cluster.getUrl(), "target", List.of(file));
    limitFreeSpace(0.02);
    String retainedBytes =
        selectValue("SELECT sum(retained_bytes) FROM system.retention") + " bytes";

    getClient()
        .assertError(CREATE_TABLE.formatted("next", 20_000), "53100", retainedBytes, RELEASE);
    assertThatThrownBy(() -> FileLoader.load(request))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL)
        .hasMessageContainingAll(retainedBytes, RELEASE);
    waitForRounds();
    getClient().assertRows("SELECT count(drop_time) FROM system.retention", "4");

    ((RaftCatalog) cluster.getCoordinator(COORDINATOR).getCatalog()).setLimitBytes(1);
    executeSql("CALL %s(now(), 't0', 'public.t1', 'T2')".formatted(RELEASE));
    ((RaftCatalog) cluster.getCoordinator(COORDINATOR).getCatalog()).setLimitBytes(1 << 30);
    waitForExactlyTwoCopies();
    assertThat(FileLoader.load(request).rowCount()).isEqualTo(20_000);
    getClient().assertError("UNDROP TABLE t2", "42P01");
    executeSql("UNDROP TABLE t3");
    getClient().assertRows("SELECT count(DISTINCT note) FROM t3", "20000");
  }

  @Test
  void releaseCoversOnlyItsTablesAndTimes() throws SQLException {
    startClusterWithDroppedTable();
    executeSql("CREATE SCHEMA s; CREATE TABLE s.gone AS SELECT 1 AS id");
    executeSql("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u AS SELECT 1 AS id");
    String firstTime = selectValue("SELECT now()");
    executeSql("UPDATE t SET id = 2; UPDATE u SET id = 2; DROP SCHEMA s CASCADE");
    String secondTime = selectValue("SELECT now()");
    executeSql("UPDATE t SET id = 3");
    String read = "SELECT id FROM %s FOR SYSTEM_TIME AS OF '%s'";

    executeSql("BEGIN; CALL %s(now()); ROLLBACK".formatted(RELEASE));
    getClient().assertRows(read.formatted("t", firstTime), "1");

    executeSql("CALL %s('%s', 't', 's.gone')".formatted(RELEASE, secondTime));
    getClient().assertError(read.formatted("t", firstTime), "72000");
    getClient().assertRows(read.formatted("t", secondTime), "2");
    getClient().assertRows(read.formatted("u", firstTime), "1");
    String dropped = "SELECT table_name FROM system.retention WHERE drop_time IS NOT NULL";
    getClient().assertRows(dropped, "small");

    executeSql("CALL %s('%s')".formatted(RELEASE, secondTime));
    getClient().assertError(read.formatted("u", firstTime), "72000");
    getClient().assertRows(read.formatted("t", secondTime), "2");
    getClient().assertRows(dropped);
    getClient().assertRows("SELECT t.id, u.id FROM t, u", "3|2");
  }

  @Test
  void invalidReleaseReleasesNothing() throws SQLException {
    startClusterWithDroppedTable();
    String call = "CALL " + RELEASE;
    getClient().assertError(call + "()", "42883");
    getClient().assertError(call + "(NULL)", "22004");
    getClient().assertError(call + "(now(), NULL)", "22004");
    getClient().assertError(call + "('small')", "22007");
    getClient().assertError(call + "(now() + interval '1 hour')", "22023", "future");
    getClient().assertError(call + "(now(), 'small', 'absent')", "42P01", "absent");
    executeSql("CREATE ROLE ann; SET ROLE ann");
    getClient().assertError(call + "(now())", "42501");
    executeSql("RESET ROLE");
    executeSql("BEGIN READ ONLY");
    getClient().assertError(call + "(now())", "25006");
    executeSql("ROLLBACK");
    assertSmallTableIsRestored();
  }

  @Test
  void temporaryTablesLeaveSpaceForLoads() throws SQLException {
    startClusterWithDroppedTable();
    executeSql(CREATE_TABLE.formatted("source", 20_000));
    limitFreeSpace(0.9);
    String create = "CREATE TEMPORARY TABLE t%d AS SELECT * FROM source";

    // The uncommitted tables of one session and the committed ones of another share the limit.
    try (SqlClient idle = new SqlClient(cluster.connect())) {
      idle.execute("BEGIN; " + create.formatted(0) + "; " + create.formatted(1));
      SqlClient.assertFailure(
          () -> {
            for (int index = 0; index < 4; index++) {
              executeSql(create.formatted(index));
            }
          },
          "53100",
          "temporary tables of");
      executeSql("DELETE FROM t0 WHERE id = 1");

      executeSql("INSERT INTO source SELECT * FROM source");
    }
    assertSmallTableIsRestored();
  }

  /** Bug 4402. Each statement leaves another copy of the rows until the transaction ends. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE scratch SET id = id + 1",
        "MERGE INTO scratch USING (SELECT 1) s ON true WHEN MATCHED THEN UPDATE SET id = id + 1",
        "ALTER TABLE scratch ALTER id TYPE int USING id + 1"
      })
  void changesOfATemporaryTableLeaveSpaceForLoads(String change) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("source", 20_000));
    limitFreeSpace(0.9);
    executeSql("CREATE TEMPORARY TABLE scratch AS SELECT * FROM source");
    executeSql("BEGIN");

    SqlClient.assertFailure(
        () -> {
          for (int index = 0; index < 10; index++) {
            executeSql(change);
          }
        },
        "53100",
        "temporary tables of");
  }

  /** The rows would fill the disks before the end of the COPY. */
  @Test
  void runningLoadOfATemporaryTableIsLimited() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql("CREATE TEMPORARY TABLE scratch (note text)");
    for (String workerId : cluster.getWorkerIds()) {
      cluster.getNode(workerId).getDisks().getFirst().setMaxFreeBytes(2 << 20);
    }
    CopyIn copy = getClient().getCopyManager().copyIn("COPY scratch FROM STDIN");

    SqlClient.assertFailure(
        () -> {
          for (int index = 0; index < 1_000_000; index++) {
            byte[] line = (new UUID(index * 0x9E3779B97F4A7C15L, index) + "\n").getBytes(UTF_8);
            copy.writeToCopy(line, 0, line.length);
          }
          copy.endCopy();
        },
        "53100",
        "temporary tables of");
  }

  /**
   * The workers' memory allows about 2,900 sections, and each load has one in each of 512 buckets.
   */
  @Test
  void removalBeyondTheRetainedSectionLimitFails() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withMemoryBytes(12_000_000));
    while (getState().placement().getBucketCount() < 512) {
      executeSql("CALL trivet.split_buckets()");
    }
    String insert = "INSERT INTO t SELECT i FROM generate_series(1, 10000) s(i)";
    executeSql("CREATE TABLE t (id int); " + insert);

    SqlClient.assertFailure(
        () -> {
          for (int index = 0; index < 8; index++) {
            executeSql("TRUNCATE t; " + insert);
          }
        },
        "53100",
        "sections are retained",
        RELEASE);

    executeSql(insert);
    executeSql("CREATE TEMPORARY TABLE scratch AS SELECT 1");
    executeSql("DROP TABLE scratch");
    getClient().assertRows("SELECT retained_load_count FROM system.retention", "6");
    executeSql("CALL %s(now(), 't'); DROP TABLE t".formatted(RELEASE));
    executeSql("UNDROP TABLE t");
    getClient().assertRows("SELECT count(*) FROM t", "20000");
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }

  private void startClusterWithDroppedTable() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2));
    executeSql(CREATE_TABLE.formatted("small", 1000));
    executeSql("DROP TABLE small");
  }

  private void assertSmallTableIsRestored() throws SQLException {
    executeSql("UNDROP TABLE small");
    getClient().assertRows("SELECT count(DISTINCT note) FROM small", "1000");
  }

  private void waitForRounds() {
    AtomicInteger roundCount = new AtomicInteger();
    cluster
        .getNode("worker-0")
        .getTransport()
        .setRequestInterceptor(
            request -> roundCount.addAndGet(request instanceof BeginRound ? 1 : 0));
    InProcessCluster.waitUntil("two rounds have ended", () -> roundCount.get() > 2);
  }

  private void limitFreeSpace(double freeFraction) {
    for (String workerId : cluster.getWorkerIds()) {
      Disk disk = cluster.getNode(workerId).getDisks().getFirst();
      disk.setCapacityBytes((long) (disk.listFileSizes().sum() / (1 - freeFraction)));
    }
  }
}

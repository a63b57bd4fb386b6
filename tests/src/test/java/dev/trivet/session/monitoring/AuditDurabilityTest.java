package dev.trivet.session.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Table;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.Services;
import dev.trivet.session.statement.DetachedQuery;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a crash nor a user's statements remove the history's rows of DDL. */
class AuditDurabilityTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String GRANTS =
      "SELECT query FROM system.query_history WHERE command_tag = 'GRANT'";
  private static final String GRANT = "GRANT SELECT ON orders TO ann";
  private static final String BLOCK_ROWS =
      "SELECT query FROM system.query_history"
          + " WHERE command_tag IN ('BEGIN', 'DROP TABLE', 'COMMIT', 'ROLLBACK') ORDER BY start_time";
  private static final int MAX_BYTES = 200_000;

  private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    executeSql("CREATE USER ann PASSWORD 'secret'; CREATE TABLE orders (id int)");
    flushHistory();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT length('%s')", "COMMENT ON TABLE own /* %s */ IS 'a'"})
  void floodOfOneUserDeletesOnlyItsOwnLaterRows(String format) throws SQLException {
    executeSql("ALTER SYSTEM SET trivet.query_history_max_bytes = " + MAX_BYTES);
    executeSql("SELECT 'of another user'");
    Random random = new Random(2191);
    byte[] bytes = new byte[10_000];
    try (SqlClient ann = SqlClient.connectAs(cluster, 0, "ann", "secret")) {
      ann.execute("CREATE TABLE own (id int); CREATE TABLE audited (id int);DROP TABLE audited");
      for (int index = 1; index <= 60; index++) {
        random.nextBytes(bytes);
        ann.execute(format.formatted(Base64.getUrlEncoder().encodeToString(bytes)));
        if (index % 3 == 0) {
          flushHistory();
        }
      }
    }
    assertHistoryHas(
        "SELECT query FROM system.query_history"
            + " WHERE query IN ('DROP TABLE audited', 'SELECT ''of another user''') ORDER BY 1",
        "DROP TABLE audited",
        "SELECT 'of another user'");
    InProcessCluster.waitUntil(
        "the history is near its size limit",
        () -> {
          flushHistory();
          return sumOverTables(Table::getStoredBytes) < 2 * MAX_BYTES;
        });
  }

  @Test
  void acknowledgedGrantSurvivesAPowerLoss() throws SQLException {
    try (HistoryJournal _ = attachJournal()) {
      executeSql(GRANT);
      cluster.cutPower(List.of(COORDINATOR));
    }
    for (int restart = 0; restart < 2; restart++) {
      startCoordinator();
      assertHistoryHas(GRANTS, GRANT);
      cluster.cutPower(List.of(COORDINATOR));
    }
  }

  /** Bug 3462. With a wait of 1 s for each row, the script would take 500 s. */
  @Test
  void stalledJournalDelaysATransactionOnlyOnce(@TempDir Path directory) throws SQLException {
    Disk disk = new Disk(directory);
    try (HistoryJournal journal = new HistoryJournal(disk, Duration.ofSeconds(1))) {
      disk.setFault(DiskFault.STALLED);
      cluster.getCoordinator(COORDINATOR).getSessions().getQueryHistory().setJournal(journal);
      try (SqlClient client = new SqlClient(cluster.connect())) {
        client.connection().setNetworkTimeout(Runnable::run, 60_000);
        client.execute("COMMENT ON TABLE orders IS 'a';".repeat(500));
      }
    }
  }

  /** Bug 3700. Statements that skipped their wait behind a backlog kept it from ending. */
  @Test
  void statementsWaitAgainOnceTheStalledWriteHasEnded(@TempDir Path directory) throws SQLException {
    Duration timeout = Duration.ofMillis(200);
    AtomicLong nanoTime = new AtomicLong();
    Semaphore permits = new Semaphore(0);
    AtomicInteger writeCount = new AtomicInteger();
    Disk disk = new Disk(directory);
    disk.setAppendInterceptor(
        () -> {
          writeCount.incrementAndGet();
          permits.acquireUninterruptibly();
        });
    String comment = "COMMENT ON TABLE orders IS 'a';";
    try (HistoryJournal journal = new HistoryJournal(disk, timeout, nanoTime::get)) {
      cluster.getCoordinator(COORDINATOR).getSessions().getQueryHistory().setJournal(journal);
      while (writeCount.get() < 1) {
        executeSql(comment);
      }
      nanoTime.set(timeout.toNanos());
      executeSql(comment.repeat(20));
      permits.release();
      while (writeCount.get() < 2) {
        executeSql(comment);
      }
      long startNanos = System.nanoTime();
      executeSql(comment.repeat(10));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(timeout.multipliedBy(9));
    } finally {
      permits.release(Integer.MAX_VALUE / 2);
    }
  }

  /** The last column has the rows of {@link #BLOCK_ROWS}. FLUSH stores a batch. */
  @ParameterizedTest
  @CsvSource({
    "BEGIN;DROP TABLE orders;ROLLBACK, BEGIN;DROP TABLE orders;ROLLBACK",
    "BEGIN;DROP TABLE orders;COMMIT, BEGIN;DROP TABLE orders;COMMIT",
    "BEGIN;DROP TABLE orders, BEGIN;DROP TABLE orders",
    "BEGIN;FLUSH;DROP TABLE orders;ROLLBACK, BEGIN;DROP TABLE orders;ROLLBACK",
    "BEGIN;DROP TABLE orders;FLUSH;COMMIT, BEGIN;DROP TABLE orders;COMMIT",
    "BEGIN;COMMIT;DROP TABLE orders, DROP TABLE orders"
  })
  void blockOfDdlSurvivesAPowerLoss(String statements, String expectedRows) throws SQLException {
    try (HistoryJournal _ = attachJournal();
        SqlClient client = new SqlClient(cluster.connect())) {
      for (String sql : List.of(statements.split(";", -1))) {
        if (sql.equals("FLUSH")) {
          long rowCount = sumOverTables(Table::getRowCount);
          InProcessCluster.waitUntil(
              "a batch is stored",
              () -> {
                flushHistory();
                return sumOverTables(Table::getRowCount) > rowCount;
              });
        } else {
          client.execute(sql);
        }
      }
      cluster.cutPower(List.of(COORDINATOR));
    }
    startCoordinator();
    assertHistoryHas(BLOCK_ROWS, expectedRows.split(";", -1));
  }

  @Test
  void ddlBeforeTheBeginOfItsTransactionGetsItsOutcome() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("DROP TABLE orders; BEGIN");
      client.execute("ROLLBACK");
      client.execute("DROP TABLE orders; BEGIN");
      client.execute("COMMIT");
    }
    assertHistoryHas(
        "SELECT state FROM system.query_history WHERE query = 'DROP TABLE orders'"
            + " ORDER BY start_time",
        "failed",
        "finished");
  }

  @Test
  void oldDiskStoresNoRowTwice() throws SQLException {
    Disk disk = cluster.getNode(COORDINATOR).getDisks().getFirst();
    Map<String, byte[]> oldFiles = new HashMap<>();
    try (HistoryJournal _ = attachJournal()) {
      executeSql(GRANT);
      for (String name : disk.list("history-journal")) {
        String path = "history-journal/" + name;
        oldFiles.put(path, disk.readFile(path, new IoAccount()));
      }
      assertHistoryHas(GRANTS, GRANT);
      executeSql("GRANT UPDATE ON orders TO ann");
      assertHistoryHas(GRANTS + " ORDER BY 1", GRANT, "GRANT UPDATE ON orders TO ann");
      cluster.killNode(COORDINATOR);
    }
    Disk restored = new Disk(disk.getRoot());
    restored.deleteDirectory("history-journal");
    oldFiles.forEach((path, bytes) -> restored.replaceFile(path, bytes, new IoAccount()));

    startCoordinator();
    executeSql("GRANT INSERT ON orders TO ann");
    assertHistoryHas(
        GRANTS + " ORDER BY 1",
        "GRANT INSERT ON orders TO ann",
        GRANT,
        "GRANT UPDATE ON orders TO ann");
  }

  @Test
  void crashAfterTheCommitOfABatchStoresNoRowTwice() throws SQLException {
    CompletableFuture<Void> committed = new CompletableFuture<>();
    CompletableFuture<Void> crashed = new CompletableFuture<>();
    try (HistoryJournal _ = attachJournal()) {
      executeSql(GRANT);
      long rowCount = sumOverTables(Table::getRowCount);
      for (String workerId : cluster.getWorkerIds()) {
        cluster
            .getNode(workerId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof RecordHistory
                      && (committed.isDone() || sumOverTables(Table::getRowCount) > rowCount)) {
                    committed.complete(null);
                    Futures.await(crashed);
                  }
                });
      }
      Thread.startVirtualThread(this::flushHistory);
      Futures.await(committed);
      cluster.cutPower(List.of(COORDINATOR));
    } finally {
      crashed.complete(null);
    }
    startCoordinator();
    executeSql("GRANT INSERT ON orders TO ann");
    assertHistoryHas(GRANTS + " ORDER BY 1", "GRANT INSERT ON orders TO ann", GRANT);
  }

  /** Bug 3001. */
  @Test
  void waitingRecoveryDelaysNoOtherRow() throws SQLException {
    try (HistoryJournal _ = attachJournal()) {
      executeSql(GRANT);
      cluster.cutPower(List.of(COORDINATOR));
    }
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    for (String workerId : cluster.getWorkerIds()) {
      cluster
          .getNode(workerId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment) {
                  Futures.await(resumed);
                }
              });
    }
    try {
      startCoordinator();
      long rowCount = sumOverTables(Table::getRowCount);
      executeSql("GRANT INSERT ON orders TO ann");
      InProcessCluster.waitUntil(
          "a batch is stored",
          () -> {
            flushHistory();
            return sumOverTables(Table::getRowCount) > rowCount;
          });
    } finally {
      resumed.complete(null);
    }
    assertHistoryHas(GRANTS + " ORDER BY 1", "GRANT INSERT ON orders TO ann", GRANT);
  }

  @Test
  void recoveryQueryHasNoRoleLimits() throws SQLException {
    executeSql("INSERT INTO orders SELECT * FROM generate_series(1, 1000)");
    executeSql("ALTER USER CURRENT_USER SET trivet.max_result_bytes = '1kB'");
    assertThat(
            DetachedQuery.readStoredColumn(
                cluster.getCoordinator(COORDINATOR).getSessions(),
                "SELECT md5(id::text) FROM orders"))
        .hasSize(1000);
  }

  /** A coordinator in this process has no history interval, and so writes no entry by itself. */
  private HistoryJournal attachJournal() {
    HistoryJournal journal =
        new HistoryJournal(
            cluster.getNode(COORDINATOR).getDisks().getFirst(), Duration.ofMinutes(1));
    cluster.getCoordinator(COORDINATOR).getSessions().getQueryHistory().setJournal(journal);
    return journal;
  }

  /** A read waits only a limited time for the buffered rows. */
  private void assertHistoryHas(String query, String... expectedRows) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      InProcessCluster.waitUntil(
          "the history has " + List.of(expectedRows),
          () -> client.selectRows(query).containsAll(List.of(expectedRows)));
      assertThat(client.selectRows(query)).containsExactly(expectedRows);
    }
  }

  private long sumOverTables(ToLongFunction<Table> measure) {
    return getServices().catalog().getLocalState().tables().values().stream()
        .mapToLong(measure)
        .sum();
  }

  private void startCoordinator() {
    cluster.startNode(COORDINATOR);
    cluster.waitUntilReady();
  }

  private void flushHistory() {
    HistoryService.flushCoordinators(getServices());
  }

  private Services getServices() {
    return cluster.getCoordinator(COORDINATOR).getSessions().getServices();
  }

  private void executeSql(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(sql);
    }
  }
}

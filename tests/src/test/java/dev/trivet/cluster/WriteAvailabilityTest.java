package dev.trivet.cluster;

import static dev.trivet.cluster.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.LoadOutput;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.backup.BackupMessages.RestoreRows;
import dev.trivet.storage.write.AbandonWorker;
import dev.trivet.storage.write.AppendPermits.AcquirePermit;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.LoadWriter;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker's failure fails and stalls no write. */
class WriteAvailabilityTest extends LoadFixture {
  private static final String VICTIM = "worker-1";
  private static final String CREATE_SOURCE =
      "CREATE TABLE source AS SELECT i AS id, md5(i::text) AS code FROM generate_series(1, 100000) i";

  private final CompletableFuture<Void> thaw = new CompletableFuture<>();

  @AfterEach
  void thawVictim() {
    thaw.complete(null);
  }

  /** Bug 2220. The statement timeout only ends a failing run. */
  @Test
  void restartedWriteNeedsNoSecondAdmission() throws Exception {
    startCluster(1, 3);
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      administrator.execute(CREATE_SOURCE);
      administrator.execute(
          """
          CREATE TABLE archive (id bigint, code text);
          CREATE TABLE jobs AS SELECT id FROM generate_series(1, 1000) id;
          CREATE USER writer PASSWORD 'secret';
          GRANT ALL ON source, archive, jobs TO writer;
          ALTER ROLE writer SET trivet.max_running_queries = 1""");
      try (SqlClient writer =
          new SqlClient(
              DriverManager.getConnection(cluster.getJdbcUrl() + "&user=writer&password=secret"))) {
        writer.execute("SET statement_timeout = '80s'");
        writer.execute("BEGIN; DELETE FROM jobs WHERE id = 1");
        CompletableFuture<Void> writeStart = new CompletableFuture<>();
        CompletableFuture<Void> kill = new CompletableFuture<>();
        interceptRequests(
            request -> {
              if (request instanceof LoadOutput) {
                writeStart.complete(null);
                Futures.await(kill.copy());
              }
            });
        FutureTask<List<String>> insert =
            new FutureTask<>(
                () -> {
                  writer.execute("INSERT INTO archive TABLE source");
                  return writer.selectRows("SELECT count(*) FROM archive");
                });
        Thread.startVirtualThread(insert);
        waitUntil("the workers write", () -> writeStart.isDone() || insert.isDone());
        administrator.execute("DELETE FROM jobs WHERE id = 2");
        cluster.killNode(VICTIM);
        kill.complete(null);
        assertThat(insert.get()).containsExactly("100000");
        writer.execute("COMMIT");
      }
      administrator.assertRows(
          "SELECT (SELECT count(*) FROM archive), count(*) FROM jobs", "100000|998");
    }
  }

  /** Bug 2210. Both loads of the UPDATE begin before the worker falls silent. */
  @Test
  void restartedUpdateSendsNoRowsToASilentWorker() throws SQLException {
    startCluster(1, 4);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(CREATE_SOURCE);
      AtomicBoolean isCutOff = new AtomicBoolean();
      List<String> targetIds = new CopyOnWriteArrayList<>();
      interceptRequests(
          request -> {
            if (request instanceof RunFragment && !isCutOff.getAndSet(true)) {
              cluster.partitionNodes(Set.of(VICTIM));
            } else if (request instanceof LoadOutput output) {
              targetIds.addAll(output.target().replicaMap().nodeIds());
            }
          });
      client.execute("UPDATE source SET id = id + 1");
      assertThat(targetIds).isNotEmpty().doesNotContain(VICTIM);
      client.assertRows("SELECT count(*), sum(id) FROM source", "100000|5000150000");
    }
  }

  /** Bug 2210. A message to the worker would fail with a timeout. */
  @Test
  void runningWriterOmitsAFailedWorker() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      LoadWriter writer =
          new LoadWriter(cluster.getNode(COORDINATOR).getTransport(), load.getTarget(), 1 << 20);
      writer.setFailureCheck(load::tryAbandonFailedWorker);
      writer.accept(new Batch(ROWS_PER_LOAD, new LongVector(getRows(0), null)));
      cluster.partitionNodes(Set.of(VICTIM));
      waitUntil("the worker has failed", () -> !getMembership().isUp(VICTIM));
      writer.finish();
      assertThat(writer.getSummary().failedNodes())
          .isEqualTo(Map.of(VICTIM, "node worker-1 is unreachable"));
      load.finish(writer.getSummary());
      transaction.commit();
    }
    assertLoads(0);
  }

  /** Bug 2443. The two workers are both homes of some buckets. */
  @Test
  void writesAvoidTwoFullWorkers() throws SQLException {
    startCluster(1, 4);
    Set<String> fullIds;
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      fullIds = Set.copyOf(snapshot.getPlacement().getReplicas(0));
    }
    List<Disk> disks =
        fullIds.stream().flatMap(id -> cluster.getNode(id).getDisks().stream()).toList();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(CREATE_SOURCE);
      for (Disk disk : disks) {
        disk.setMaxFreeBytes(0);
        disk.setFault(DiskFault.FULL);
      }
      waitUntil(
          "the full workers are known", () -> getMembership().getAvoidedIds().equals(fullIds));
      client.execute("INSERT INTO source SELECT id, '' FROM generate_series(1, 1000) id");
      client.execute("UPDATE source SET id = 1");
      client.assertRows("SELECT count(*), sum(id) FROM source", "101000|101000");
    }
  }

  /** Bug 2781. Without the remote check, the failure is "no reply within 8000 ms". */
  @Test
  void remoteWriterOmitsAFailedWorkerWithoutATimeout() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      Transport transport = cluster.getNode("worker-0").getTransport();
      LoadWriter writer = LoadWriter.createForClient(transport, load.getTarget(), 1 << 20);
      writer.setRemoteFailureCheck(
          nodeId ->
              new AbandonWorker(load.getTarget().loadId(), nodeId)
                  .askCoordinator(transport, COORDINATOR));
      writer.accept(new Batch(ROWS_PER_LOAD, new LongVector(getRows(0), null)));
      freezeVictim();
      writer.finish();
      assertThat(writer.getSummary().failedNodes())
          .isEqualTo(Map.of(VICTIM, "node worker-1 is unreachable"));
      load.finish(writer.getSummary());
      transaction.commit();
    }
    assertLoads(0);
  }

  /** Bug 2781. The workers that still write must not hold the restore's next attempt. */
  @Test
  void restoreAsksItsCoordinatorAboutASilentWorker(@TempDir Path backupDirectory)
      throws SQLException {
    startCluster(1, 3);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE source AS SELECT id FROM generate_series(1, 1000) id");
      client.execute("CALL trivet.backup('%s')".formatted(backupDirectory));
      client.execute("DROP TABLE source");
      Set<String> askedIds = ConcurrentHashMap.newKeySet();
      cluster
          .getNode(COORDINATOR)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof AbandonWorker question) {
                  askedIds.add(question.nodeId());
                }
              });
      FutureTask<Boolean> freeze = new FutureTask<>(this::freezeVictim, true);
      interceptRequests(
          request -> {
            if (request instanceof RestoreRows) {
              freeze.run();
              Futures.await(freeze);
            }
          });
      client.execute("CALL trivet.restore('%s')".formatted(backupDirectory));
      client.assertRows("SELECT count(*), sum(id) FROM source", "1000|500500");
      assertThat(askedIds).contains(VICTIM);
    }
  }

  /** The two workers report 2 MiB of free space, so they are not avoided before a write fails. */
  @Test
  void loadOutlastsTwoWorkersThatFillUp() throws SQLException {
    startCluster(1, 4);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE target (id bigint)");
      try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
        for (String nodeId : snapshot.getPlacement().getReplicas(0)) {
          for (Disk disk : cluster.getNode(nodeId).getDisks()) {
            disk.setMaxFreeBytes(2 << 20);
            disk.setFault(DiskFault.FULL);
          }
        }
      }
      client.execute("INSERT INTO target SELECT id FROM generate_series(1, 100000) id");
      client.assertRows("SELECT count(*), sum(id) FROM target", "100000|5000050000");
    }
  }

  /** The victim answers no writer, and is declared failed. */
  private void freezeVictim() {
    cluster
        .getNode(VICTIM)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof AppendRows || request instanceof AcquirePermit) {
                Futures.await(thaw.copy());
              }
            });
    cluster.setNetworkFault(VICTIM, NetworkFault.ofPartition(Set.of(COORDINATOR)));
    cluster.setNetworkFault(COORDINATOR, NetworkFault.ofPartition(Set.of(VICTIM)));
    waitUntil("the worker has failed", () -> !getMembership().isUp(VICTIM));
  }

  private void interceptRequests(Consumer<Object> interceptor) {
    cluster
        .getWorkerIds()
        .forEach(
            nodeId -> cluster.getNode(nodeId).getTransport().setRequestInterceptor(interceptor));
  }

  private Membership getMembership() {
    return cluster.getCoordinator(COORDINATOR).getMembership();
  }
}

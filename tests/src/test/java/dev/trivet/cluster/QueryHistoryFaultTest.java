package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Table;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.monitoring.HistoryService;
import dev.trivet.storage.table.StorageMessages;
import dev.trivet.storage.table.StoredColumns;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each statement must reach the history exactly once, unless its coordinator crashes first. */
@WithoutRetention
class QueryHistoryFaultTest extends ClusterFixture {
  private static final String MARKERS =
      "SELECT query FROM system.query_history WHERE query LIKE 'SET lock_timeout%'";

  private final List<String> expectedTexts = new ArrayList<>();

  @Test
  void survivesSeededFaultsDuringItsWritesAndAMergeAndAResize() throws SQLException {
    startCluster(3, 4);
    Random random = new Random(1340);
    for (int round = 0; round < 6; round++) {
      for (String coordinatorId : cluster.getCoordinatorIds()) {
        runMarker(coordinatorId);
      }
      CompletableFuture<?> writes =
          CompletableFuture.runAsync(this::flushHistory, Thread::startVirtualThread);
      Clock.getSystemClock().sleep(Duration.ofMillis(random.nextInt(60)));
      if (round % 2 == 0) {
        String workerId = cluster.getWorkerIds().get(random.nextInt(4));
        cluster.killNode(workerId);
        Futures.await(writes);
        cluster.startNode(workerId);
      } else {
        String coordinatorId = cluster.getCoordinatorIds().get(random.nextInt(3));
        try (SqlClient isolated = new SqlClient(cluster.connect(coordinatorId))) {
          cluster.partitionNodes(Set.of(coordinatorId));
          runMarker(isolated);
          Futures.await(writes);
          cluster.healNetwork();
        }
      }
      cluster.waitUntilReady();
    }
    assertHistoryIsComplete();

    while (getHistoryTable().loads().stream()
        .allMatch(load -> load.columns().equals(StoredColumns.IDENTITY))) {
      runMarker("coordinator-0");
      flushHistory();
    }
    assertHistoryIsComplete();

    String addedId = cluster.addWorker(1);
    cluster.waitUntilReady();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CALL trivet.add_workers('%s')".formatted(addedId));
      client.execute("CALL trivet.split_buckets()");
      runMarker(client);
    }
    assertHistoryIsComplete();

    cluster.cutPower(cluster.getNodeIds());
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    assertHistoryIsComplete();
  }

  @Test
  void statementsSucceedWhileNoBatchCanCommit() throws SQLException {
    startCluster(1, 2);
    runMarker("coordinator-0");
    assertHistoryIsComplete();
    cluster.killNode("worker-0");

    runMarker("coordinator-0");
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(MARKERS, expectedTexts.getFirst());
    }

    cluster.startNode("worker-0");
    cluster.waitUntilReady();
    assertHistoryIsComplete();
  }

  @Test
  void dropsTheOldestRowsBySizeAndByAge() throws Exception {
    startCluster(1, 2);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows("SHOW trivet.query_history_retention", "30d");
      client.execute("ALTER SYSTEM RESET trivet.retention");
      client.execute("ALTER SYSTEM SET trivet.query_history_max_bytes = '20kB'");
      runMarker(client);
      assertHistoryIsComplete();
      List<String> texts;
      do {
        runMarker(client);
        texts = client.selectRows(MARKERS + " ORDER BY query_id");
      } while (texts.contains(expectedTexts.getFirst()));
      assertThat(listHistoryTables()).hasSizeGreaterThan(1);
      assertThat(expectedTexts).containsSequence(texts);
      assertThat(texts).hasSizeGreaterThan(expectedTexts.size() / 2);

      client.execute("ALTER SYSTEM RESET trivet.query_history_max_bytes");
      client.execute("ALTER SYSTEM SET trivet.query_history_retention = '1ms'");
      List<Long> oldIds = listHistoryTables().stream().map(Table::id).toList();
      InProcessCluster.waitUntil(
          "the old tables are dropped",
          () ->
              client.selectRows(MARKERS).isEmpty()
                  && listHistoryTables().stream().map(Table::id).noneMatch(oldIds::contains));

      client.execute("ALTER SYSTEM SET trivet.query_history_retention = 0");
      client.assertRows("TABLE system.query_history");
      Transport transport = cluster.getNode("coordinator-0").getTransport();
      InProcessCluster.waitUntil(
          "no worker stores a load",
          () ->
              Futures.awaitAll(
                      transport
                          .callAll(cluster.getWorkerIds(), new StorageMessages.ListInventory())
                          .values())
                  .stream()
                  .allMatch(inventory -> inventory.loads().isEmpty()));
    }
  }

  @Test
  void readsATableWithOtherColumnsAndWritesToANewOne() throws SQLException {
    startCluster(1, 2);
    runMarker("coordinator-0");
    assertHistoryIsComplete();
    Table table = getHistoryTable();
    cluster
        .getCoordinator("coordinator-0")
        .getCatalog()
        .commitChanges(
            List.of(
                new Change.DropColumn(table.id(), table.getColumnNames().indexOf("role_name"))));

    runMarker("coordinator-0");

    assertHistoryIsComplete();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(
          MARKERS.replace("SELECT query", "SELECT role_name") + " ORDER BY query_id",
          "null",
          "trivet");
    }
  }

  private void runMarker(String coordinatorId) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(coordinatorId))) {
      runMarker(client);
    }
  }

  /** Runs a distinct statement that needs neither a quorum nor a worker. */
  private void runMarker(SqlClient client) throws SQLException {
    expectedTexts.add("SET lock_timeout = " + expectedTexts.size());
    client.execute(expectedTexts.getLast());
  }

  private void flushHistory() {
    HistoryService.flushCoordinators(
        cluster.getCoordinator("coordinator-0").getSessions().getServices());
  }

  private Table getHistoryTable() {
    return listHistoryTables().getFirst();
  }

  private List<Table> listHistoryTables() {
    try (CatalogSnapshot snapshot = openSnapshot("coordinator-0")) {
      return snapshot.getTables().stream().filter(Table::isInternal).toList();
    }
  }

  private void assertHistoryIsComplete() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect())) {
      InProcessCluster.waitUntil(
          "the history has every statement",
          () -> client.selectRows(MARKERS).containsAll(expectedTexts));
      assertThat(client.selectRows(MARKERS)).containsExactlyInAnyOrderElementsOf(expectedTexts);
    }
  }
}

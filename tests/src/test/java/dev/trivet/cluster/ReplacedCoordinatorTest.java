package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.storage.file.RecordFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacedCoordinatorTest extends LoadFixture {
  private static final List<String> OLD_IDS = List.of(COORDINATOR, "coordinator-1");

  record ProcessId(String nodeId, long incarnation) {}

  record Processes(Set<ProcessId> current, Set<ProcessId> displaced, Set<ProcessId> replaced) {}

  @MessageId("fence.add_replaced")
  record AddReplaced(Set<ProcessId> processes) implements Request<Void> {}

  /** Bug 3040. Only the worker knows of the successor, and its announcement is lost. */
  @Test
  void goneCoordinatorServesNothingWithAReplacedProcess() {
    String goneId = "coordinator-1";
    String workerId = "worker-0";
    startCluster(InProcessOptions.ofWorkers(1).withCoordinatorCount(3));
    ProcessId replaced = waitUntilRecorded(workerId);
    OLD_IDS.forEach(id -> createTable(id, "before " + id));
    cluster.killNode("coordinator-2");
    Transport worker = cluster.getNode(workerId).getTransport();
    cluster.partitionNodes(Set.of(workerId));
    Futures.await(worker.call(workerId, new AddReplaced(Set.of(replaced))));
    InProcessCluster.waitUntil(
        "the worker has announced it", () -> readProcesses(workerId).replaced.contains(replaced));

    worker.disconnect(goneId, "the partition has outlasted the connection");
    cluster.setNetworkFault(workerId, NetworkFault.ofPartition(Set.of(COORDINATOR)));
    cluster.setNetworkFault(goneId, NetworkFault.NONE);

    InProcessCluster.waitUntil(
        "it refuses the replaced process", () -> readProcesses(goneId).replaced.contains(replaced));
    assertThatThrownBy(() -> createTable(goneId, "after")).hasMessageContaining("has no quorum");
  }

  /** Its successor has stopped, so no connected process of the same node id keeps it out. */
  @Test
  void replacedProcessStaysRefusedAfterRestarts() throws IOException {
    startCluster(3, 1);
    ProcessId replaced =
        new ProcessId(COORDINATOR, cluster.getNode(COORDINATOR).getTransport().getIncarnation());
    List<String> peerIds = List.of("coordinator-1", "coordinator-2", "worker-0");
    InProcessCluster.waitUntil(
        "the process is recorded",
        () -> peerIds.stream().allMatch(id -> readProcesses(id).current.contains(replaced)));
    cluster.killNode(COORDINATOR);
    restartNode(COORDINATOR);
    InProcessCluster.waitUntil(
        "the replacement is recorded",
        () -> peerIds.stream().allMatch(id -> readProcesses(id).replaced.contains(replaced)));
    cluster.killNode("coordinator-1");
    eraseDisks("coordinator-1");
    restartNode("coordinator-1");
    InProcessCluster.waitUntil(
        "the empty disk has the list",
        () -> readProcesses("coordinator-1").replaced.contains(replaced));
    cluster.killNode(COORDINATOR);

    for (String nodeId : peerIds) {
      cluster.killNode(nodeId);
      cluster.startNode(nodeId);
      assertThat(isDialerRefused(nodeId, replaced.incarnation)).isTrue();
      // A new process whose clock has been set back.
      assertThat(isDialerRefused(nodeId, replaced.incarnation - 1)).isFalse();
    }
  }

  @Test
  void originalIsAdmittedAgainAfterADuplicateHasDisplacedIt() {
    startCluster(3, 1);
    Transport original = cluster.getNode(COORDINATOR).getTransport();
    ProcessId originalId = new ProcessId(COORDINATOR, original.getIncarnation());
    Transport peer = cluster.getNode("coordinator-1").getTransport();
    InProcessCluster.waitUntil(
        "the original is recorded",
        () -> readProcesses(peer.getNodeId()).current.contains(originalId));
    original.setAddress(peer.getNodeId(), cluster.getNode("worker-0").getTransport().getAddress());
    try (Transport duplicate = openDialer(peer.getNodeId(), originalId.incarnation + 1)) {
      InProcessCluster.waitUntil(
          "the original knows that it was displaced",
          () -> {
            var _ = duplicate.call(peer.getNodeId(), new Ping());
            return original.getRefusalCount() > 0;
          });

      original.setAddress(peer.getNodeId(), peer.getAddress());

      InProcessCluster.waitUntil(
          "the original is connected",
          () ->
              peer.getPeerIncarnation(COORDINATOR) == originalId.incarnation
                  && !original.isRefused());
      assertThat(isDialerRefused(peer.getNodeId(), duplicate.getIncarnation())).isTrue();
    }
    // Reopening its Raft member takes at least 1 s, and a request would wait for only about 2 s.
    cluster.waitUntilReady();
    createTable(COORDINATOR, "t");
  }

  /** The other process stands for a successor whose clock is behind, and an outdated lookup. */
  @Test
  void processAtTheAddressDoesNotReplaceALaterOneWithALowerIncarnation() {
    startCluster(3, 1);
    Transport original = cluster.getNode(COORDINATOR).getTransport();
    Transport peer = cluster.getNode("worker-0").getTransport();
    ProcessId originalId = waitUntilRecorded(peer.getNodeId());
    ProcessId laterId = new ProcessId(COORDINATOR, originalId.incarnation - 1);
    try (Transport later = openDialer(peer.getNodeId(), laterId.incarnation)) {
      InProcessCluster.waitUntil(
          "the original knows that it was displaced",
          () -> {
            peer.disconnect(COORDINATOR, "it hangs");
            Futures.await(later.call(peer.getNodeId(), new Ping()).exceptionally(_ -> false));
            return original.getRefusalCount() > 0;
          });
    }

    InProcessCluster.waitUntil(
        "the later process is refused",
        () -> {
          Processes processes = readProcesses(peer.getNodeId());
          return processes.displaced.contains(laterId) || processes.replaced.contains(laterId);
        });
    assertThat(readProcesses(peer.getNodeId()).replaced).doesNotContain(laterId);
  }

  /** No process answers at the configured address, so nothing decides between the two. */
  @Test
  void displacedProcessIsRefusedAtOnceAndAfterARestart() {
    startCluster(3, 1);
    String peerId = "coordinator-1";
    ProcessId original = waitUntilRecorded(peerId);
    cluster.killNode(COORDINATOR);

    assertThat(isDialerRefused(peerId, original.incarnation + 1)).isFalse();

    assertThat(isDialerRefused(peerId, original.incarnation)).isTrue();
    InProcessCluster.waitUntil(
        "the displacement is recorded", () -> readProcesses(peerId).displaced.contains(original));
    cluster.killNode(peerId);
    cluster.startNode(peerId);
    assertThat(isDialerRefused(peerId, original.incarnation)).isTrue();
  }

  /** The node's name server still returns the old machine, so only other nodes can inform it. */
  @ParameterizedTest
  @CsvSource({"coordinator-1, 0", "worker-0, 0", "coordinator-1, -1", "worker-0, -1"})
  void replacedProcessIsRefusedAtAnOutdatedAddress(String nodeId, int successorSkewHours) {
    startCluster(3, 1);
    ProcessId replaced = waitUntilRecorded(nodeId);
    Transport peer = cluster.getNode(nodeId).getTransport();
    peer.setAddress(COORDINATOR, peer.getAddress());
    cluster.killNode(COORDINATOR);
    cluster.setClock(COORDINATOR, new SkewedClock(() -> Duration.ofHours(successorSkewHours)));
    cluster.startNode(COORDINATOR);
    InProcessCluster.waitUntil(
        "the replacement is recorded", () -> readProcesses(nodeId).replaced.contains(replaced));
    cluster.killNode(COORDINATOR);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    try (Transport resumed =
        new Transport(
            new TransportConfig(COORDINATOR, replaced.incarnation, address, readSecret(), 1))) {
      resumed.registerOnEventLoop(Ping.class, _ -> true);
      peer.setAddress(COORDINATOR, resumed.getAddress());

      InProcessCluster.waitUntil(
          "a dial has reached the old process",
          () -> {
            Throwable error =
                catchThrowable(() -> Futures.await(peer.call(COORDINATOR, new Ping())));
            assertThat(error).as("the error of a call of the replaced process").isNotNull();
            return String.valueOf(error.getMessage()).contains("has replaced");
          });
    }
  }

  @Test
  void refusalEndsWithTheRefusingNode() {
    startCluster(3, 1);
    Transport refused = cluster.getNode(COORDINATOR).getTransport();
    Transport peer = cluster.getNode("coordinator-1").getTransport();
    peer.setPeerCheck((nodeId, _) -> !nodeId.equals(COORDINATOR));
    peer.setAddress(COORDINATOR, cluster.getNode("worker-0").getTransport().getAddress());
    InProcessCluster.waitUntil(
        "it is refused",
        () -> {
          peer.disconnect(COORDINATOR, "its address has changed");
          return refused.isRefused();
        });
    cluster.killNode(peer.getNodeId());
    InProcessCluster.waitUntil("the refusal has ended", () -> !refused.isRefused());
  }

  /** Its successor may have stored entries that only the stopped coordinator has too. */
  @Test
  void readmittedProcessAbstainsUntilAllOthersHaveAnswered() {
    startCluster(3, 1);
    cluster.killNode("coordinator-2");
    Transport refused = cluster.getNode(COORDINATOR).getTransport();
    Transport peer = cluster.getNode("coordinator-1").getTransport();
    peer.setPeerCheck((nodeId, _) -> !nodeId.equals(COORDINATOR));
    peer.setAddress(COORDINATOR, cluster.getNode("worker-0").getTransport().getAddress());
    InProcessCluster.waitUntil(
        "it is refused",
        () -> {
          peer.disconnect(COORDINATOR, "its address has changed");
          return refused.isRefused();
        });

    peer.setPeerCheck((_, _) -> true);
    peer.setAddress(COORDINATOR, refused.getAddress());

    RaftCatalog catalog = (RaftCatalog) cluster.getCoordinator(COORDINATOR).getCatalog();
    InProcessCluster.waitUntil("it abstains", catalog::isAbstaining);
    restartNode("coordinator-2");
    createTable(COORDINATOR, "t");
  }

  @Test
  void refusedPairServesNothingAlthoughItIsAQuorum() {
    startCluster(3, 1);
    Transport survivor = cluster.getNode("coordinator-2").getTransport();
    survivor.setPeerCheck((nodeId, _) -> !OLD_IDS.contains(nodeId));
    for (String nodeId : OLD_IDS) {
      survivor.setAddress(nodeId, cluster.getNode("worker-0").getTransport().getAddress());
      survivor.disconnect(nodeId, "its address has changed");
      Transport replaced = cluster.getNode(nodeId).getTransport();
      InProcessCluster.waitUntil(nodeId + " is refused", replaced::isRefused);

      assertFails(SqlState.CANNOT_CONNECT_NOW, "has replaced", () -> openSnapshot(nodeId));
    }
  }

  /** All other nodes have new addresses, so the old pair reaches none of them. */
  @Test
  void replacedPairWithoutContactServesNoOldCatalog() throws IOException, SQLException {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    startClusterWithTable(options);
    openSnapshot("coordinator-2").close();
    Path newDirectory = directory.resolve("new");
    for (String nodeId : List.of("coordinator-2", "worker-0")) {
      cluster.killNode(nodeId);
      copyDirectory(directory.resolve(nodeId), newDirectory.resolve(nodeId));
    }
    try (InProcessCluster successors = InProcessCluster.start(newDirectory, options)) {
      successors
          .getCoordinator(COORDINATOR)
          .getCatalog()
          .commitChanges(List.of(new Change.DropTable(tableId, false)));
    }

    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      assertFails(SqlState.CANNOT_CONNECT_NOW, "no lease", () -> snapshot.getTableVersion(tableId));
    }
    LoginExemptions.allowLogin(cluster, COORDINATOR, InProcessCluster.USER, Long.MAX_VALUE);
    for (String sql :
        List.of("TABLE information_schema.tables", "CREATE USER late", "DROP TABLE t")) {
      try (Connection connection = cluster.connect(COORDINATOR)) {
        assertThatThrownBy(() -> Jdbc.execute(connection, sql), sql)
            .hasMessageContaining("no lease");
      }
    }
  }

  @Test
  void pairServesWhileItReachesMostWorkers() {
    startClusterWithTable(InProcessOptions.ofWorkers(3).withCoordinatorCount(3));
    List.of("coordinator-2", "worker-2").forEach(cluster::killNode);
    commitLoad(0);

    cluster.killNode("worker-1");
    cluster.waitUntilReady();
    assertFails(SqlState.CANNOT_CONNECT_NOW, "1 of 3 workers", () -> createTable(COORDINATOR, "u"));

    restartNode("worker-1");
    createTable(COORDINATOR, "u");
    assertLoads(0);
  }

  private ProcessId waitUntilRecorded(String nodeId) {
    ProcessId process =
        new ProcessId(COORDINATOR, cluster.getNode(COORDINATOR).getTransport().getIncarnation());
    InProcessCluster.waitUntil(
        "the process is recorded", () -> readProcesses(nodeId).current.contains(process));
    return process;
  }

  private Credential readSecret() {
    return Credential.ofClusterSecret(Node.readSecret(directory.resolve("secret")));
  }

  private Processes readProcesses(String nodeId) {
    return RecordFiles.readRecord(
            cluster.getNode(nodeId).getDisks().getFirst(), "coordinator-processes", Processes.class)
        .orElse(new Processes(Set.of(), Set.of(), Set.of()));
  }

  private Transport openDialer(String nodeId, long incarnation) {
    Transport dialer =
        new Transport(new TransportConfig(COORDINATOR, incarnation, null, readSecret(), 1));
    dialer.setAddress(nodeId, cluster.getNode(nodeId).getTransport().getAddress());
    return dialer;
  }

  private boolean isDialerRefused(String nodeId, long incarnation) {
    try (Transport dialer = openDialer(nodeId, incarnation)) {
      // A failed dial of the stopped coordinator can end the session that this dialer has joined.
      InProcessCluster.waitUntil(
          nodeId + " has answered or refused",
          () ->
              Futures.await(dialer.call(nodeId, new Ping()).exceptionally(_ -> false))
                  || dialer.isRefused());
      return dialer.isRefused();
    }
  }
}

package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.Credential;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.io.TransportConfig;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.storage.RecordFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplacedCoordinatorTest extends LoadFixture {
  private static final List<String> OLD_IDS = List.of(COORDINATOR, "coordinator-1");

  record ProcessId(String nodeId, long incarnation) {}

  record Processes(Set<ProcessId> current, Set<ProcessId> replaced) {}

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
          "the duplicate has replaced it",
          () -> {
            var _ = duplicate.call(peer.getNodeId(), new Ping());
            return readProcesses(peer.getNodeId()).replaced.contains(originalId);
          });

      original.setAddress(peer.getNodeId(), peer.getAddress());

      InProcessCluster.waitUntil(
          "the original is connected",
          () ->
              peer.getPeerIncarnation(COORDINATOR) == originalId.incarnation
                  && !original.isRefused());
    }
  }

  @Test
  void duplicateCannotConnectWhileTheConfiguredAddressIsDialed() throws IOException {
    startCluster(3, 1);
    ProcessId original =
        new ProcessId(COORDINATOR, cluster.getNode(COORDINATOR).getTransport().getIncarnation());
    Transport peer = cluster.getNode("coordinator-1").getTransport();
    InProcessCluster.waitUntil(
        "the process is recorded",
        () -> readProcesses(peer.getNodeId()).current.contains(original));
    cluster.killNode(COORDINATOR);
    try (Transport duplicate = openDialer(peer.getNodeId(), original.incarnation + 1);
        ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      InProcessCluster.waitUntil(
          "the duplicate has replaced it",
          () -> {
            var _ = duplicate.call(peer.getNodeId(), new Ping());
            return readProcesses(peer.getNodeId()).replaced.contains(original);
          });
      peer.setAddress(COORDINATOR, (InetSocketAddress) silent.getLocalSocketAddress());
      assertThat(isDialerRefused(peer.getNodeId(), original.incarnation)).isTrue();
      try (Transport redial = openDialer(peer.getNodeId(), duplicate.getIncarnation())) {
        assertFails(
            SqlState.CONNECTION_FAILURE,
            "during authentication",
            () -> Futures.await(redial.call(peer.getNodeId(), new Ping())));
        assertThat(redial.isRefused()).isFalse();
      }
    }
  }

  @Test
  void refusalEndsWithTheRefusingNode() {
    startCluster(3, 1);
    Transport refused = cluster.getNode(COORDINATOR).getTransport();
    Transport peer = cluster.getNode("coordinator-1").getTransport();
    peer.setDialerCheck((nodeId, _) -> !nodeId.equals(COORDINATOR));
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
    peer.setDialerCheck((nodeId, _) -> !nodeId.equals(COORDINATOR));
    peer.setAddress(COORDINATOR, cluster.getNode("worker-0").getTransport().getAddress());
    InProcessCluster.waitUntil(
        "it is refused",
        () -> {
          peer.disconnect(COORDINATOR, "its address has changed");
          return refused.isRefused();
        });

    peer.setDialerCheck((_, _) -> true);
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
    survivor.setDialerCheck((nodeId, _) -> !OLD_IDS.contains(nodeId));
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
  void replacedPairWithoutContactServesNoOldCatalog() throws IOException {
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
      ExpectedFailure.assertBugShows(
          510,
          "Expecting empty",
          () -> assertThat(snapshot.getState().tables().keySet()).isEmpty());
    }
  }

  private Processes readProcesses(String nodeId) {
    return RecordFiles.readRecord(
            cluster.getNode(nodeId).getDisks().getFirst(), "coordinator-processes", Processes.class)
        .orElse(new Processes(Set.of(), Set.of()));
  }

  private Transport openDialer(String nodeId, long incarnation) {
    Credential secret = Credential.ofClusterSecret(Node.readSecret(directory.resolve("secret")));
    Transport dialer =
        new Transport(new TransportConfig(COORDINATOR, incarnation, null, secret, 1));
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

package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.cluster.ReplacedCoordinatorTest.ProcessId;
import dev.trivet.cluster.ReplacedCoordinatorTest.Processes;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.Node;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.storage.file.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The machine of a replaced coordinator boots again, on its old directory. */
class RebootedCoordinatorTest extends LoadFixture {
  private static final String PEER_ID = "coordinator-1";

  private Transport successor;

  @BeforeEach
  void replaceCoordinator() throws IOException {
    startCluster(3, 1);
    InProcessCluster.waitUntil(
        "its directory lists the peers", () -> !readProcesses(COORDINATOR).current().isEmpty());
    cluster.killNode(COORDINATOR);
    copyDirectory(cluster.getConfig(COORDINATOR).dataDirectories().getFirst(), getOldDirectory());
    eraseDisks(COORDINATOR);
    restartNode(COORDINATOR);
    successor = cluster.getNode(COORDINATOR).getTransport();
  }

  /** Bug 3320. Its own lookup finds the other process, as with a copied hosts file. */
  @Test
  void processOnAMovedDiskReplacesItsPredecessor() {
    assertThat(isReplacedAfterOutdatedLookup(getOldDirectory())).isTrue();
  }

  @Test
  void outdatedLookupOfAnEmptiedMachineDoesNotEndTheSuccessor() throws IOException {
    boolean isReplaced =
        isReplacedAfterOutdatedLookup(Files.createDirectory(directory.resolve("emptied-machine")));

    ExpectedFailure.assertBugShows(3042, "false", () -> assertThat(isReplaced).isFalse());
  }

  /** Bug 3150. */
  @Test
  void callToTheOwnNodeIdStaysInTheProcess() {
    try (Node duplicate = startDuplicate(getOldDirectory())) {
      Transport transport = duplicate.getTransport();

      assertThat(Futures.await(transport.call(COORDINATOR, new Ping()))).isTrue();

      assertThat(transport.getPeerIncarnation(COORDINATOR)).isEqualTo(transport.getIncarnation());
      assertThat(successor.getPeerIncarnation(COORDINATOR)).isEqualTo(successor.getIncarnation());
    }
  }

  private boolean isReplacedAfterOutdatedLookup(Path dataDirectory) {
    ProcessId successorId = new ProcessId(COORDINATOR, successor.getIncarnation());
    Transport peer = cluster.getNode(PEER_ID).getTransport();
    InProcessCluster.waitUntil(
        "the successor is recorded", () -> readProcesses(PEER_ID).current().contains(successorId));
    // Until the duplicate's port is known, no process of its node id answers at this address.
    peer.setAddress(COORDINATOR, peer.getAddress());
    try (Node duplicate = startDuplicate(dataDirectory)) {
      peer.setAddress(COORDINATOR, duplicate.getTransport().getAddress());

      // The test's assertion reports a timeout.
      Throwable _ =
          catchThrowable(
              () ->
                  InProcessCluster.waitUntil(
                      "the successor is replaced",
                      () -> readProcesses(PEER_ID).replaced().contains(successorId)));
    }
    return readProcesses(PEER_ID).replaced().contains(successorId);
  }

  /** Starts only the transport and the fence. Another port stands for the old machine. */
  private Node startDuplicate(Path dataDirectory) {
    NodeConfig config = cluster.getConfig(COORDINATOR);
    return Node.assemble(
        new NodeConfig(
            new NodeAddress(COORDINATOR, NodeConfig.LOOPBACK, 0),
            config.listenHost(),
            List.of(dataDirectory),
            config.secretFile(),
            config.coordinators(),
            config.memoryBytes(),
            config.laneCount(),
            config.throttles(),
            config.faultInjection(),
            config.timing(),
            config.tls(),
            config.coordinatorOptions()),
        Function.identity());
  }

  private Path getOldDirectory() {
    return directory.resolve("old-machine");
  }

  private Processes readProcesses(String nodeId) {
    return RecordFiles.readRecord(
            cluster.getNode(nodeId).getDisks().getFirst(), "coordinator-processes", Processes.class)
        .orElse(new Processes(Set.of(), Set.of(), Set.of()));
  }
}

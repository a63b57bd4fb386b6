package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Credential;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.io.TransportConfig;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.storage.RecordFiles;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplacedCoordinatorTest extends LoadFixture {
  record ProcessId(String nodeId, long incarnation) {}

  record Processes(Set<ProcessId> current, Set<ProcessId> replaced) {}

  /** Its successor has stopped, so no connected process of the same node id keeps it out. */
  @Test
  void replacedProcessStaysRefusedAfterRestarts() {
    startCluster(3, 1);
    ProcessId replaced =
        new ProcessId(COORDINATOR, cluster.getNode(COORDINATOR).getTransport().getIncarnation());
    Set<String> nodeIds = Set.of("coordinator-1", "worker-0");
    InProcessCluster.waitUntil(
        "the process is recorded",
        () -> nodeIds.stream().allMatch(id -> readProcesses(id).current.contains(replaced)));
    cluster.killNode(COORDINATOR);
    restartNode(COORDINATOR);
    InProcessCluster.waitUntil(
        "the replacement is recorded",
        () -> nodeIds.stream().allMatch(id -> readProcesses(id).replaced.contains(replaced)));
    cluster.killNode(COORDINATOR);

    for (String nodeId : nodeIds) {
      cluster.killNode(nodeId);
      cluster.startNode(nodeId);
      assertThatThrownBy(() -> pingNode(nodeId, replaced.incarnation))
          .isInstanceOf(TrivetException.class);
      // A new process whose clock has been set back.
      assertThat(pingNode(nodeId, replaced.incarnation - 1)).isTrue();
    }
  }

  private Processes readProcesses(String nodeId) {
    return RecordFiles.readRecord(
            cluster.getNode(nodeId).getDisks().getFirst(), "coordinator-processes", Processes.class)
        .orElse(new Processes(Set.of(), Set.of()));
  }

  private boolean pingNode(String nodeId, long incarnation) {
    Credential secret = Credential.ofClusterSecret(Node.readSecret(directory.resolve("secret")));
    try (Transport dialer =
        new Transport(new TransportConfig(COORDINATOR, incarnation, null, secret, 1))) {
      dialer.setAddress(nodeId, cluster.getNode(nodeId).getTransport().getAddress());
      return Futures.await(dialer.call(nodeId, new Ping()));
    }
  }
}

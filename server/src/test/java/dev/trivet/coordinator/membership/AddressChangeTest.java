package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig.Timing;
import dev.trivet.node.NodeMessages.CalibrateWorker;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.NodeMessages.SetAddresses;
import dev.trivet.node.NodeMessages.WorkerDescription;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AddressChangeTest {
  private static final Duration INTERVAL = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @AutoClose private final Transport coordinator = openTransport("coordinator");
  @AutoClose private final Transport original = openTransport("worker");
  @AutoClose private final Transport replacement = openTransport("worker");

  /** The repetitions override a previous address that another coordinator sends late. */
  @Test
  void changedAddressIsSentRepeatedly() throws InterruptedException {
    coordinator.register(Ping.class, _ -> true);
    try (var _ =
        new MembershipService(
            coordinator, new Timing(INTERVAL, TIMEOUT, INTERVAL, TIMEOUT, TIMEOUT), 1)) {
      registerWorker(original).take();
      original.close();
      BlockingQueue<SetAddresses> requests = registerWorker(replacement);

      for (int index = 0; index < 4; index++) {
        requests.take();
      }
      assertThat(requests.take().workers().getFirst().address().port())
          .isEqualTo(replacement.getAddress().getPort());
    }
  }

  private BlockingQueue<SetAddresses> registerWorker(Transport worker) {
    BlockingQueue<SetAddresses> requests = new LinkedBlockingQueue<>();
    worker.registerAction(SetAddresses.class, requests::add);
    worker.register(CalibrateWorker.class, _ -> new NodeRates(List.of(), 0, 0));
    worker.setAddress("coordinator", coordinator.getAddress());
    WorkerDescription description =
        new WorkerDescription(
            new NodeAddress("worker", "127.0.0.1", worker.getAddress().getPort()),
            worker.getIncarnation(),
            1,
            1,
            48_000_000,
            false);
    HeartbeatReply reply = null;
    for (int sequence = 1, replyCount = 0; replyCount < 2; sequence++) {
      Heartbeat heartbeat = new Heartbeat(description, 0, sequence, null, true, true, false, reply);
      try {
        reply = Futures.await(worker.call("coordinator", heartbeat));
        replyCount++;
      } catch (TrivetException error) {
        // A failed dial of the previous process ends the new session too. A worker then retries.
        assertThat(error.getSqlState()).isEqualTo(SqlState.CONNECTION_FAILURE);
        reply = null;
        replyCount = 0;
      }
    }
    return requests;
  }

  private static Transport openTransport(String nodeId) {
    return new Transport(TransportConfig.forLoopback(nodeId, "secret"));
  }
}

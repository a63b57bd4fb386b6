package dev.trivet.node;

import dev.trivet.io.NodeRates;
import dev.trivet.io.Transport;
import dev.trivet.io.Usage;
import dev.trivet.node.NodeMessages.CalibrateWorker;
import dev.trivet.node.NodeMessages.Heartbeat;
import dev.trivet.node.NodeMessages.HeartbeatReply;
import dev.trivet.node.NodeMessages.SetAddresses;
import dev.trivet.node.NodeMessages.SetCaughtUp;
import dev.trivet.node.NodeMessages.WorkerDescription;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's side of membership: heartbeats to every coordinator, addresses, and calibration. */
public final class MembershipAgent implements AutoCloseable {
  private final Node node;
  private final Transport transport;
  private final WorkerDescription description;
  private final Function<String, NodeRates> measureRates;
  private final Map<String, HeartbeatReply> lastReplies = new ConcurrentHashMap<>();
  private final PeriodicTask heartbeats;
  private long sequence;
  private volatile List<String> workerIds = List.of();
  private volatile @Nullable RateTracker rateTracker;
  private volatile boolean caughtUp;

  /**
   * Starts sending heartbeats, so the worker's other services must be running.
   *
   * @param measureRates calibrates this worker, given a peer for the link
   */
  public MembershipAgent(Node node, Function<String, NodeRates> measureRates) {
    this.node = node;
    this.measureRates = measureRates;
    transport = node.getTransport();
    NodeConfig config = node.getConfig();
    description =
        new WorkerDescription(
            node.getAddress(),
            transport.getIncarnation(),
            config.laneCount(),
            node.getDisks().size(),
            config.memoryBytes());
    heartbeats =
        new PeriodicTask("heartbeat", config.timing().heartbeatInterval(), this::sendHeartbeats);
    transport.registerAction(SetAddresses.class, this::setAddresses);
    transport.registerAction(SetCaughtUp.class, this::setCaughtUp);
    transport.register(CalibrateWorker.class, this::calibrateWorker);
    transport.addDisconnectListener((nodeId, _) -> lastReplies.remove(nodeId));
    heartbeats.start();
  }

  @Override
  public void close() {
    heartbeats.close();
  }

  private void sendHeartbeats() {
    RateTracker tracker = rateTracker;
    NodeRates rates = tracker == null ? null : tracker.updateRates();
    long timeoutNanos = node.getConfig().timing().failureTimeout().toNanos();
    sequence++;
    for (String coordinatorId : node.getConfig().getCoordinatorIds()) {
      Heartbeat heartbeat =
          new Heartbeat(description, sequence, rates, caughtUp, lastReplies.get(coordinatorId));
      var _ =
          transport
              .call(coordinatorId, heartbeat)
              .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
              .thenAccept(reply -> acceptReply(coordinatorId, reply));
    }
  }

  private void acceptReply(String coordinatorId, HeartbeatReply reply) {
    if (lastReplies.put(coordinatorId, reply) == null) {
      // The coordinator admits this worker only after a reply has been echoed.
      heartbeats.trigger();
    }
  }

  private void setAddresses(SetAddresses request) {
    for (NodeAddress address : request.addresses()) {
      if (!address.nodeId().equals(transport.getNodeId())) {
        transport.setAddress(address.nodeId(), address.toSocketAddress());
      }
    }
    workerIds = request.addresses().stream().map(NodeAddress::nodeId).toList();
  }

  private void setCaughtUp(SetCaughtUp request) {
    if (request.incarnation() == description.incarnation()) {
      caughtUp = request.caughtUp();
      heartbeats.trigger();
    }
  }

  private synchronized NodeRates calibrateWorker(CalibrateWorker request) {
    RateTracker tracker = rateTracker;
    if (tracker == null || request.repeat()) {
      tracker =
          new RateTracker(
              measureRates.apply(request.peerNodeId()),
              node.getDisks().stream()
                  .<Supplier<Usage>>map(disk -> disk.getBucket()::getUsage)
                  .toList(),
              transport.getLink().getSendBucket()::getUsage);
      rateTracker = tracker;
      heartbeats.trigger();
      // After calibration, whose CPU measurement the handshakes would disturb.
      transport.connectMesh(workerIds);
    }
    return tracker.updateRates();
  }
}

package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Placement;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.GetStatus;
import dev.trivet.node.NodeMessages.Ping;
import dev.trivet.node.NodeState;
import dev.trivet.node.PeriodicTask;
import java.time.Duration;
import java.util.Optional;

/**
 * Makes this follower the leader if it reaches both the leader and a follower that does not reach
 * the leader. Raft would keep that leader, and the other follower could serve no client.
 */
public final class LeaderLinkMonitor implements AutoCloseable {
  private static final int MAX_FAILED_CHECK_COUNT = 3;

  /** To a coordinator: returns whether {@code nodeId} leaves its ping unanswered. */
  @MessageId("maintenance.is_cut_off")
  record IsCutOff(String nodeId) implements Request<Boolean> {}

  private final Node node;
  private final RaftCatalog catalog;
  private final Membership membership;
  private final Duration pingTimeout;
  private final PeriodicTask checks;
  private int failedCheckCount;

  public LeaderLinkMonitor(Node node, RaftCatalog catalog, Membership membership) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    pingTimeout = node.getConfig().timing().failureTimeout().dividedBy(6);
    node.getTransport().register(IsCutOff.class, this::isCutOff);
    checks = new PeriodicTask("leader-link", pingTimeout, this::checkLinks);
    checks.start();
  }

  @Override
  public void close() {
    checks.close();
  }

  /**
   * A refused connection takes as long as a silent one, so that a brief fault causes no election.
   */
  private boolean isCutOff(IsCutOff request) {
    long startNanos = node.getClock().getNanoTime();
    if (tryCall(request.nodeId, new Ping(), pingTimeout).isPresent()) {
      return false;
    }
    node.getClock().sleep(pingTimeout.minusNanos(node.getClock().getNanoTime() - startNanos));
    return true;
  }

  private void checkLinks() {
    boolean isBetterLeader = catalog.findLeaderId().filter(this::isBetterThanLeader).isPresent();
    failedCheckCount = isBetterLeader ? failedCheckCount + 1 : 0;
    if (failedCheckCount == MAX_FAILED_CHECK_COUNT) {
      failedCheckCount = 0;
      catalog.startElection("another follower does not reach the leader");
    } else if (isBetterLeader) {
      // The election must start before the other follower's requests time out.
      checks.trigger();
    }
  }

  private boolean isBetterThanLeader(String leaderId) {
    String ownId = node.getConfig().getNodeId();
    return !leaderId.equals(ownId)
        && !catalog.isDiskStalled()
        && node.getConfig().getCoordinatorIds().stream()
            .filter(id -> !id.equals(ownId) && !id.equals(leaderId))
            .anyMatch(
                id ->
                    tryCall(id, new IsCutOff(leaderId), pingTimeout.multipliedBy(2)).orElse(false))
        && reachesLeaderAndItsWorkers(leaderId);
  }

  /** {@link LeaderIsolationMonitor} would end a leadership without most of the workers. */
  private boolean reachesLeaderAndItsWorkers(String leaderId) {
    int upCount = membership.getUpWorkers().size();
    Placement placement = catalog.getLocalState().placement();
    int memberCount = placement == null ? 0 : placement.nodes().size();
    return tryCall(leaderId, new GetStatus(), pingTimeout)
        .map(status -> status.workers().values().stream().filter(NodeState::isUp).count())
        .filter(leaderCount -> 2 * leaderCount <= memberCount || 2 * upCount > memberCount)
        .isPresent();
  }

  private <R> Optional<R> tryCall(String nodeId, Request<R> request, Duration timeout) {
    try {
      return Optional.of(Futures.await(node.getTransport().call(nodeId, request), timeout));
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return Optional.empty();
    }
  }
}

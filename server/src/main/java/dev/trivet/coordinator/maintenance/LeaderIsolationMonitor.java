package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Placement;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.node.Node;
import dev.trivet.node.NodeMessages.GetStatus;
import dev.trivet.node.NodeState;
import dev.trivet.node.PeriodicTask;
import java.time.Duration;

/**
 * Ends the leadership of a coordinator that is cut off from the workers but not from the other
 * coordinators. Raft would keep it, and only the leader repairs, merges and collects.
 */
public final class LeaderIsolationMonitor implements AutoCloseable {
  private static final int MAX_ISOLATED_CHECK_COUNT = 4;

  private final Node node;
  private final RaftCatalog catalog;
  private final Membership membership;
  private final PeriodicTask checks;
  private int isolatedCheckCount;

  public LeaderIsolationMonitor(Node node, RaftCatalog catalog, Membership membership) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    Duration interval = node.getConfig().timing().failureTimeout().dividedBy(2);
    checks = new PeriodicTask("leader-isolation", interval, this::checkLeader);
    checks.start();
  }

  @Override
  public void close() {
    checks.close();
  }

  private void checkLeader() {
    int upCount = membership.getUpWorkers().size();
    Placement placement = catalog.getLocalState().placement();
    boolean isIsolated =
        catalog.isLeader()
            && placement != null
            && 2 * upCount <= placement.nodes().size()
            && 2 * countWorkersOfBestCoordinator() > placement.nodes().size();
    isolatedCheckCount = isIsolated ? isolatedCheckCount + 1 : 0;
    if (isolatedCheckCount == MAX_ISOLATED_CHECK_COUNT) {
      isolatedCheckCount = 0;
      catalog.resignLeadership(
          "it reaches %d workers, and another coordinator reaches most".formatted(upCount));
    }
  }

  private long countWorkersOfBestCoordinator() {
    return CoordinatorCalls.collectResponses(node, new GetStatus()).stream()
        .filter(status -> status.state() == NodeState.READY)
        .mapToLong(status -> status.workers().values().stream().filter(NodeState::isUp).count())
        .max()
        .orElse(0);
  }
}

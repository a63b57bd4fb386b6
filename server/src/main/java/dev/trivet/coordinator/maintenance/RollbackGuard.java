package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.io.rpc.Request;
import dev.trivet.io.rpc.Transport;
import dev.trivet.node.Node;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a coordinator from using a catalog that lacks acknowledged commits, as one does after all
 * coordinators have started on old directories.
 *
 * <p>Each commit is recorded on as many workers as a rowset has replicas. So the catalog is current
 * once fewer workers than that are newer than it or have not been compared. It stays current while
 * this process runs, because a coordinator that restarts follows no older log.
 */
public final class RollbackGuard {
  /** To another coordinator: returns whether it has found the catalog current. */
  record IsCatalogCurrent() implements Request<Boolean> {}

  private final Transport transport;
  private final Catalog catalog;
  private final Membership membership;
  private final List<String> coordinatorIds;
  private final Duration peerTimeout;
  private volatile boolean isCurrent;

  public RollbackGuard(Node node, Catalog catalog, Membership membership) {
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
    coordinatorIds = node.getConfig().getCoordinatorIds();
    peerTimeout = node.getConfig().timing().failureTimeout().dividedBy(3);
    transport.registerOnEventLoop(IsCatalogCurrent.class, _ -> isCurrent);
  }

  /** Throws unless the catalog is known to be current. This must precede each scan and commit. */
  public void checkCatalog() {
    Optional<TrivetException> refusal = findRefusal();
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }

  /** Returns why the catalog may be old. It asks the workers until it once finds no reason. */
  Optional<TrivetException> findRefusal() {
    if (isCurrent) {
      return Optional.empty();
    }
    ClusterInventory inventory =
        ClusterInventory.fetch(transport, membership, membership.getUpWorkers());
    // This snapshot follows the inventory, so it has every entry of this history that a worker has.
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      Placement placement = snapshot.getPlacement();
      Set<String> nodeIds =
          new TreeSet<>(inventory.findForeignNodes(snapshot.getState().history()));
      if (nodeIds.size() >= placement.getReplicaCount()) {
        return Optional.of(
            new TrivetException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                CatalogState.describeForeignNodes(nodeIds)));
      }
      placement.getNodeIds().stream()
          .filter(nodeId -> !inventory.getNodeIds().contains(nodeId))
          .filter(nodeId -> !placement.replacedNodeIds().contains(nodeId))
          .forEach(nodeIds::add);
      if (nodeIds.size() >= placement.getReplicaCount() && !isCurrentOnAnyCoordinator()) {
        return Optional.of(
            new TrivetException(
                SqlState.CANNOT_CONNECT_NOW,
                ("all coordinators have restarted, and workers %s may know of commits that the"
                        + " catalog lacks: start those that are down")
                    .formatted(nodeIds)));
      }
    }
    isCurrent = true;
    return Optional.empty();
  }

  private boolean isCurrentOnAnyCoordinator() {
    Collection<CompletableFuture<Boolean>> replies =
        transport.callAll(coordinatorIds, new IsCatalogCurrent()).values();
    try {
      Futures.awaitQuietly(replies, peerTimeout);
      return replies.stream().anyMatch(reply -> reply.exceptionally(_ -> false).getNow(false));
    } finally {
      replies.forEach(reply -> reply.cancel(false));
    }
  }
}

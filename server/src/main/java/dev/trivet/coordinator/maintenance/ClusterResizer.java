package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.storage.table.ReplicaMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Changes the workers that own buckets, or the bucket count. It commits only the new placement,
 * toward which the leader's rounds then move the data, so a change survives any failure.
 */
public record ClusterResizer(Catalog catalog, Membership membership) {
  /** Each bucket costs a scan a seek, and a split cannot be undone. */
  private static final int MAX_BUCKETS_PER_WORKER = 64;

  private static final int MIN_BUCKET_LIMIT = 512;

  /** Gives running workers their share of the buckets. Those that are members stay as they are. */
  public void addWorkers(List<String> nodeIds) {
    changePlacement(
        placement -> {
          List<Placement.Node> nodes = new ArrayList<>(placement.nodes());
          nodeIds.stream()
              .distinct()
              .filter(nodeId -> !placement.isMember(nodeId))
              .forEach(nodeId -> nodes.add(describeNewMember(nodeId, placement)));
          return nodes.equals(placement.nodes()) ? placement : placement.withNodes(nodes);
        });
  }

  /** Gives the buckets of workers, running or not, to the others. */
  public void retireWorkers(List<String> nodeIds) {
    changePlacement(
        placement -> {
          for (String nodeId : nodeIds) {
            if (!placement.isMember(nodeId) && membership.findWorker(nodeId).isEmpty()) {
              throw createUnknownWorkerError(nodeId);
            }
          }
          List<Placement.Node> nodes =
              placement.nodes().stream().filter(node -> !nodeIds.contains(node.nodeId())).toList();
          if (nodes.equals(placement.nodes())) {
            return placement;
          }
          checkRunningCount(nodes, placement.replacedNodeIds());
          return placement.withNodes(nodes);
        });
  }

  /** Doubles the bucket count. */
  public void splitBuckets() {
    changePlacement(
        placement -> {
          int limit = Math.max(MIN_BUCKET_LIMIT, MAX_BUCKETS_PER_WORKER * placement.nodes().size());
          if (2 * placement.getBucketCount() > limit) {
            throw new TrivetException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the cluster has %d buckets, and its %d workers may have at most %d"
                    .formatted(placement.getBucketCount(), placement.nodes().size(), limit));
          }
          return placement.withSplitBuckets();
        });
  }

  private Placement.Node describeNewMember(String nodeId, Placement placement) {
    Placement.Node node = DomainSeparation.describeWorker(getRunningWorker(nodeId));
    if (placement.usesRacks() && node.rack() == null) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "worker \"%s\" has no rack, but all members have one; restart it with the key \"rack\""
              .formatted(nodeId));
    }
    return node;
  }

  /** Repeats if another entry changes the placement first. */
  private void changePlacement(UnaryOperator<Placement> change) {
    while (true) {
      Placement current;
      boolean mayBeBehind;
      try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
        current = snapshot.getPlacement();
        mayBeBehind = snapshot.mayBeBehind();
      }
      membership.awaitStableView();
      Placement changed = change.apply(current);
      List<Change> changes = new ArrayList<>(List.of(new Change.SetPlacement(changed)));
      if (mayBeBehind && !changed.getNodeIds().containsAll(current.getNodeIds())) {
        changes.add(new Change.MarkUncomparedRetirement());
      }
      try {
        if (changed.epoch() != current.epoch()) {
          catalog.commitChanges(changes);
        }
        return;
      } catch (TrivetException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          throw e;
        }
      }
    }
  }

  private WorkerStatus getRunningWorker(String nodeId) {
    WorkerStatus worker =
        membership.findWorker(nodeId).orElseThrow(() -> createUnknownWorkerError(nodeId));
    if (!worker.isUp()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "worker \"%s\" is not up yet; see system.nodes".formatted(nodeId));
    }
    return worker;
  }

  private void checkRunningCount(List<Placement.Node> nodes, List<String> replacedNodeIds) {
    long runningCount =
        nodes.stream()
            .map(Placement.Node::nodeId)
            .filter(nodeId -> !replacedNodeIds.contains(nodeId))
            .filter(membership::isUp)
            .count();
    if (runningCount < ReplicaMap.REPLICA_COUNT) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "two copies need two running workers, but %d would remain".formatted(runningCount));
    }
  }

  private static TrivetException createUnknownWorkerError(String nodeId) {
    return new TrivetException(
        SqlState.UNDEFINED_OBJECT,
        "no worker \"%s\" has registered; see system.nodes".formatted(nodeId));
  }
}

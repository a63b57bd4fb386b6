package dev.trivet.session.monitoring;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.node.NodeAddress;
import dev.trivet.session.Services;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The reasons why a cluster may not tolerate the loss of a rack. One without any label has none.
 */
public final class RackWarnings {
  private static final int MIN_COORDINATOR_COUNT = 3;
  private static final int MAX_LISTED_WORKER_COUNT = 5;

  private RackWarnings() {}

  /** Checks the racks of {@code knownCoordinators}, which lacks those that have not answered. */
  public static Optional<String> checkCoordinators(
      int coordinatorCount, List<NodeAddress> knownCoordinators, List<NodeAddress> workers) {
    if (Stream.concat(knownCoordinators.stream(), workers.stream())
        .allMatch(node -> node.rack() == null)) {
      return Optional.empty();
    }
    List<String> racks =
        knownCoordinators.stream().map(NodeAddress::rack).filter(Objects::nonNull).toList();
    boolean keepsQuorum =
        coordinatorCount >= MIN_COORDINATOR_COUNT
            && racks.size() == knownCoordinators.size()
            && racks.stream()
                .allMatch(rack -> 2 * Collections.frequency(racks, rack) < coordinatorCount);
    return keepsQuorum
        ? Optional.empty()
        : Optional.of(
            "the coordinators are not spread over three racks, so the loss of one rack can end their quorum: "
                + knownCoordinators.stream()
                    .map(node -> node.nodeId() + " in " + Objects.toString(node.rack(), "no rack"))
                    .toList());
  }

  /** Checks the members and the committed loads in this coordinator's copy of the catalog. */
  public static List<String> checkWorkers(Services services) {
    CatalogState state = services.catalog().getLocalState();
    Placement placement = state.placement();
    if (placement == null) {
      return List.of();
    }
    List<WorkerStatus> workers = KnownWorkers.listWorkers(services);
    List<NodeAddress> members =
        workers.stream()
            .map(WorkerStatus::address)
            .filter(node -> placement.isMember(node.nodeId()))
            .toList();
    List<String> warnings = new ArrayList<>();
    checkLabels(placement, members).ifPresent(warnings::add);
    if (placement.usesRacks()) {
      placement
          .countMembersByDomain()
          .forEach(
              (rack, memberCount) -> {
                if (2 * memberCount > members.size()) {
                  warnings.add(
                      "rack \"%s\" has %d of %d workers, so the others store more bytes each"
                          .formatted(rack, memberCount, members.size()));
                }
              });
      int loadCount =
          countUnseparatedLoads(
              state, new DomainSeparation(placement, DomainSeparation.describeWorkers(workers)));
      if (loadCount > 0) {
        warnings.add(
            "%d loads still have both copies of a section in one rack".formatted(loadCount));
      }
    }
    return warnings;
  }

  private static Optional<String> checkLabels(Placement placement, List<NodeAddress> members) {
    List<String> unlabeledIds =
        members.stream().filter(node -> node.rack() == null).map(NodeAddress::nodeId).toList();
    if (unlabeledIds.size() == members.size()) {
      return Optional.empty();
    }
    if (!unlabeledIds.isEmpty()) {
      return Optional.of(
          "%d of %d workers have no rack, including %s; %s"
              .formatted(
                  unlabeledIds.size(),
                  members.size(),
                  unlabeledIds.stream().limit(MAX_LISTED_WORKER_COUNT).toList(),
                  placement.usesRacks()
                      ? "the placement assumes their previous racks"
                      : "the placement ignores racks until all have one"));
    }
    if (members.stream().map(NodeAddress::rack).distinct().count() == 1) {
      return Optional.of(
          "all workers are in rack \"%s\", so its loss destroys both copies"
              .formatted(members.getFirst().rack()));
    }
    boolean isCurrent =
        placement.usesRacks()
            && members.stream()
                .allMatch(node -> placement.getFailureDomain(node.nodeId()).equals(node.rack()));
    return isCurrent
        ? Optional.empty()
        : Optional.of("the placement adopts the workers' new racks once all workers are up");
  }

  private static int countUnseparatedLoads(CatalogState state, DomainSeparation separation) {
    Map<Long, int[]> bucketsByMap = new HashMap<>();
    int loadCount = 0;
    for (StoredLoad load : state.getStoredLoads().values()) {
      ReplicaMap map = state.getReplicaMap(load);
      int[] buckets =
          bucketsByMap.computeIfAbsent(
              map.id(),
              _ ->
                  IntStream.range(0, map.getBucketCount())
                      .filter(bucket -> separation.isInOneDomain(map.getReplicas(bucket)))
                      .toArray());
      if (IntStream.of(buckets).anyMatch(load.buckets()::contains)) {
        loadCount++;
      }
    }
    return loadCount;
  }
}

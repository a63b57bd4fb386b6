package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.StagedRowTransfer;
import dev.trivet.storage.write.StagedRowTransfer.BucketSource;
import dev.trivet.storage.write.StagedRowTransfer.FetchStagedRows;
import dev.trivet.storage.write.StagedRowTransfer.RedirectRows;
import dev.trivet.storage.write.StagedRowTransfer.Substitutes;
import dev.trivet.storage.write.WriteSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ends a load's writes to workers that become degraded or fail. A degraded one is replaced through
 * a {@link StagedRowTransfer}. The coordinator decides, because writers that decided by themselves
 * could each give up another replica of one bucket.
 */
final class DegradedReplicas {
  private record Substitution(String degradedId, String substituteId) {}

  private final Transport transport;
  private final Membership membership;
  private final Placement placement;
  private final LoadTarget target;

  /** The incarnations that have been up since the load began, and still receive its rows. */
  private final Map<String, Long> stagingIncarnations = new HashMap<>();

  /** By bucket. It has at most one, because its other replica is then not replaceable. */
  private final Map<Integer, Substitution> substitutions = new TreeMap<>();

  DegradedReplicas(
      Transport transport, Membership membership, Placement placement, LoadTarget target) {
    this.transport = transport;
    this.membership = membership;
    this.placement = placement;
    this.target = target;
    membership
        .getUpWorkers()
        .forEach(worker -> stagingIncarnations.put(worker.getNodeId(), worker.incarnation()));
  }

  /** Redirects the rows for {@code degradedId}, if each of its buckets has a substitute. */
  synchronized void stopStaging(String degradedId) {
    Set<String> stagingIds = getStagingIds();
    if (!stagingIds.remove(degradedId) || !isReplaceable(degradedId, stagingIds::contains)) {
      return;
    }
    Map<Integer, String> substituteIds = new HashMap<>();
    for (int bucket = 0; bucket < target.replicaMap().getBucketCount(); bucket++) {
      if (target.replicaMap().getReplicas(bucket).contains(degradedId)) {
        Optional<String> substituteId = chooseSubstitute(bucket, degradedId);
        if (substituteId.isEmpty()) {
          return;
        }
        substituteIds.put(bucket, substituteId.get());
      }
    }
    if (!substituteIds.isEmpty()) {
      stagingIncarnations.remove(degradedId);
      substituteIds.forEach(
          (bucket, nodeId) -> substitutions.put(bucket, new Substitution(degradedId, nodeId)));
      var _ =
          transport.call(
              degradedId, new RedirectRows(target.loadId(), new Substitutes(substituteIds)));
    }
  }

  /**
   * Returns whether a writer may omit {@code nodeId}, which it then reports as failed. If its
   * partners are down too, this coordinator may be the one that is cut off.
   */
  synchronized boolean tryAbandonFailedWorker(String nodeId) {
    if (membership.isUp(nodeId) || !isReplaceable(nodeId, membership::isUp)) {
      return false;
    }
    stagingIncarnations.remove(nodeId);
    return true;
  }

  /** Prevents redirections. Returns false, and changes nothing, if there has been one. */
  synchronized boolean tryClose() {
    if (substitutions.isEmpty()) {
      stagingIncarnations.clear();
    }
    return substitutions.isEmpty();
  }

  /**
   * Has the substitutes fetch the rows that they lack, and puts those that succeed into {@code
   * replicas}. No redirection follows.
   */
  void completeSubstitutes(WriteSummary summary, List<List<String>> replicas) {
    Map<Integer, Substitution> byBucket = endRedirections();
    Map<String, FetchStagedRows> requests = new HashMap<>();
    byBucket.forEach(
        (bucket, substitution) -> {
          long rowCount = summary.bucketRowCounts()[bucket];
          if (rowCount > 0 && !summary.failedNodes().containsKey(substitution.substituteId)) {
            requests
                .computeIfAbsent(
                    substitution.substituteId,
                    _ -> new FetchStagedRows(target.loadId(), new ArrayList<>()))
                .sources()
                .add(
                    new BucketSource(bucket, rowCount, listSources(bucket, substitution, summary)));
          }
        });
    if (requests.isEmpty()) {
      return;
    }
    Map<String, List<Integer>> completeBuckets =
        WorkerReplies.callWorkers(transport, membership, requests).responses();
    byBucket.forEach(
        (bucket, substitution) -> {
          if (completeBuckets.getOrDefault(substitution.substituteId, List.of()).contains(bucket)) {
            List<String> nodeIds = new ArrayList<>(replicas.get(bucket));
            nodeIds.set(nodeIds.indexOf(substitution.degradedId), substitution.substituteId);
            replicas.set(bucket, List.copyOf(nodeIds));
          }
        });
  }

  /** After the seal, frees the rows of the replaced workers and of unused substitutes. */
  synchronized void discardUnsealedRows(Set<String> sealingIds) {
    Set<String> nodeIds =
        substitutions.values().stream()
            .flatMap(substitution -> Stream.of(substitution.degradedId, substitution.substituteId))
            .filter(nodeId -> !sealingIds.contains(nodeId))
            .collect(Collectors.toSet());
    if (!nodeIds.isEmpty()) {
      var _ = transport.callAll(nodeIds, new DiscardStagedRows(List.of(target.loadId())));
    }
  }

  private synchronized Map<Integer, Substitution> endRedirections() {
    membership.getDegradedIds().forEach(this::stopStaging);
    stagingIncarnations.clear();
    return new TreeMap<>(substitutions);
  }

  /** A replica that has missed batches is no source, except the one that redirected them. */
  private List<String> listSources(int bucket, Substitution substitution, WriteSummary summary) {
    return target.replicaMap().getReplicas(bucket).stream()
        .filter(id -> id.equals(substitution.degradedId) || !summary.failedNodes().containsKey(id))
        .filter(membership::isUp)
        .sorted(Comparator.comparing(substitution.degradedId::equals))
        .toList();
  }

  private Optional<String> chooseSubstitute(int bucket, String degradedId) {
    List<String> nodeIds = target.replicaMap().getReplicas(bucket);
    Set<String> avoidedIds = new HashSet<>(membership.getAvoidedIds());
    nodeIds.forEach(avoidedIds::remove);
    avoidedIds.add(degradedId);
    List<String> downIds =
        placement.getNodeIds().stream().filter(nodeId -> !membership.isUp(nodeId)).toList();
    List<String> chosen = placement.chooseReplicas(bucket, nodeIds, downIds, avoidedIds);
    return chosen.contains(degradedId)
        ? Optional.empty()
        : chosen.stream().filter(nodeId -> !nodeIds.contains(nodeId)).findFirst();
  }

  private Set<String> getStagingIds() {
    return membership.getUpWorkers().stream()
        .filter(this::isStaging)
        .map(WorkerStatus::getNodeId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private boolean isStaging(WorkerStatus worker) {
    return stagingIncarnations.getOrDefault(worker.getNodeId(), 0L) == worker.incarnation();
  }

  /** Returns whether each bucket that {@code nodeId} stages has a usable replica. */
  private boolean isReplaceable(String nodeId, Predicate<String> isUsable) {
    return IntStream.range(0, target.replicaMap().getBucketCount())
        .filter(
            bucket ->
                target.replicaMap().getReplicas(bucket).contains(nodeId)
                    || isSubstitute(nodeId, bucket))
        .mapToObj(target.replicaMap()::getReplicas)
        .allMatch(nodeIds -> nodeIds.stream().anyMatch(isUsable));
  }

  private boolean isSubstitute(String nodeId, int bucket) {
    Substitution substitution = substitutions.get(bucket);
    return substitution != null && substitution.substituteId.equals(nodeId);
  }
}

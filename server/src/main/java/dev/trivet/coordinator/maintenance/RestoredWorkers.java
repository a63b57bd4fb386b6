package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.RemovalState;
import dev.trivet.storage.StorageMessages.Inventory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Recognizes workers that have been restored without the catalog, and on which it would delete
 * loads. They lack a confirmed start or removal, as a worker that was merely down does too. So they
 * count only if the workers that confirmed it may be among them, or if rows are missing that their
 * loads may hold. The components must have been read in their order.
 */
record RestoredWorkers(CatalogState earlier, ClusterInventory inventory, CatalogState state) {
  /**
   * Returns those that an operator must restore or release. A worker misses a removal in most
   * outages, so that counts only once all members have answered, and one has lost what it
   * confirmed.
   */
  Set<String> findForeignWorkers() {
    List<Long> startOffsets = earlier.history().listConfirmedStarts();
    List<String> outdatedIds =
        selectWorkers(reply -> !reply.history().lastVersions().keySet().containsAll(startOffsets));
    List<String> absentIds = listAbsentMembers();
    Set<String> nodeIds = new TreeSet<>(selectRestored(outdatedIds, absentIds.size(), true));
    long lostVersion = findLostVersion();
    if (lostVersion > 0 && absentIds.isEmpty()) {
      nodeIds.addAll(selectRestored(listWorkersBefore(lostVersion), 0, false));
    } else if (lostVersion == 0 && !nodeIds.isEmpty()) {
      selectWorkers(reply -> hasOnlyMissedRemovals(reply, absentIds)).forEach(nodeIds::remove);
    }
    return nodeIds;
  }

  /** Returns those on which nothing may be deleted until other workers or sections return. */
  List<String> findSuspectedWorkers() {
    List<String> holderIds =
        selectHoldersOfUnusedLoads(listWorkersBefore(earlier.removals().targetVersion()));
    return holderIds.isEmpty() || lacksAnySection()
        ? holderIds
        : selectRestored(
            listWorkersBefore(findPossiblyLostVersion()), listAwaitedMembers().size(), false);
  }

  /**
   * Returns those that have not confirmed the last removal, and may record it without concealing a
   * restore. It includes those without any version, so that 0 identifies an empty disk.
   */
  List<String> findLaggingWorkers() {
    long targetVersion = earlier.removals().targetVersion();
    Set<String> nodeIds = new TreeSet<>(listWorkersBefore(Math.max(1, targetVersion)));
    inventory.replies().keySet().stream()
        .filter(nodeId -> state.removals().getConfirmedVersion(nodeId) < targetVersion)
        .forEach(nodeIds::add);
    List<String> suspectedIds = findSuspectedWorkers();
    List<String> outdatedIds = listWorkersBefore(findPossiblyLostVersion());
    boolean isComparable =
        inventory.replies().size() - outdatedIds.size() >= getPlacement().getReplicaCount()
            || listAbsentMembers().isEmpty();
    if (!isComparable || !suspectedIds.isEmpty()) {
      outdatedIds.forEach(nodeIds::remove);
    }
    suspectedIds.forEach(nodeIds::remove);
    nodeIds.removeAll(findForeignWorkers());
    return List.copyOf(nodeIds);
  }

  /**
   * Returns whether the worker has a used disk and took no part in later removals. If one member
   * that did is absent, its restore would be a single old disk, which catches up.
   */
  private boolean hasOnlyMissedRemovals(Inventory reply, List<String> absentIds) {
    RemovalState removal = earlier.removals();
    long version = reply.removalVersion();
    return version > 0
        && version < removal.findMaxConfirmedVersion()
        && absentIds.stream().filter(id -> removal.getConfirmedVersion(id) > version).count()
            < getPlacement().getReplicaCount();
  }

  /** Returns the highest version that a worker has confirmed and lacks on a used disk, or 0. */
  private long findLostVersion() {
    RemovalState removal = earlier.removals();
    return removal.findMaxConfirmedVersion(
        inventory.replies().entrySet().stream()
            .filter(reply -> reply.getValue().removalVersion() > 0)
            .filter(
                reply ->
                    reply.getValue().removalVersion() < removal.getConfirmedVersion(reply.getKey()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private long findPossiblyLostVersion() {
    return Math.max(
        findLostVersion(), earlier.removals().findMaxConfirmedVersion(listAwaitedMembers()));
  }

  /** A member with a substitute is awaited only once a worker has lost a version. */
  private List<String> listAwaitedMembers() {
    List<String> replacedIds = findLostVersion() > 0 ? List.of() : getPlacement().replacedNodeIds();
    return listAbsentMembers().stream().filter(id -> !replacedIds.contains(id)).toList();
  }

  private List<String> selectRestored(
      List<String> outdatedIds, long absentCount, boolean checksSections) {
    List<String> nodeIds = selectHoldersOfUnusedLoads(outdatedIds);
    if (nodeIds.isEmpty()) {
      return nodeIds;
    }
    int replicaCount = getPlacement().getReplicaCount();
    int currentCount = inventory.replies().size() - outdatedIds.size();
    boolean isRestored =
        currentCount == 0
            || (nodeIds.size() + absentCount >= replicaCount && currentCount < replicaCount)
            || (checksSections && lacksAnySection());
    return isRestored ? nodeIds : List.of();
  }

  private List<String> selectHoldersOfUnusedLoads(List<String> nodeIds) {
    if (nodeIds.isEmpty()) {
      return nodeIds;
    }
    Set<Long> usedIds = new HashSet<>(state.getStoredLoads().keySet());
    usedIds.addAll(state.runningLoads().keySet());
    return inventory.loadsByNode().entrySet().stream()
        .filter(stored -> !usedIds.containsAll(stored.getValue().keySet()))
        .map(Map.Entry::getKey)
        .filter(nodeIds::contains)
        .toList();
  }

  private boolean lacksAnySection() {
    Set<Long> listedIds = earlier.getStoredLoads().keySet();
    return state.getStoredLoads().values().stream()
        .anyMatch(
            load ->
                listedIds.contains(load.loadId()) && ForeignFiles.lacksSection(load, inventory));
  }

  private List<String> listWorkersBefore(long version) {
    return selectWorkers(reply -> reply.removalVersion() < version);
  }

  private List<String> selectWorkers(Predicate<Inventory> condition) {
    return inventory.replies().entrySet().stream()
        .filter(reply -> condition.test(reply.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> listAbsentMembers() {
    return getPlacement().getNodeIds().stream()
        .filter(id -> !inventory.replies().containsKey(id))
        .toList();
  }

  private Placement getPlacement() {
    return Objects.requireNonNull(state.placement());
  }
}

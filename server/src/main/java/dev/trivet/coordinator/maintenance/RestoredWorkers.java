package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.storage.StorageMessages.Inventory;
import java.util.Collections;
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
    int absentCount = listAbsentMembers().size();
    Set<String> nodeIds = new TreeSet<>(selectRestored(outdatedIds, absentCount, true));
    if (!hasLostConfirmation()
        && Collections.disjoint(earlier.lastRemoval().nodeIds(), listAbsentMembers())) {
      // They took no part in the last removal, and no member that did has been restored.
      listUsedWorkersBeforeRemoval().forEach(nodeIds::remove);
    }
    if (absentCount == 0 && hasLostConfirmation()) {
      nodeIds.addAll(selectRestored(listWorkersBeforeRemoval(), 0, false));
    }
    return nodeIds;
  }

  /** Returns those on which nothing may be deleted until other workers or sections return. */
  List<String> findSuspectedWorkers() {
    List<String> outdatedIds = listWorkersBeforeRemoval();
    List<String> absentIds = hasLostConfirmation() ? listAbsentMembers() : listAwaitedMembers();
    return !outdatedIds.isEmpty() && (mayHaveLostConfirmation() || lacksAnySection())
        ? selectRestored(outdatedIds, absentIds.size(), true)
        : List.of();
  }

  /**
   * Returns those that may record the removal that they missed, without concealing a restore. It
   * includes those without any version, so that 0 identifies an empty disk.
   */
  List<String> findLaggingWorkers() {
    boolean isComparable =
        inventory.replies().size() - listWorkersBeforeRemoval().size()
                >= getPlacement().getReplicaCount()
            || listAbsentMembers().isEmpty()
            || !mayHaveLostConfirmation();
    long minVersion = Math.max(1, earlier.lastRemoval().version());
    return isComparable && findSuspectedWorkers().isEmpty()
        ? selectWorkers(reply -> reply.removalVersion() < minVersion)
        : List.of();
  }

  /** Returns whether a worker that confirmed the last removal runs on an older, used disk. */
  private boolean hasLostConfirmation() {
    return !Collections.disjoint(earlier.lastRemoval().nodeIds(), listUsedWorkersBeforeRemoval());
  }

  private List<String> listUsedWorkersBeforeRemoval() {
    long version = earlier.lastRemoval().version();
    return selectWorkers(reply -> reply.removalVersion() > 0 && reply.removalVersion() < version);
  }

  private boolean mayHaveLostConfirmation() {
    return hasLostConfirmation()
        || !Collections.disjoint(earlier.lastRemoval().nodeIds(), listAwaitedMembers());
  }

  private List<String> listAwaitedMembers() {
    List<String> replacedIds = getPlacement().replacedNodeIds();
    return listAbsentMembers().stream().filter(id -> !replacedIds.contains(id)).toList();
  }

  private List<String> selectRestored(
      List<String> outdatedIds, long absentCount, boolean checksSections) {
    if (outdatedIds.isEmpty()) {
      return outdatedIds;
    }
    Set<Long> usedIds = new HashSet<>(state.getStoredLoads().keySet());
    usedIds.addAll(state.runningLoads().keySet());
    List<String> nodeIds =
        inventory.loadsByNode().entrySet().stream()
            .filter(stored -> !usedIds.containsAll(stored.getValue().keySet()))
            .map(Map.Entry::getKey)
            .filter(outdatedIds::contains)
            .toList();
    int replicaCount = getPlacement().getReplicaCount();
    int currentCount = inventory.replies().size() - outdatedIds.size();
    boolean isRestored =
        currentCount == 0
            || (nodeIds.size() + absentCount >= replicaCount && currentCount < replicaCount)
            || (checksSections && lacksAnySection());
    return isRestored ? nodeIds : List.of();
  }

  private boolean lacksAnySection() {
    Set<Long> listedIds = earlier.getStoredLoads().keySet();
    return state.getStoredLoads().values().stream()
        .anyMatch(
            load ->
                listedIds.contains(load.loadId()) && ForeignFiles.lacksSection(load, inventory));
  }

  private List<String> listWorkersBeforeRemoval() {
    return selectWorkers(reply -> reply.removalVersion() < earlier.lastRemoval().version());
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

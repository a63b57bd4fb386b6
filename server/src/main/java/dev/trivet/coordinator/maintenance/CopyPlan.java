package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.SectionSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The copies of one load's sections that a round orders. */
final class CopyPlan {
  private final long loadId;
  private final ClusterInventory inventory;
  private final Map<String, CopySections> copies = new TreeMap<>();
  private final Map<String, CopySections> substituteCopies = new TreeMap<>();
  private final Map<Integer, Map<String, CopySections>> reconstructions = new TreeMap<>();

  CopyPlan(long loadId, ClusterInventory inventory) {
    this.loadId = loadId;
    this.inventory = inventory;
  }

  long getLoadId() {
    return loadId;
  }

  /**
   * Has {@code targetId} copy a section from its intact {@code holders}, or from suspect ones.
   * Without an intact holder, workers with retained files of the load are sources too.
   *
   * @param isSubstitute whether the section will leave {@code targetId} again
   */
  void addCopy(String targetId, int bucket, List<String> holders, boolean isSubstitute) {
    Set<String> sources = new LinkedHashSet<>(holders);
    sources.addAll(inventory.getSuspectHolders(loadId, bucket));
    if (holders.isEmpty()) {
      inventory.getDamagedCopies(loadId).entrySet().stream()
          .filter(copy -> copy.getValue().hasRetainedFiles())
          .forEach(copy -> sources.add(copy.getKey()));
    }
    Map<String, CopySections> intactCopies = isSubstitute ? substituteCopies : copies;
    Map<String, CopySections> requests =
        holders.isEmpty()
            ? reconstructions.computeIfAbsent(bucket, _ -> new TreeMap<>())
            : intactCopies;
    requests
        .computeIfAbsent(targetId, _ -> new CopySections(loadId, new ArrayList<>()))
        .sections()
        .add(new SectionSource(bucket, List.copyOf(sources)));
  }

  /**
   * Returns the requests for the sections that have an intact copy, by target. A substitute's
   * copies come last and have their own files, which are later freed without a rewrite.
   */
  List<Map<String, CopySections>> getCopies() {
    return List.of(copies, substituteCopies);
  }

  /**
   * Returns the requests for each section that has only suspect copies. It may be beyond repair,
   * which would fail all other sections of the same request.
   */
  Collection<Map<String, CopySections>> getReconstructions() {
    return reconstructions.values();
  }

  /** Returns whether {@link #getCopies} has a request for {@code targetId}. */
  boolean hasRequest(String targetId) {
    return copies.containsKey(targetId) || substituteCopies.containsKey(targetId);
  }

  boolean isEmpty() {
    return copies.isEmpty() && substituteCopies.isEmpty() && reconstructions.isEmpty();
  }
}

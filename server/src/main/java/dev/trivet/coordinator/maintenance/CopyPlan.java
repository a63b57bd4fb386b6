package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The copies of one load's sections that a round orders. */
final class CopyPlan {
  /** In descending order of urgency. */
  enum Purpose {
    /** The section has no intact copy. */
    RECONSTRUCTION,

    /** It has one, or all in one failure domain, and the target is its home. */
    REPAIR,

    /** The same for a substitute, whose separate file is later deleted as a whole. */
    SUBSTITUTION,

    /** It has two copies. */
    MOVE
  }

  /** A request for {@code targetId}, whose sections have {@code bytes} in all. */
  record Copy(Purpose purpose, String targetId, CopySections request, long bytes) {}

  private final long loadId;
  private final ClusterInventory inventory;
  private final MoveSpace space;

  /** By purpose and then by target. */
  private final Map<Purpose, Map<String, List<SectionSource>>> sections =
      new EnumMap<>(Purpose.class);

  CopyPlan(long loadId, ClusterInventory inventory, MoveSpace space) {
    this.loadId = loadId;
    this.inventory = inventory;
    this.space = space;
  }

  long getLoadId() {
    return loadId;
  }

  /**
   * Has {@code targetId} copy a section from its intact {@code holders}, or from suspect ones.
   * Without an intact holder it is a reconstruction, whatever its {@code purpose}, and workers with
   * retained files of the load are sources too.
   */
  void addCopy(String targetId, int bucket, List<String> holders, Purpose purpose) {
    Set<String> sources = new LinkedHashSet<>(holders);
    sources.addAll(inventory.getSuspectHolders(loadId, bucket));
    if (holders.isEmpty()) {
      inventory.getDamagedCopies(loadId).entrySet().stream()
          .filter(copy -> copy.getValue().hasRetainedFiles())
          .forEach(copy -> sources.add(copy.getKey()));
    }
    sections
        .computeIfAbsent(holders.isEmpty() ? Purpose.RECONSTRUCTION : purpose, _ -> new TreeMap<>())
        .computeIfAbsent(targetId, _ -> new ArrayList<>())
        .add(new SectionSource(bucket, List.copyOf(sources)));
  }

  /**
   * Returns one request for each purpose and target. A reconstruction has one of its own, because
   * it may be beyond repair, which would fail all other sections of the same request.
   */
  List<Copy> listCopies() {
    List<Copy> copies = new ArrayList<>();
    for (Purpose purpose : sections.keySet()) {
      for (var target : sections.get(purpose).entrySet()) {
        List<List<SectionSource>> groups =
            purpose == Purpose.RECONSTRUCTION
                ? target.getValue().stream().map(List::of).toList()
                : List.of(target.getValue());
        groups.forEach(group -> copies.add(createCopy(purpose, target.getKey(), group)));
      }
    }
    return copies;
  }

  /** Returns whether {@code targetId} has a request that further sections may join. */
  boolean hasRequest(String targetId) {
    return sections.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey() != Purpose.RECONSTRUCTION && entry.getValue().containsKey(targetId));
  }

  boolean isEmpty() {
    return sections.isEmpty();
  }

  private Copy createCopy(Purpose purpose, String targetId, List<SectionSource> sources) {
    long bytes =
        sources.stream().mapToLong(source -> space.getSectionBytes(loadId, source.bucket())).sum();
    return new Copy(purpose, targetId, new CopySections(loadId, sources), bytes);
  }
}

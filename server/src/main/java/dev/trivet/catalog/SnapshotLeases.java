package dev.trivet.catalog;

import dev.trivet.storage.StoredLoad;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The open snapshots of one coordinator, whose files must not be deleted. Thread-safe. */
public final class SnapshotLeases {
  /** A load as a snapshot reads it: from the workers of one replica map. */
  public record LeasedLoad(long loadId, long replicaMapId) {}

  /**
   * What the snapshots before some version may read.
   *
   * @param oldestUnlistedVersion the lowest version of a snapshot whose loads are not known yet, or
   *     {@code Long.MAX_VALUE}
   */
  public record Summary(long oldestUnlistedVersion, Set<LeasedLoad> loads) {
    public static final Summary NONE = new Summary(Long.MAX_VALUE, Set.of());
    public static final Summary UNKNOWN = new Summary(0, Set.of());

    public Summary merge(Summary other) {
      Set<LeasedLoad> allLoads = new HashSet<>(loads);
      allLoads.addAll(other.loads);
      return new Summary(Math.min(oldestUnlistedVersion, other.oldestUnlistedVersion), allLoads);
    }
  }

  /** Until {@code isOpen}, the snapshot may get {@code state} or any later one. */
  private record Lease(CatalogState state, boolean isOpen) {}

  private final Map<Object, Lease> leases = new ConcurrentHashMap<>();

  /**
   * Returns a leased snapshot of what {@code reader} returns, which is not before {@code local}.
   */
  public CatalogSnapshot openSnapshot(CatalogState local, Supplier<CatalogState> reader) {
    // The lease precedes the read. A collector that misses it has read the catalog earlier, so it
    // deletes only what this snapshot no longer contains.
    Object key = new Object();
    leases.put(key, new Lease(local, false));
    try {
      CatalogState state = reader.get();
      leases.put(key, new Lease(state, true));
      return new CatalogSnapshot(state, () -> leases.remove(key));
    } catch (RuntimeException e) {
      leases.remove(key);
      throw e;
    }
  }

  /** Describes the snapshots that may predate {@code version}. */
  public Summary summarizeBefore(long version) {
    long oldestUnlistedVersion = Long.MAX_VALUE;
    Set<LeasedLoad> loads = new HashSet<>();
    for (Lease lease : leases.values()) {
      if (!lease.isOpen) {
        oldestUnlistedVersion = Math.min(oldestUnlistedVersion, lease.state.version());
      } else if (lease.state.version() < version) {
        for (StoredLoad load : lease.state.getStoredLoads().values()) {
          loads.add(new LeasedLoad(load.loadId(), load.replicaMapId()));
        }
      }
    }
    return new Summary(oldestUnlistedVersion, loads);
  }
}

package dev.trivet.catalog;

import dev.trivet.storage.table.StoredLoad;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The open snapshots of one coordinator, whose files must not be deleted. A lease covers no
 * retained load, so that a statement never prevents the release that it needs. Thread-safe.
 */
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

  /** While {@code state} is null, the snapshot may get {@code minimumVersion} or any later one. */
  private record Lease(long minimumVersion, @Nullable CatalogState state) {}

  private final Map<Object, Lease> leases = new ConcurrentHashMap<>();

  /** The latest version that a collector has read. The local copy may be far behind it. */
  private final AtomicLong committedVersion = new AtomicLong();

  /** Returns a leased snapshot of what the linearizable {@code reader} returns. */
  public CatalogSnapshot openSnapshot(CatalogState local, Supplier<CatalogState> reader) {
    // The lease precedes the read. A collector that misses it has read the catalog earlier, so it
    // deletes only what this snapshot no longer contains.
    Object key = new Object();
    leases.put(key, new Lease(Math.max(local.version(), committedVersion.get()), null));
    try {
      CatalogState state = reader.get();
      leases.put(key, new Lease(state.version(), state));
      return new CatalogSnapshot(state, () -> leases.remove(key));
    } catch (RuntimeException e) {
      leases.remove(key);
      throw e;
    }
  }

  /** Returns the distinct states of the open snapshots. */
  public Collection<CatalogState> listOpenStates() {
    Set<CatalogState> states = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Lease lease : leases.values()) {
      if (lease.state != null) {
        states.add(lease.state);
      }
    }
    return states;
  }

  /** Describes the snapshots that may predate the committed {@code version}. */
  public Summary summarizeBefore(long version) {
    committedVersion.accumulateAndGet(version, Math::max);
    long oldestUnlistedVersion = Long.MAX_VALUE;
    Set<LeasedLoad> loads = new HashSet<>();
    for (Lease lease : leases.values()) {
      if (lease.state == null) {
        oldestUnlistedVersion = Math.min(oldestUnlistedVersion, lease.minimumVersion);
      } else if (lease.state.version() < version) {
        for (StoredLoad load : lease.state.getLiveLoads().values()) {
          loads.add(new LeasedLoad(load.loadId(), load.replicaMapId()));
        }
      }
    }
    return new Summary(oldestUnlistedVersion, loads);
  }
}

package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells whether one table is being filled by a parallel bulk load: loads that are not tiny commit
 * while others run. Merges would then rewrite its rows several times, with the cores and the space
 * that the load needs.
 */
final class BulkLoadDetector {
  /** Covers the pause between two loads of one client. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

  /** With more loads than this, and the next for each bucket, an endless stream is assumed. */
  private static final int MAX_LOAD_COUNT = 256;

  private static final int MAX_LOADS_PER_BUCKET = 4;

  private List<StoredLoad> lastLoads = List.of();

  /** The loads that were running at the last bulk commit. */
  private Set<Long> concurrentIds = Set.of();

  private long lastActiveNanos;
  private boolean isActive;
  private boolean isEndless;

  /**
   * Takes the table's current state, and returns whether its merges should wait.
   *
   * @param runningIds the table's running loads, without compactions and deletions
   */
  boolean observeTable(
      List<StoredLoad> loads, Set<Long> runningIds, int bucketCount, long nowNanos) {
    if (hasBulkCommit(loads) && (isActive || !runningIds.isEmpty())) {
      isActive = true;
      concurrentIds = runningIds;
      lastActiveNanos = nowNanos;
    } else if (!Collections.disjoint(concurrentIds, runningIds)) {
      lastActiveNanos = nowNanos;
    }
    lastLoads = loads;
    isActive &= nowNanos - lastActiveNanos < GRACE_PERIOD.toNanos();
    isEndless =
        isActive
            && (isEndless || loads.size() > MAX_LOAD_COUNT + MAX_LOADS_PER_BUCKET * bucketCount);
    return isActive && !isEndless;
  }

  /** A merge also gives a new load, but adds no rows. */
  private boolean hasBulkCommit(List<StoredLoad> loads) {
    long addedRowCount = countRows(loads) - countRows(lastLoads);
    if (addedRowCount <= 0) {
      return false;
    }
    Set<Long> lastIds = lastLoads.stream().map(StoredLoad::loadId).collect(Collectors.toSet());
    return loads.stream()
        .anyMatch(
            load ->
                !load.isTiny()
                    && load.rowCount() <= addedRowCount
                    && !lastIds.contains(load.loadId()));
  }

  private static long countRows(List<StoredLoad> loads) {
    return loads.stream().mapToLong(StoredLoad::rowCount).sum();
  }
}

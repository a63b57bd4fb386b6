package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.StoredLoad;
import java.util.Comparator;
import java.util.List;

/**
 * The loads that one {@link Compactor} merges, by the mean size of their rowsets. Only loads of
 * similar size merge, so a row is rewritten a logarithmic number of times.
 */
enum CompactionTier {
  /** Merges that take seconds, and must keep up with a stream of inserts. */
  SMALL(2 << 20),

  /**
   * Merges that take minutes. In a larger rowset, a typical column is already ten times as long as
   * what a rotating disk reads in the time of a seek.
   */
  LARGE(256 << 20);

  static final int MIN_SOURCE_COUNT = 8;
  private static final int MAX_SOURCE_COUNT = 256;

  private final long maxRowsetBytes;

  CompactionTier(long maxRowsetBytes) {
    this.maxRowsetBytes = maxRowsetBytes;
  }

  static CompactionTier findTier(StoredLoad load) {
    return load.getRowsetBytes() <= SMALL.maxRowsetBytes ? SMALL : LARGE;
  }

  /**
   * Returns the loads to merge: the smallest ones, if none of them outweighs all the others.
   * Otherwise, if the table {@code isQuiet}, all tiny ones.
   *
   * @param freeRowsetBytes the rowset size that would fill a worker's disks
   */
  List<StoredLoad> chooseSources(List<StoredLoad> loads, boolean isQuiet, long freeRowsetBytes) {
    List<StoredLoad> candidates =
        loads.stream()
            .filter(load -> findTier(load) == this && load.getRowsetBytes() <= maxRowsetBytes)
            .toList();
    List<StoredLoad> smallest =
        candidates.stream()
            .sorted(Comparator.comparingLong(StoredLoad::rowCount))
            .limit(MAX_SOURCE_COUNT)
            .toList();
    for (int count = smallest.size(); count >= MIN_SOURCE_COUNT; count--) {
      if (canMerge(smallest.subList(0, count), freeRowsetBytes)) {
        return smallest.subList(0, count);
      }
    }
    List<StoredLoad> tiny =
        candidates.stream().filter(StoredLoad::isTiny).limit(MAX_SOURCE_COUNT).toList();
    return isQuiet && tiny.size() > 1 ? tiny : List.of();
  }

  /**
   * The limits on the total size bound the time of one merge, and leave half of the free space to
   * loads and spills. Small merges continue beside a full worker, on substitutes.
   */
  private boolean canMerge(List<StoredLoad> sources, long freeRowsetBytes) {
    long rowsetBytes = sources.stream().mapToLong(StoredLoad::getRowsetBytes).sum();
    return 2 * sources.getLast().rowCount()
            <= sources.stream().mapToLong(StoredLoad::rowCount).sum()
        && rowsetBytes <= MIN_SOURCE_COUNT * maxRowsetBytes
        && (this == SMALL || rowsetBytes <= freeRowsetBytes / 2);
  }
}

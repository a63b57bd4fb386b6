package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.StoredLoad;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The loads that one {@link Compactor} merges, by the mean size of their sections. Only loads of
 * similar size merge, so a row is rewritten a logarithmic number of times.
 */
enum CompactionTier {
  /** Merges that take seconds, and must keep up with a stream of inserts. */
  SMALL(2 << 20),

  /**
   * Merges that take minutes. In a larger section, a typical column is already ten times as long as
   * what a rotating disk reads in the time of a seek.
   */
  LARGE(256 << 20);

  static final int MIN_SOURCE_COUNT = 8;
  private static final int MAX_SOURCE_COUNT = 256;

  private final long maxSectionBytes;

  CompactionTier(long maxSectionBytes) {
    this.maxSectionBytes = maxSectionBytes;
  }

  static CompactionTier findTier(StoredLoad load) {
    return load.getSectionBytes() <= SMALL.maxSectionBytes ? SMALL : LARGE;
  }

  /**
   * Returns the loads to merge: the smallest ones, if none of them outweighs all the others.
   * Otherwise, if the table {@code isQuiet}, all tiny ones.
   */
  List<StoredLoad> chooseSources(List<StoredLoad> loads, boolean isQuiet) {
    List<StoredLoad> candidates =
        selectOverlappingLoads(
            loads.stream()
                .filter(load -> findTier(load) == this && load.getSectionBytes() <= maxSectionBytes)
                .toList());
    List<StoredLoad> smallest =
        candidates.stream()
            .sorted(Comparator.comparingLong(StoredLoad::rowCount))
            .limit(MAX_SOURCE_COUNT)
            .toList();
    for (int count = smallest.size(); count >= MIN_SOURCE_COUNT; count--) {
      if (canMerge(smallest.subList(0, count))) {
        return smallest.subList(0, count);
      }
    }
    List<StoredLoad> tiny =
        candidates.stream().filter(StoredLoad::isTiny).limit(MAX_SOURCE_COUNT).toList();
    return isQuiet && tiny.size() > 1 ? tiny : List.of();
  }

  /**
   * Keeps the loads that have rows in the bucket with the most sections, since merging loads of
   * different buckets joins no sections. Tiny loads stay too: it is their count that costs.
   */
  private static List<StoredLoad> selectOverlappingLoads(List<StoredLoad> loads) {
    int[] buckets =
        loads.stream()
            .filter(load -> !load.isTiny())
            .flatMapToInt(load -> load.buckets().stream())
            .toArray();
    int[] sectionCounts = new int[Arrays.stream(buckets).max().orElse(0) + 1];
    int busiestBucket = 0;
    for (int bucket : buckets) {
      if (++sectionCounts[bucket] > sectionCounts[busiestBucket]) {
        busiestBucket = bucket;
      }
    }
    int sharedBucket = busiestBucket;
    return loads.stream()
        .filter(load -> load.isTiny() || load.buckets().contains(sharedBucket))
        .toList();
  }

  /** The limit on the total size bounds the time and the temporary space of one merge. */
  private boolean canMerge(List<StoredLoad> sources) {
    return 2 * sources.getLast().rowCount()
            <= sources.stream().mapToLong(StoredLoad::rowCount).sum()
        && sources.stream().mapToLong(StoredLoad::getSectionBytes).sum()
            <= MIN_SOURCE_COUNT * maxSectionBytes;
  }
}

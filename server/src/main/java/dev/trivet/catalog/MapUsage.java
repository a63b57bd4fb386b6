package dev.trivet.catalog;

import dev.trivet.storage.statistics.SampleBudget;
import dev.trivet.storage.statistics.StatisticsDetail;
import dev.trivet.storage.statistics.TableStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/**
 * The memory that the values of an {@link IndexedMap} take.
 *
 * @param details one for each {@link StatisticsDetail}
 */
record MapUsage<K extends Comparable<K>, V>(
    Indexer<K, V> indexer, long heapBytes, List<DetailUsage<K>> details) {
  /** A node of a sorted map or set. */
  private static final long NODE_BYTES = 40;

  /** The bytes that a value's statistics have for each unit of {@link SampleBudget#getWeight}. */
  record Demand<K extends Comparable<K>>(double ratio, K key) implements Comparable<Demand<K>> {
    @Override
    public int compareTo(Demand<K> other) {
      int order = Double.compare(ratio, other.ratio);
      return order != 0 ? order : key.compareTo(other.key);
    }
  }

  /** {@code demands} has the values whose statistics can still lose some of the detail. */
  record DetailUsage<K extends Comparable<K>>(
      StatisticsDetail detail, long totalBytes, PSortedSet<Demand<K>> demands) {
    private DetailUsage<K> update(K key, List<TableStatistics> statistics, boolean isAdded) {
      long bytes = statistics.stream().mapToLong(detail::getBytes).sum();
      if (bytes == 0) {
        return this;
      }
      long weight = statistics.stream().mapToLong(SampleBudget::getWeight).sum();
      Demand<K> demand = new Demand<>((double) bytes / weight, key);
      return isAdded
          ? new DetailUsage<>(detail, totalBytes + bytes, demands.plus(demand))
          : new DetailUsage<>(detail, totalBytes - bytes, demands.minus(demand));
    }
  }

  static <K extends Comparable<K>, V> MapUsage<K, V> createEmpty(Indexer<K, V> indexer) {
    return new MapUsage<>(
        indexer,
        0,
        Stream.of(StatisticsDetail.values())
            .map(detail -> new DetailUsage<K>(detail, 0, TreePSet.empty()))
            .toList());
  }

  /** Null stands for an absent value. */
  MapUsage<K, V> replaceValue(K key, @Nullable V previous, @Nullable V current) {
    List<TableStatistics> removed = listStatistics(previous);
    List<TableStatistics> added = listStatistics(current);
    return new MapUsage<>(
        indexer,
        heapBytes
            + HeapSize.estimateGrowth(previous, current)
            + NODE_BYTES * (countNodes(current) - countNodes(previous)),
        removed.equals(added)
            ? details
            : details.stream()
                .map(usage -> usage.update(key, removed, false).update(key, added, true))
                .toList());
  }

  /** Returns the key with the highest demand if {@code detail} is over its budget, or else null. */
  @Nullable K findExcess(StatisticsDetail detail) {
    DetailUsage<K> usage =
        details.stream().filter(each -> each.detail == detail).findAny().orElseThrow();
    return usage.totalBytes > detail.getBudgetBytes() ? usage.demands.last().key : null;
  }

  private List<TableStatistics> listStatistics(@Nullable V value) {
    return value == null ? List.of() : indexer.listStatistics(value);
  }

  private long countNodes(@Nullable V value) {
    return value == null ? 0 : 1 + indexer.listIndexKeys(value).size();
  }
}

package dev.trivet.catalog;

import dev.trivet.storage.statistics.StatisticsDetail;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * An immutable, sorted map of the catalog, with an index and its size. A change shares the rest of
 * the map, so it takes time for the changed value and for the logarithm of the value count.
 *
 * <p>The size is brought up to date by {@link #measure}, once for all changes of an entry.
 */
final class IndexedMap<K extends Comparable<K>, V> extends AbstractMap<K, V> {
  private final Indexer<K, V> indexer;
  private final PSortedMap<K, V> values;
  private final PSortedMap<IndexKey, PSortedSet<K>> index;

  /** The keys whose values {@link #usage} does not describe. */
  private final PSortedSet<K> changedKeys;

  private final PSortedMap<K, V> measuredValues;
  private final MapUsage<K, V> usage;

  private IndexedMap(
      Indexer<K, V> indexer,
      PSortedMap<K, V> values,
      PSortedMap<IndexKey, PSortedSet<K>> index,
      PSortedSet<K> changedKeys,
      PSortedMap<K, V> measuredValues,
      MapUsage<K, V> usage) {
    this.indexer = indexer;
    this.values = values;
    this.index = index;
    this.changedKeys = changedKeys;
    this.measuredValues = measuredValues;
    this.usage = usage;
  }

  /** Copies {@code map} only if it has no index yet. */
  static <K extends Comparable<K>, V> IndexedMap<K, V> copyOf(
      Map<K, V> map, Indexer<K, V> indexer) {
    if (map instanceof IndexedMap<K, V> indexed) {
      return indexed;
    }
    if (map instanceof WorkingMap<K, V> working) {
      return working.getContents();
    }
    TreeMap<K, V> sorted = new TreeMap<>();
    PSortedMap<IndexKey, PSortedSet<K>> index = TreePMap.empty();
    MapUsage<K, V> usage = MapUsage.createEmpty(indexer);
    for (Entry<K, V> entry : map.entrySet()) {
      K key = indexer.deduplicateKey(entry.getKey(), entry.getValue());
      sorted.put(key, entry.getValue());
      index = updateIndex(index, key, Set.of(), indexer.listIndexKeys(entry.getValue()));
      usage = usage.replaceValue(key, null, entry.getValue());
    }
    PSortedMap<K, V> values = TreePMap.fromSortedMap(sorted);
    return new IndexedMap<>(indexer, values, index, TreePSet.empty(), values, usage);
  }

  @Override
  public @Nullable V get(Object key) {
    return values.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return values.containsKey(key);
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return Collections.unmodifiableSet(values.entrySet());
  }

  /** Returns the values with {@code indexKey}, in order of key. */
  Stream<V> findValues(IndexKey indexKey) {
    PSortedSet<K> keys = index.get(indexKey);
    return keys == null ? Stream.empty() : keys.stream().map(values::get);
  }

  /** Returns the keys of the values with an index key of the same kind and at most its id. */
  Stream<K> findKeysUpTo(IndexKey last) {
    return index.subMap(last.kind().createKey(Long.MIN_VALUE), true, last, true).values().stream()
        .flatMap(Set::stream);
  }

  boolean containsIndexKey(IndexKey indexKey) {
    return index.containsKey(indexKey);
  }

  /** Returns the keys that were added, replaced or removed since {@link #measure}. */
  Set<K> getChangedKeys() {
    return changedKeys;
  }

  /** A null {@code value} removes the key. */
  IndexedMap<K, V> withValue(K key, @Nullable V value) {
    K stored = value == null ? key : indexer.deduplicateKey(key, value);
    return new IndexedMap<>(
        indexer,
        value == null ? values.minus(key) : values.plus(stored, value),
        updateIndex(index, stored, listIndexKeys(values.get(key)), listIndexKeys(value)),
        changedKeys.plus(stored),
        measuredValues,
        usage);
  }

  long estimateHeapBytes() {
    return measure().usage.heapBytes();
  }

  /** Returns an equal map whose size is known. */
  IndexedMap<K, V> measure() {
    MapUsage<K, V> updated = usage;
    for (K key : changedKeys) {
      updated = updated.replaceValue(key, measuredValues.get(key), values.get(key));
    }
    return changedKeys.isEmpty()
        ? this
        : new IndexedMap<>(indexer, values, index, TreePSet.empty(), values, updated);
  }

  /**
   * Returns a measured map whose statistics are within their budgets. Each step frees half of what
   * it reads, so all steps together take time near the size of the statistics that were added.
   */
  IndexedMap<K, V> limitStatistics() {
    IndexedMap<K, V> limited = measure();
    for (StatisticsDetail detail : StatisticsDetail.values()) {
      for (K key; (key = limited.usage.findExcess(detail)) != null; ) {
        V value = Objects.requireNonNull(limited.get(key));
        limited = limited.withValue(key, indexer.mapStatistics(value, detail::halve)).measure();
      }
    }
    return limited;
  }

  private Set<IndexKey> listIndexKeys(@Nullable V value) {
    return value == null ? Set.of() : indexer.listIndexKeys(value);
  }

  private static <K extends Comparable<K>> PSortedMap<IndexKey, PSortedSet<K>> updateIndex(
      PSortedMap<IndexKey, PSortedSet<K>> index,
      K key,
      Set<IndexKey> oldIndexKeys,
      Set<IndexKey> newIndexKeys) {
    PSortedMap<IndexKey, PSortedSet<K>> updated = index;
    for (IndexKey indexKey : oldIndexKeys) {
      if (!newIndexKeys.contains(indexKey)) {
        PSortedSet<K> keys = Objects.requireNonNull(updated.get(indexKey)).minus(key);
        updated = keys.isEmpty() ? updated.minus(indexKey) : updated.plus(indexKey, keys);
      }
    }
    for (IndexKey indexKey : newIndexKeys) {
      if (!oldIndexKeys.contains(indexKey)) {
        PSortedSet<K> keys = updated.get(indexKey);
        updated = updated.plus(indexKey, keys == null ? TreePSet.singleton(key) : keys.plus(key));
      }
    }
    return updated;
  }
}

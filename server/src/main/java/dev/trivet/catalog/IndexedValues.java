package dev.trivet.catalog;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a measured {@link IndexedMap}, in order of key. The stored format has them as an
 * array, because each contains its key.
 */
final class IndexedValues<K extends Comparable<K>, V> extends AbstractCollection<V> {
  private final IndexedMap<K, V> map;

  private IndexedValues(IndexedMap<K, V> map) {
    this.map = map.measure();
  }

  /** Copies {@code values} only if they have no index yet. */
  @SuppressWarnings("unchecked") // Each V has one type of key.
  static <K extends Comparable<K>, V> IndexedValues<K, V> copyOf(
      Collection<V> values, Function<V, K> getKey, Indexer<K, V> indexer) {
    if (values instanceof IndexedValues<?, V> indexed) {
      return (IndexedValues<K, V>) indexed;
    }
    Map<K, V> valuesByKey = new HashMap<>();
    values.forEach(value -> valuesByKey.put(getKey.apply(value), value));
    return new IndexedValues<>(IndexedMap.copyOf(valuesByKey, indexer));
  }

  Optional<V> findValue(K key) {
    return Optional.ofNullable(map.get(key));
  }

  Stream<V> findValues(IndexKey indexKey) {
    return map.findValues(indexKey);
  }

  /** A null {@code value} removes the key. */
  IndexedValues<K, V> withValue(K key, @Nullable V value) {
    return new IndexedValues<>(map.withValue(key, value));
  }

  long estimateHeapBytes() {
    return map.estimateHeapBytes();
  }

  @Override
  public Iterator<V> iterator() {
    return map.values().iterator();
  }

  @Override
  public int size() {
    return map.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IndexedValues<?, ?> values && map.equals(values.map);
  }

  @Override
  public int hashCode() {
    return map.hashCode();
  }
}

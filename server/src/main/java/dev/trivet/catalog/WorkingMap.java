package dev.trivet.catalog;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A mutable copy of an {@link IndexedMap}. Its views do not follow later changes. */
final class WorkingMap<K extends Comparable<K>, V> extends AbstractMap<K, V> {
  private IndexedMap<K, V> contents;

  WorkingMap(Map<K, V> initial, Indexer<K, V> indexer) {
    contents = IndexedMap.copyOf(initial, indexer);
  }

  IndexedMap<K, V> getContents() {
    return contents;
  }

  @Override
  public @Nullable V get(Object key) {
    return contents.get(key);
  }

  @Override
  public boolean containsKey(Object key) {
    return contents.containsKey(key);
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return contents.entrySet();
  }

  @Override
  public @Nullable V put(K key, V value) {
    V previous = contents.get(key);
    contents = contents.withValue(key, value);
    return previous;
  }

  @Override
  @SuppressWarnings("unchecked") // Only a K has a value.
  public @Nullable V remove(Object key) {
    V previous = contents.get(key);
    if (previous != null) {
      contents = contents.withValue((K) key, null);
    }
    return previous;
  }
}

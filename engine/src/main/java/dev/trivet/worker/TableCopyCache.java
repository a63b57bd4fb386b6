package dev.trivet.worker;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Sizing;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used {@link TableCopies copies of small tables}, in a bounded part of the pool.
 */
final class TableCopyCache {
  /** Loads are immutable and their identifiers are never reused, so no entry becomes invalid. */
  private record Key(long tableId, List<DataType> types, List<StoredLoad> loads) {
    Key(TableVersion table) {
      this(table.tableId(), table.types(), table.loads());
    }
  }

  /** Covers a key's objects for one load, apart from its bitmap of buckets. */
  private static final int LOAD_OVERHEAD_BYTES = 256;

  private final MemoryReservation memory;
  private final long capacityBytes;

  /** Ordered from the least to the most recently used. */
  private final SequencedMap<Key, byte[]> copies = new LinkedHashMap<>(16, 0.75f, true);

  TableCopyCache(MemoryPool memoryPool) {
    memory = memoryPool.createReservation();
    capacityBytes = Sizing.getTableCopyCacheBytes(memoryPool.getLimitBytes());
  }

  synchronized byte @Nullable [] findCopy(TableVersion table) {
    return copies.get(new Key(table));
  }

  /** Returns false if the pool has no room for {@code copy}. */
  synchronized boolean tryAddCopy(TableVersion table, byte[] copy) {
    Key key = new Key(table);
    copies.put(key, copy);
    long usedBytes = copies.entrySet().stream().mapToLong(TableCopyCache::getEntryBytes).sum();
    while (usedBytes > capacityBytes || !memory.tryResize(usedBytes)) {
      usedBytes -= getEntryBytes(copies.pollFirstEntry());
    }
    return copies.containsKey(key);
  }

  synchronized long getUsedBytes() {
    return memory.getBytes();
  }

  private static long getEntryBytes(Map.Entry<Key, byte[]> entry) {
    return LOAD_OVERHEAD_BYTES
        + entry.getValue().length
        + entry.getKey().loads.stream()
            .mapToLong(load -> LOAD_OVERHEAD_BYTES + load.buckets().bitmap().data().length)
            .sum();
  }
}

package dev.trivet.reuse;

import dev.trivet.catalog.TableWatermark;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one plan at {@code watermarks}.
 *
 * @param history that of the snapshot. Versions repeat in a catalog that was rolled back, so
 *     watermarks can be compared only within one history.
 * @param rows null if they were too large, or if a value raised an error
 */
record CacheEntry(
    List<TableWatermark> watermarks, CatalogHistory history, @Nullable StoredRows rows) {
  /** The entry, its key and its map node. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int BYTES_PER_VERSION = 64;

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) BYTES_PER_VERSION * (watermarks.size() + history.lastVersions().size())
        + (rows == null ? 0 : rows.getRetainedBytes());
  }

  boolean sharesHistory(CatalogHistory other) {
    return other.containsAll(history) || history.containsAll(other);
  }

  /** {@code other} is an entry of the same plan. */
  boolean isAfter(CacheEntry other) {
    return sharesHistory(other.history)
        && IntStream.range(0, watermarks.size())
            .anyMatch(index -> watermarks.get(index).isAfter(other.watermarks.get(index)));
  }
}

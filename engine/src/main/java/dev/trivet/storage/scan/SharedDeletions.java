package dev.trivet.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Reads each small rowset of a deletion load once for a scan or a compaction. One statement may
 * mark rows in hundreds of small loads, and a read for each of them would be quadratic.
 * Thread-safe.
 */
public final class SharedDeletions {
  /** Bounds the retained memory to 64 KB for an average rowset. */
  private static final int MAX_WORDS_PER_ROWSET = 4096;

  /** The rowset whose rows some words mark. */
  record Target(long loadId, long rowsetKey) {}

  private record Source(long loadId, int bucket) {}

  @GuardedBy("this")
  private final Map<Source, CompletableFuture<Map<Target, Batch>>> reads = new HashMap<>();

  static boolean isSmall(StoredLoad deletionLoad) {
    return deletionLoad.rowCount() <= (long) MAX_WORDS_PER_ROWSET * deletionLoad.buckets().size();
  }

  /**
   * Returns the word indexes and row bits that {@code load} of {@code table} has in a key's bucket.
   */
  synchronized CompletableFuture<Map<Target, Batch>> readWords(
      ScanRequest scan,
      ScanResources resources,
      TableVersion table,
      StoredLoad load,
      long rowsetKey) {
    int bucket = Deletions.findBucket(rowsetKey, table.getReplicaMap(load).getBucketCount());
    return reads.computeIfAbsent(
        new Source(load.loadId(), bucket),
        _ -> {
          int[] columns = DeletionBitmap.listReadColumns();
          TableScan reader =
              TableScan.open(
                  new ScanRequest(
                      table.selectLoad(load),
                      new int[] {bucket},
                      columns,
                      List.of(),
                      columns,
                      Batch.DEFAULT_ROW_COUNT,
                      scan.usesCache(),
                      scan.account()),
                  resources);
          return Futures.supplyAsync(() -> groupWords(reader));
        });
  }

  /** Returns the first row after {@code start} that has another {@link Target}. */
  private static int findRunEnd(long[] loadIds, long[] keys, int start, int rowCount) {
    int end = start + 1;
    while (end < rowCount && loadIds[end] == loadIds[start] && keys[end] == keys[start]) {
      end++;
    }
    return end;
  }

  private static Map<Target, Batch> groupWords(TableScan reader) {
    Map<Target, BatchBuilder> builders = new HashMap<>();
    try (reader) {
      for (Batch batch; (batch = reader.read()) != null; ) {
        long[] loadIds = ((LongVector) batch.getColumn(Deletions.LOAD_ID_COLUMN)).values();
        long[] keys = ((LongVector) batch.getColumn(Deletions.ROWSET_KEY_COLUMN)).values();
        Batch words =
            batch.selectColumns(new int[] {Deletions.WORD_INDEX_COLUMN, Deletions.ROW_BITS_COLUMN});
        for (int row = 0, end; row < batch.rowCount(); row = end) {
          end = findRunEnd(loadIds, keys, row, batch.rowCount());
          builders
              .computeIfAbsent(
                  new Target(loadIds[row], keys[row]),
                  _ -> new BatchBuilder(List.of(DataType.BIGINT, DataType.BIGINT)))
              .appendRange(words, row, end);
        }
      }
    }
    return builders.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().build()));
  }
}

package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Reads each small section of a deletion load once for a scan or a compaction. One statement may
 * mark rows in hundreds of small loads, and a read for each of them would be quadratic.
 * Thread-safe.
 */
final class SharedDeletions {
  /** Bounds the retained memory to 64 KB for an average section. */
  private static final int MAX_WORDS_PER_SECTION = 4096;

  /** The section whose rows some words mark. */
  record Target(long loadId, long sectionKey) {}

  private record Source(long loadId, int bucket) {}

  private final Map<Source, CompletableFuture<Map<Target, Batch>>> reads = new HashMap<>();

  static boolean isSmall(StoredLoad deletionLoad) {
    return deletionLoad.rowCount() <= (long) MAX_WORDS_PER_SECTION * deletionLoad.buckets().size();
  }

  /**
   * Returns the word indexes and row bits that {@code load} of {@code table} has in a key's bucket.
   */
  synchronized CompletableFuture<Map<Target, Batch>> readWords(
      ScanRequest scan,
      ScanResources resources,
      TableVersion table,
      StoredLoad load,
      long sectionKey) {
    int bucket = Deletions.findBucket(sectionKey, table.getReplicaMap(load).getBucketCount());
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

  private static Map<Target, Batch> groupWords(TableScan reader) {
    Map<Target, BatchBuilder> builders = new HashMap<>();
    try (reader) {
      for (Batch batch; (batch = reader.read()) != null; ) {
        long[] loadIds = ((LongVector) batch.getColumn(Deletions.LOAD_ID_COLUMN)).values();
        long[] keys = ((LongVector) batch.getColumn(Deletions.SECTION_KEY_COLUMN)).values();
        Batch words =
            batch.selectColumns(new int[] {Deletions.WORD_INDEX_COLUMN, Deletions.ROW_BITS_COLUMN});
        for (int row = 0; row < batch.rowCount(); row++) {
          builders
              .computeIfAbsent(
                  new Target(loadIds[row], keys[row]),
                  _ -> new BatchBuilder(List.of(DataType.BIGINT, DataType.BIGINT)))
              .appendRange(words, row, row + 1);
        }
      }
    }
    return builders.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().build()));
  }
}

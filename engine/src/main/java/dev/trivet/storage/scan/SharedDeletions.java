package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.OriginFilter;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the small sections of deletion loads for all scans of a worker, in bounded memory. One
 * statement may mark rows in hundreds of small loads, and a read for each of them would be
 * quadratic, so a scan or a compaction reuses its most recent reads. Thread-safe.
 */
public final class SharedDeletions {
  /** Bounds the retained memory to 64 KB for an average section. */
  private static final int MAX_WORDS_PER_SECTION = 4096;

  /** Two longs, in arrays that grow by doubling. */
  private static final int BYTES_PER_WORD = 32;

  private static final int BYTES_PER_TARGET = 256;
  private static final int BYTES_PER_RUNNING_READ = 256 << 10;
  private static final long MAX_RETAINED_BYTES = 64 << 20;
  private static final int MAX_READS_PER_TARGET = 8;

  /** The section whose rows some words mark. */
  public record Target(long loadId, long sectionKey) {}

  private record Source(long scanId, long loadId, int bucket, @Nullable OriginFilter filter) {}

  private record Read(CompletableFuture<Map<Target, Batch>> words, long bytes) {}

  private final long maxRetainedBytes;
  private final Semaphore readPermits;

  /** The least recently used comes first. */
  private final SequencedMap<Source, Read> reads = new LinkedHashMap<>();

  private long retainedBytes;

  public SharedDeletions(Sizing sizing) {
    maxRetainedBytes = Math.min(sizing.getReadAheadBytes() / 2, MAX_RETAINED_BYTES);
    readPermits =
        new Semaphore(
            Math.clamp(
                sizing.getReadAheadBytes() / BYTES_PER_RUNNING_READ,
                MAX_READS_PER_TARGET,
                Integer.MAX_VALUE),
            true);
  }

  static boolean isSmall(StoredLoad deletionLoad) {
    return deletionLoad.rowCount() <= (long) MAX_WORDS_PER_SECTION * deletionLoad.buckets().size();
  }

  /**
   * Passes the word indexes and row bits that the loads of {@code table} have for {@code target}.
   */
  public void readWords(
      ScanRequest scan,
      ScanResources resources,
      TableVersion table,
      Target target,
      Consumer<Batch> consumer) {
    for (List<StoredLoad> loads : Groups.cutByWeight(table.loads(), _ -> 1, MAX_READS_PER_TARGET)) {
      Futures.acquirePermits(readPermits, loads.size());
      try {
        Futures.awaitAll(
                loads.stream()
                    .map(load -> startRead(scan, resources, table.selectLoad(load), target))
                    .toList())
            .stream()
            .map(words -> words.get(target))
            .filter(Objects::nonNull)
            .forEach(consumer);
      } finally {
        readPermits.release(loads.size());
      }
    }
  }

  private synchronized CompletableFuture<Map<Target, Batch>> startRead(
      ScanRequest scan, ScanResources resources, TableVersion table, Target target) {
    int bucket = Deletions.findBucket(target.sectionKey, table.bucketCount());
    StoredLoad load = table.loads().getFirst();
    Source source = new Source(resources.scanId(), load.loadId(), bucket, load.originFilter());
    Read existing = reads.get(source);
    if (existing != null) {
      reads.putLast(source, existing);
      return existing.words;
    }
    int[] columns = DeletionBitmap.listReadColumns();
    ScanRequest request =
        new ScanRequest(
            table,
            new int[] {bucket},
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            scan.usesCache(),
            scan.account());
    Read read =
        new Read(Futures.supplyAsync(() -> groupWords(TableScan.open(request, resources))), 0);
    reads.put(source, read);
    return read.words.whenComplete((words, _) -> finishRead(source, read, words));
  }

  /** Charges the {@code words} of a read that has succeeded, and evicts others to make room. */
  private synchronized void finishRead(
      Source source, Read read, @Nullable Map<Target, Batch> words) {
    if (reads.remove(source, read) && words != null) {
      long wordCount = words.values().stream().mapToLong(Batch::rowCount).sum();
      long bytes = BYTES_PER_WORD * wordCount + BYTES_PER_TARGET * (words.size() + 1L);
      reads.put(source, new Read(read.words, bytes));
      retainedBytes += bytes;
      while (retainedBytes > maxRetainedBytes) {
        retainedBytes -= reads.pollFirstEntry().getValue().bytes;
      }
    }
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

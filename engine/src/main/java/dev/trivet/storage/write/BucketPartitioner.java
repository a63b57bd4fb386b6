package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.storage.table.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Assigns rows to buckets according to a table's distribution. */
final class BucketPartitioner {
  /** A replicated table's next rows go to another bucket, so a large one is scanned in parallel. */
  private static final int REPLICATED_RUN_ROW_COUNT = 1 << 14;

  /**
   * The bucket of each row.
   *
   * @param keyHashes each row's hash of the distribution key, if the table has one
   */
  record Partitions(int[] buckets, long @Nullable [] keyHashes) {}

  private final LoadTarget target;
  private final KeyHasher keyHasher;
  private final SplittableRandom random = new SplittableRandom();
  private long totalRowCount;

  BucketPartitioner(LoadTarget target) {
    this.target = target;
    keyHasher = createKeyHasher(target.layout());
  }

  static KeyHasher createKeyHasher(TableLayout layout) {
    List<Integer> keyIndexes = layout.keyIndexes();
    return new KeyHasher(
        keyIndexes.stream().map(layout.getTypes()::get).toList(),
        keyIndexes.stream().mapToInt(Integer::intValue).toArray());
  }

  /**
   * Throws unless every row of {@code batches}, in BatchCodec's form, may be stored in {@code
   * bucket}. Co-located joins and key lookups would miss a row in another bucket.
   */
  static void checkBucket(TableLayout layout, List<byte[]> batches, int bucket, int bucketCount) {
    if (layout.distribution() != TableLayout.Distribution.HASH) {
      return;
    }
    KeyHasher hasher = createKeyHasher(layout);
    Vector[] columns = new Vector[layout.columns().size()];
    for (byte[] bytes : batches) {
      int rowCount = 0;
      for (int index : layout.keyIndexes()) {
        Batch key = BatchCodec.decodeColumn(layout.columns().get(index).type(), index, bytes);
        columns[index] = key.getColumn(0);
        rowCount = key.rowCount();
      }
      long[] hashes = hasher.hash(new Batch(rowCount, columns));
      for (int row = 0; row < rowCount; row++) {
        int expectedBucket = KeyHasher.getBucket(hashes[row], bucketCount);
        if (expectedBucket != bucket) {
          throw new TrivetException(
              SqlState.PROTOCOL_VIOLATION,
              "the writer sent a row for bucket %d, but its key belongs in bucket %d of %d"
                  .formatted(bucket, expectedBucket, bucketCount));
        }
      }
    }
  }

  Partitions partition(Batch batch) {
    int rowCount = batch.rowCount();
    long[] hashes = computeHashes(batch);
    int bucketCount = target.replicaMap().getBucketCount();
    int[] buckets = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      buckets[row] = KeyHasher.getBucket(hashes[row], bucketCount);
    }
    totalRowCount += rowCount;
    boolean hasKey = target.layout().distribution() == TableLayout.Distribution.HASH;
    return new Partitions(buckets, hasKey ? hashes : null);
  }

  private long[] computeHashes(Batch batch) {
    return switch (target.layout().distribution()) {
      case HASH -> keyHasher.hash(batch);
      case RANDOM -> random.longs(batch.rowCount()).toArray();
      case REPLICATED -> {
        long[] hashes = new long[batch.rowCount()];
        long seed = KeyHasher.mix(target.tableId());
        Arrays.setAll(
            hashes, row -> KeyHasher.mix(seed + (totalRowCount + row) / REPLICATED_RUN_ROW_COUNT));
        yield hashes;
      }
    };
  }
}

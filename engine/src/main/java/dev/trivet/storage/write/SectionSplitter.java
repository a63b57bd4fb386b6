package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.storage.table.TableLayout;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides the rows of a load's sections among the buckets into which theirs have been split. The
 * result depends only on a section's batches, so every replica computes the same.
 */
final class SectionSplitter {
  private final TableLayout layout;
  private final KeyHasher keyHasher;
  private final int childCount;
  private final int bucketCount;

  /** Creates a splitter from {@code oldBucketCount} buckets to a multiple of it. */
  SectionSplitter(TableLayout layout, int oldBucketCount, int bucketCount) {
    this.layout = layout;
    this.bucketCount = bucketCount;
    keyHasher = BucketPartitioner.createKeyHasher(layout);
    childCount = bucketCount / oldBucketCount;
  }

  IntStream getChildren(int oldBucket) {
    return IntStream.range(oldBucket * childCount, (oldBucket + 1) * childCount);
  }

  /** Returns the new bucket of each row of a batch from {@code oldBucket}. */
  int[] assignBuckets(int oldBucket, Batch batch) {
    int[] buckets = new int[batch.rowCount()];
    int firstChild = oldBucket * childCount;
    if (childCount == 1 || layout.distribution() == TableLayout.Distribution.REPLICATED) {
      Arrays.fill(buckets, firstChild);
    } else if (layout.distribution() == TableLayout.Distribution.HASH) {
      long[] hashes = keyHasher.hash(batch);
      Arrays.setAll(buckets, row -> KeyHasher.getBucket(hashes[row], bucketCount));
    } else {
      Arrays.setAll(buckets, row -> firstChild + row % childCount);
    }
    return buckets;
  }
}

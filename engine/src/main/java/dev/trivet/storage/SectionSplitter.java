package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.KeyHasher;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides the rows of one section among the buckets into which its bucket has been split. The
 * result depends only on the rows and their order, so every replica computes the same.
 */
final class SectionSplitter {
  private final TableLayout layout;
  private final KeyHasher keyHasher;
  private final int firstChild;
  private final int childCount;
  private final int bucketCount;
  private long rowOffset;

  /** Creates a splitter for {@code bucket} of {@code oldBucketCount}, which divides the new. */
  SectionSplitter(TableLayout layout, int bucket, int oldBucketCount, int bucketCount) {
    this.layout = layout;
    this.bucketCount = bucketCount;
    keyHasher = BucketPartitioner.createKeyHasher(layout);
    childCount = bucketCount / oldBucketCount;
    firstChild = bucket * childCount;
  }

  IntStream getChildren() {
    return IntStream.range(firstChild, firstChild + childCount);
  }

  /** Returns the new bucket of each row of the section's next batch. */
  int[] assignBuckets(Batch batch) {
    int[] buckets = new int[batch.rowCount()];
    if (childCount == 1 || layout.distribution() == TableLayout.Distribution.REPLICATED) {
      Arrays.fill(buckets, firstChild);
    } else if (layout.distribution() == TableLayout.Distribution.HASH) {
      long[] hashes = keyHasher.hash(batch);
      Arrays.setAll(buckets, row -> KeyHasher.getBucket(hashes[row], bucketCount));
    } else {
      Arrays.setAll(buckets, row -> firstChild + (int) ((rowOffset + row) % childCount));
    }
    rowOffset += batch.rowCount();
    return buckets;
  }
}

package dev.trivet.benchmark.generator;

import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the ids whose distribution keys belong in some buckets. It computes only the keys, so a
 * rejected id costs a few nanoseconds. Any hash would divide the ids exactly, but only the engine's
 * gives each bucket few sections.
 */
final class IdSelector {
  static final long END = -1;

  private static final int WINDOW_SIZE = 1024;

  private final IdRange ids;
  private final BucketRange buckets;
  private final @Nullable Siltmark shelfSource;
  private final long[][] keys;
  private final KeyHasher hasher;
  private final long[] selected = new long[WINDOW_SIZE];
  private long windowEnd;
  private int selectedCount;
  private int position;

  /** The key is the id itself, or with {@code shelfSource} a shelf's store, product and week. */
  IdSelector(IdRange ids, BucketRange buckets, @Nullable Siltmark shelfSource) {
    this.ids = ids;
    this.buckets = buckets;
    this.shelfSource = shelfSource;
    keys = new long[shelfSource == null ? 1 : 3][WINDOW_SIZE];
    hasher =
        new KeyHasher(
            Collections.nCopies(keys.length, DataType.BIGINT),
            IntStream.range(0, keys.length).toArray());
    windowEnd = ids.start();
  }

  /** Returns the selected ids in rising order, and then {@link #END}. */
  long takeId() {
    if (buckets.bucketCount() == 1) {
      return windowEnd < ids.end() ? windowEnd++ : END;
    }
    while (position == selectedCount) {
      if (windowEnd == ids.end()) {
        return END;
      }
      selectWindow();
    }
    return selected[position++];
  }

  private void selectWindow() {
    long start = windowEnd;
    int size = (int) Math.min(WINDOW_SIZE, ids.end() - start);
    if (shelfSource == null) {
      long[] values = keys[0];
      for (int index = 0; index < size; index++) {
        values[index] = start + index;
      }
    } else {
      size = writeShelfKeys(shelfSource, start, size);
    }
    Vector[] columns = new Vector[keys.length];
    Arrays.setAll(columns, index -> new LongVector(keys[index], null));
    long[] hashes = hasher.hash(new Batch(size, columns));
    int count = 0;
    for (int index = 0; index < size; index++) {
      int offset = KeyHasher.getBucket(hashes[index], buckets.bucketCount()) - buckets.start();
      if (Integer.compareUnsigned(offset, buckets.end() - buckets.start()) < 0) {
        selected[count++] = start + index;
      }
    }
    selectedCount = count;
    position = 0;
    windowEnd = start + size;
  }

  /** Stops at the store's last product, so that no key needs a division. Returns the key count. */
  private int writeShelfKeys(Siltmark siltmark, long start, int maxCount) {
    int firstProduct = siltmark.shelves.getProduct(start);
    int count = Math.min(maxCount, siltmark.products.count - firstProduct);
    Arrays.fill(keys[0], 0, count, siltmark.shelves.getStore(start));
    long[] products = keys[1];
    for (int index = 0; index < count; index++) {
      products[index] = (long) firstProduct + index;
    }
    Arrays.fill(keys[2], 0, count, siltmark.shelves.getWeek(start));
    return count;
  }
}

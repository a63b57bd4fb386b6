package dev.trivet.storage.table;

import dev.trivet.columnar.Bytes;
import java.util.BitSet;
import java.util.stream.IntStream;

/** An immutable set of bucket numbers, as a little-endian bitmap. */
public record BucketSet(Bytes bitmap) {
  public static BucketSet of(IntStream buckets) {
    return new BucketSet(
        new Bytes(buckets.collect(BitSet::new, BitSet::set, BitSet::or).toByteArray()));
  }

  public boolean contains(int bucket) {
    byte[] data = bitmap.data();
    return bucket / Byte.SIZE < data.length
        && (data[bucket / Byte.SIZE] & (1 << (bucket % Byte.SIZE))) != 0;
  }

  public int size() {
    return BitSet.valueOf(bitmap.data()).cardinality();
  }

  /** Returns the buckets in ascending order. */
  public IntStream stream() {
    return BitSet.valueOf(bitmap.data()).stream();
  }
}

package dev.trivet.columnar;

import java.util.List;
import java.util.stream.IntStream;

/** A hash of rows that ignores their order. The hashes of disjoint parts add up to the whole's. */
public final class MultisetHash {
  private final KeyHasher hasher;
  private long sum;

  public MultisetHash(List<DataType> types) {
    hasher = new KeyHasher(types, IntStream.range(0, types.size()).toArray());
  }

  public void addRows(Batch batch) {
    long[] hashes = hasher.hash(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      sum += KeyHasher.mix(hashes[row] + 1);
    }
  }

  public long getSum() {
    return sum;
  }
}

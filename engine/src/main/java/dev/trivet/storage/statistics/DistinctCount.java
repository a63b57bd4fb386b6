package dev.trivet.storage.statistics;

import dev.trivet.columnar.Bytes;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;

/**
 * A mergeable estimate of a number of distinct values, within about 2%.
 *
 * @param estimate 0 only if there are no values
 * @param sketch a HyperLogLog sketch of at most about 1 KB
 */
public record DistinctCount(long estimate, Bytes sketch) {
  private static final int LOG_REGISTER_COUNT = 11;
  static final DistinctCount EMPTY = of(createSketch());

  static HllSketch createSketch() {
    return new HllSketch(LOG_REGISTER_COUNT, TgtHllType.HLL_8);
  }

  static DistinctCount of(HllSketch sketch) {
    return new DistinctCount(
        Math.round(sketch.getEstimate()),
        new Bytes(sketch.copyAs(TgtHllType.HLL_4).toCompactByteArray()));
  }

  DistinctCount merge(DistinctCount other) {
    HllUnion union = new HllUnion(LOG_REGISTER_COUNT);
    union.update(HllSketch.heapify(sketch.data()));
    union.update(HllSketch.heapify(other.sketch.data()));
    return of(union.getResult());
  }
}

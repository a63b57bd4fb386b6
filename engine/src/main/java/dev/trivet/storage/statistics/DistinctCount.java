package dev.trivet.storage.statistics;

import dev.trivet.columnar.Bytes;
import java.lang.foreign.MemorySegment;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;

/**
 * A mergeable estimate of a number of distinct values, within about 2%, or 10% after {@link
 * #coarsen}.
 *
 * @param estimate 0 only if there are no values
 * @param sketch a HyperLogLog sketch of at most about 1 KB
 */
public record DistinctCount(long estimate, Bytes sketch) {
  private static final int LOG_REGISTER_COUNT = 11;
  private static final int COARSE_LOG_REGISTER_COUNT = 7;

  /** The usual size of a sketch after {@link #coarsen} is less. */
  private static final int COARSE_SKETCH_BYTES = 128;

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

  /** Returns the size of the sketch if {@link #coarsen} reduces it, and otherwise 0. */
  long getDetailBytes() {
    byte[] data = sketch.data();
    return data.length > COARSE_SKETCH_BYTES
            && HllSketch.wrap(MemorySegment.ofArray(data)).getLgConfigK()
                > COARSE_LOG_REGISTER_COUNT
        ? data.length
        : 0;
  }

  /** Keeps the estimate. That of each later merge is less accurate. */
  DistinctCount coarsen() {
    HllUnion union = new HllUnion(COARSE_LOG_REGISTER_COUNT);
    union.update(HllSketch.heapify(sketch.data()));
    return new DistinctCount(estimate, of(union.getResult()).sketch);
  }
}

package dev.trivet.storage.statistics;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.storage.statistics.ColumnStatistics.FrequentValue;
import java.util.Arrays;
import java.util.List;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentLongsSketch;
import org.apache.datasketches.hll.HllSketch;

/** Computes the {@link ColumnStatistics} of one writer's rows, except the domain. */
final class ColumnCollector {
  private static final int MIN_RECENT_VALUE_COUNT = 1 << 10;
  private static final int MAX_RECENT_VALUE_COUNT = 1 << 14;
  private static final int FREQUENCY_MAP_SIZE = 1024;

  /** The frequency sketch sees about this many rows of each large batch. */
  private static final int FREQUENCY_SAMPLE_ROW_COUNT = 4096;

  /** It sees fewer, down to one in this many, once it has seen a large sample. */
  private static final int LONG_LOAD_FREQUENCY_STRIDE = 256;

  private final HllSketch distinctSketch;
  private final FrequentLongsSketch frequencySketch = new FrequentLongsSketch(FREQUENCY_MAP_SIZE);

  /**
   * A direct-mapped cache of values in the sketch; a hit is several times faster than an update.
   */
  private long[] recentValues = createRecentValues(MIN_RECENT_VALUE_COUNT);

  private long totalRowCount;
  private long nullCount;
  private long valueBytes;

  ColumnCollector() {
    this(DistinctCount.createSketch());
  }

  ColumnCollector(HllSketch distinctSketch) {
    this.distinctSketch = distinctSketch;
  }

  void add(Vector vector, int rowCount) {
    // Grows with the batch, so that a table with many columns needs little memory.
    int recentCount = Math.min(Integer.highestOneBit(rowCount / 4), MAX_RECENT_VALUE_COUNT);
    if (recentCount > recentValues.length) {
      recentValues = createRecentValues(recentCount);
    }
    totalRowCount += rowCount;
    switch (vector) {
      case LongVector longs -> {
        addLongs(longs, rowCount);
        addFrequencies(longs, rowCount);
      }
      case ByteStringVector bytes -> addStrings(bytes, rowCount);
    }
  }

  ColumnStatistics build() {
    List<FrequentValue> frequentValues =
        ColumnStatistics.selectMostFrequent(
            Arrays.stream(frequencySketch.getFrequentItems(ErrorType.NO_FALSE_POSITIVES))
                .map(row -> new FrequentValue(row.getItem(), row.getLowerBound())));
    return new ColumnStatistics(
        Domain.ANY,
        nullCount,
        DistinctCount.of(distinctSketch),
        frequentValues,
        valueBytes,
        0,
        null);
  }

  private static long[] createRecentValues(int count) {
    long[] values = new long[count];
    values[0] = 1; // An empty slot must hold a value that belongs to another slot.
    return values;
  }

  private void addLongs(LongVector longs, int rowCount) {
    long[] values = longs.values();
    for (int row = 0; row < rowCount; row++) {
      if (longs.isNull(row)) {
        nullCount++;
      } else {

        addDistinct(values[row]);
      }
    }
  }

  private void addFrequencies(LongVector longs, int rowCount) {
    int stride =
        Math.max(
            Math.ceilDiv(rowCount, FREQUENCY_SAMPLE_ROW_COUNT),
            Math.clamp(totalRowCount / FREQUENCY_SAMPLE_ROW_COUNT, 1, LONG_LOAD_FREQUENCY_STRIDE));
    for (int start = 0; start + stride <= rowCount; start += stride) {
      // The position within a stride varies, so that periodic data is not sampled in phase.
      int row = start + Math.floorMod(KeyHasher.mix(start), stride);
      if (!longs.isNull(row)) {
        frequencySketch.update(longs.values()[row], stride);
      }
    }
  }

  private void addStrings(ByteStringVector bytes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (bytes.isNull(row)) {
        nullCount++;
      } else {
        valueBytes += bytes.getEnd(row) - bytes.getStart(row);
        addDistinct(KeyHasher.hashBytes(bytes.data(), bytes.getStart(row), bytes.getEnd(row)));
      }
    }
  }

  private void addDistinct(long value) {
    int slot = (int) value & (recentValues.length - 1);
    if (recentValues[slot] != value) {
      recentValues[slot] = value;
      distinctSketch.update(value);
    }
  }
}

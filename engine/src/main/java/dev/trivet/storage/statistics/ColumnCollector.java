package dev.trivet.storage.statistics;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DictionaryVector;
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
  private static final int FREQUENCY_MAP_SIZE = 1024;

  /** The frequency sketch sees about this many rows of each large batch. */
  private static final int FREQUENCY_SAMPLE_ROW_COUNT = 4096;

  /** It sees fewer, down to one in this many, once it has seen a large sample. */
  private static final int LONG_LOAD_FREQUENCY_STRIDE = 256;

  private final DistinctFilter distinctValues;
  private final FrequentLongsSketch frequencySketch = new FrequentLongsSketch(FREQUENCY_MAP_SIZE);

  private long totalRowCount;
  private long nullCount;
  private long valueBytes;

  ColumnCollector() {
    this(DistinctCount.createSketch());
  }

  ColumnCollector(HllSketch distinctSketch) {
    distinctValues = new DistinctFilter(distinctSketch);
  }

  void add(Vector vector, int rowCount) {
    boolean[] nulls = vector.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nullCount += nulls[row] ? 1 : 0;
    }
    totalRowCount += rowCount;
    switch (vector) {
      case LongVector longs -> {
        distinctValues.addValues(longs.values(), nulls, rowCount);
        addFrequencies(longs, rowCount);
      }
      case DictionaryVector coded when coded.dictionary().size() < rowCount / 2 ->
          addCodes(coded, rowCount);
      case ByteStringVector bytes -> addStrings(bytes, rowCount);
    }
  }

  ColumnStatistics build() {
    List<FrequentValue> frequentValues =
        ColumnStatistics.selectMostFrequent(
            Arrays.stream(frequencySketch.getFrequentItems(ErrorType.NO_FALSE_POSITIVES))
                .map(row -> new FrequentValue(row.getItem(), row.getLowerBound())));
    return new ColumnStatistics(
        Domain.ANY, nullCount, distinctValues.buildCount(), frequentValues, valueBytes, 0, null);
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

  private void addStrings(ByteStringVector strings, int rowCount) {
    long[] hashes = new long[Math.min(rowCount, Batch.DEFAULT_ROW_COUNT)];
    byte[] data = strings.data();
    for (int row = 0; row < rowCount; ) {
      int count = 0;
      for (; row < rowCount && count < hashes.length; row++) {
        if (!strings.isNull(row)) {
          int start = strings.getStart(row);
          int end = strings.getEnd(row);
          valueBytes += end - start;
          hashes[count++] = KeyHasher.hashBytes(data, start, end);
        }
      }
      distinctValues.addValues(hashes, null, count);
    }
  }

  /** Hashes each entry that occurs once. */
  private void addCodes(DictionaryVector coded, int rowCount) {
    int[] counts = new int[coded.dictionary().size()];
    long[] codes = coded.codes();
    for (int row = 0; row < rowCount; row++) {
      if (!coded.isNull(row)) {
        counts[(int) codes[row]]++;
      }
    }
    BytesVector entries = coded.dictionary().entries();
    long[] hashes = new long[counts.length];
    int count = 0;
    for (int code = 0; code < counts.length; code++) {
      if (counts[code] > 0) {
        valueBytes += (long) counts[code] * (entries.getEnd(code) - entries.getStart(code));
        hashes[count++] =
            KeyHasher.hashBytes(entries.data(), entries.getStart(code), entries.getEnd(code));
      }
    }
    distinctValues.addValues(hashes, null, count);
  }
}

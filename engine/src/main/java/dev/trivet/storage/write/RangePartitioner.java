package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.storage.format.SortKeys;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.write.StagingBuffer.GroupedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides rows among ranges of {@link SortKeys}. Thread-safe.
 *
 * @param splitters ascending; the lowest key of each range but the first
 */
record RangePartitioner(TableLayout layout, long[][] splitters) {
  /**
   * Returns a partitioner into about {@code rangeCount} ranges of similar size. Unless all keys of
   * {@code batches} are equal, at least two ranges have rows.
   */
  static RangePartitioner create(TableLayout layout, List<StagedBatch> batches, int rangeCount) {
    SortedMap<long[], Long> sampleRowCounts = new TreeMap<>(Arrays::compare);
    for (StagedBatch batch : batches) {
      sampleRowCounts.merge(
          batch.summary.getSampleKey(), (long) batch.summary.rowCount(), Long::sum);
    }
    long rangeRowCount = Math.ceilDiv(StagedBatch.countRows(batches) + 1, rangeCount);
    List<long[]> splitters = new ArrayList<>();
    long rowCount = 0;
    for (Map.Entry<long[], Long> sample : sampleRowCounts.entrySet()) {
      if ((rowCount + sample.getValue()) / rangeRowCount > rowCount / rangeRowCount) {
        long[] key = sample.getKey();
        splitters.add(key);
        // The lowest sample may be the lowest key, below which nothing splits off. It gets a range
        // of its own, as does a frequent key.
        if (rowCount == 0 || sample.getValue() >= rangeRowCount) {
          splitters.add(Arrays.copyOf(key, key.length + 1));
        }
      }
      rowCount += sample.getValue();
    }
    return new RangePartitioner(layout, splitters.toArray(long[][]::new));
  }

  /** Returns an empty list for each range. */
  List<List<StagedBatch>> createRanges() {
    return Stream.<List<StagedBatch>>generate(ArrayList::new).limit(splitters.length + 1L).toList();
  }

  int findRange(long[] key) {
    return Math.abs(Arrays.binarySearch(splitters, key, Arrays::compare) + 1);
  }

  /** Returns the rows of {@code batches}, in BatchCodec's form, as new batches for each range. */
  List<List<StagedBatch>> partitionRows(List<byte[]> batches) {
    List<DataType> types = layout.getTypes();
    StagingBuffer buffer =
        new StagingBuffer(types, batches.stream().mapToInt(BatchCodec::getRowCount).sum());
    batches.forEach(bytes -> buffer.appendRows(BatchCodec.decode(types, bytes)));
    GroupedRows grouped = buffer.groupRows(findRanges(buffer.buildBatch()), splitters.length + 1);
    int[] starts = grouped.starts();
    StagingEncoder encoder = new StagingEncoder(layout);
    List<List<StagedBatch>> ranges = createRanges();
    // With the range as its writer, a batch is spilled beside the others of its range.
    IntStream.range(0, ranges.size())
        .forEach(
            range ->
                encoder.encodeRange(
                    grouped.rows(),
                    starts[range],
                    starts[range + 1],
                    (summary, bytes) ->
                        ranges.get(range).add(new StagedBatch(range, 0, summary, bytes))));
    return ranges;
  }

  private int[] findRanges(Batch rows) {
    SortKeys keys = SortKeys.extract(rows, SortKeys.findColumns(layout));
    int[] ranges = new int[rows.rowCount()];
    for (int row = 0; row < ranges.length; row++) {
      int low = 0;
      for (int high = splitters.length; low < high; ) {
        int middle = (low + high) >>> 1;
        if (keys.precedesKey(row, splitters[middle])) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      ranges[row] = low;
    }
    return ranges;
  }
}

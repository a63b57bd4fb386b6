package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.storage.format.SortKeys;
import dev.trivet.storage.table.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the column by which the source of a section was ordered, so that a table without a sort
 * column keeps that clustering (journal/slices.md).
 *
 * <p>A staged batch has consecutive rows of its source. Among the columns whose ranges differ from
 * batch to batch, the source's most significant one changes least often within a batch. The result
 * depends only on the batches, so it is equal on all replicas. A compaction stages its rows in
 * their stored order, and therefore finds the column again.
 */
final class SourceOrder {
  private static final int SAMPLE_BATCH_COUNT = 32;
  private static final int MAX_CANDIDATE_COUNT = 16;

  /** A smaller section has too few pages to skip. */
  private static final int MIN_ROW_COUNT = 4 * ChunkEncoder.PAGE_ROW_COUNT;

  /** Of all pairs of batches. A column that has two values in two runs reaches 0.5. */
  private static final double MIN_DISJOINT_FRACTION = 0.4;

  private SourceOrder() {}

  /** Returns the layout in whose order the rows of {@code batches} are stored. */
  static TableLayout chooseLayout(TableLayout layout, StagedLoad load, List<StagedBatch> batches) {
    if (layout.sortIndex() != TableLayout.UNSORTED
        || StagedBatch.countRows(batches) < MIN_ROW_COUNT) {
      return layout;
    }
    List<byte[]> sample = load.readBatches(sampleBatches(batches, SAMPLE_BATCH_COUNT));
    int bestColumn = TableLayout.UNSORTED;
    long minChangeCount = Long.MAX_VALUE;
    for (int column : listCandidates(layout)) {
      DataType type = layout.columns().get(column).type();
      long changeCount =
          countChanges(sample.stream().map(bytes -> decodeValues(type, column, bytes)).toList());
      if (changeCount < minChangeCount) {
        minChangeCount = changeCount;
        bestColumn = column;
      }
    }
    TableLayout sorted =
        new TableLayout(layout.columns(), layout.distribution(), layout.keyIndexes(), bestColumn);
    return Arrays.equals(SortKeys.findColumns(sorted), SortKeys.findColumns(layout))
        ? layout
        : sorted;
  }

  /** Returns up to {@code count} evenly spaced elements of {@code batches}. */
  static List<StagedBatch> sampleBatches(List<StagedBatch> batches, int count) {
    int sampleCount = Math.min(count, batches.size());
    return IntStream.range(0, sampleCount)
        .mapToObj(index -> batches.get((int) ((long) index * batches.size() / sampleCount)))
        .toList();
  }

  /** The distribution key comes first, and so wins a tie. */
  private static List<Integer> listCandidates(TableLayout layout) {
    return Stream.concat(
            layout.keyIndexes().stream(), IntStream.range(0, layout.columns().size()).boxed())
        .distinct()
        .filter(column -> layout.columns().get(column).type().isOrderedLong())
        .limit(MAX_CANDIDATE_COUNT)
        .toList();
  }

  private static long[] decodeValues(DataType type, int column, byte[] bytes) {
    Batch batch = BatchCodec.decodeColumn(type, column, bytes);
    return Arrays.copyOf(SortKeys.extract(batch, new int[] {0}).columns()[0], batch.rowCount());
  }

  /** Returns {@code Long.MAX_VALUE} if too few pairs of {@code batches} have disjoint ranges. */
  private static long countChanges(List<long[]> batches) {
    List<LongSummaryStatistics> ranges =
        batches.stream().map(values -> Arrays.stream(values).summaryStatistics()).toList();
    long disjointCount = 0;
    for (LongSummaryStatistics range : ranges) {
      disjointCount += ranges.stream().filter(other -> other.getMin() > range.getMax()).count();
    }
    long pairCount = (long) ranges.size() * (ranges.size() - 1) / 2;
    if (disjointCount <= MIN_DISJOINT_FRACTION * pairCount) {
      return Long.MAX_VALUE;
    }
    long changeCount = 0;
    for (long[] values : batches) {
      for (int row = 1; row < values.length; row++) {
        changeCount += values[row] == values[row - 1] ? 0 : 1;
      }
    }
    return changeCount;
  }
}

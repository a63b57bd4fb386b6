package dev.trivet.benchmark.generator;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.SiltmarkWorkload;
import java.util.ArrayList;
import java.util.List;

/**
 * How tables are divided into loads. Each load writes one section to each bucket for which it has
 * rows. So a large table is cut into a few ranges of time, and each of those into ranges of
 * buckets: a bucket then gets a few large sections, however many loads there are.
 *
 * @param maxRowCount about the most rows of a load
 * @param bucketCount the cluster's, or 1 if a row's key does not decide its bucket
 */
public record PartSize(long maxRowCount, int bucketCount) {
  /** Compaction begins at 8 sections. Each load tests the keys of its whole range of time. */
  private static final int SECTIONS_PER_BUCKET = 4;

  /**
   * With one machine for each worker, a quarter of the rows is then staged at a time, and the last
   * parts take a quarter of the time.
   */
  private static final int PARTS_PER_WORKER = 4;

  /** A load then takes seconds, which hides the cost of its claim and its commit. */
  private static final long MIN_ROW_COUNT = 10_000_000;

  /** A load into all buckets gives each at least a full row group. */
  private static final long MIN_ROWS_PER_BUCKET = 200_000;

  /** As in a new cluster. If the count differs, a few buckets get twice as many sections. */
  private static final int BUCKETS_PER_WORKER = 8;

  private static final int MIN_BUCKET_COUNT = 32;

  /** Returns the size for a dataset and a new cluster of {@code workerCount} workers. */
  public static PartSize chooseSize(SiltmarkWorkload workload, Layout layout, int workerCount) {
    long rowCount =
        workload.getTables().stream()
            .map(table -> workload.createGenerator(table.name()))
            .mapToLong(generator -> generator.estimateRowCount(generator.getIds()))
            .sum();
    long share = Math.max(MIN_ROW_COUNT, rowCount / ((long) PARTS_PER_WORKER * workerCount));
    int bucketCount = Math.max(MIN_BUCKET_COUNT, BUCKETS_PER_WORKER * workerCount);
    return layout == Layout.KEYED
        ? new PartSize(share, bucketCount)
        : new PartSize(Math.max(share, MIN_ROWS_PER_BUCKET * bucketCount), 1);
  }

  /** Returns disjoint parts that together have all rows of {@code table}. */
  public List<TablePart> splitTable(TableGenerator table) {
    int partCount = table.splitIds(table.getIds(), maxRowCount).size();
    int rangeCount = Math.min(bucketCount, Math.ceilDiv(partCount, SECTIONS_PER_BUCKET));
    List<TablePart> parts = new ArrayList<>();
    for (IdRange ids : table.getIds().splitEvenly(Math.ceilDiv(partCount, rangeCount))) {
      for (IdRange range : new IdRange(0, bucketCount).splitEvenly(rangeCount)) {
        BucketRange buckets =
            rangeCount == 1
                ? BucketRange.ALL
                : new BucketRange((int) range.start(), (int) range.end(), bucketCount);
        parts.add(new TablePart(table.withBuckets(buckets), ids));
      }
    }
    return parts;
  }
}

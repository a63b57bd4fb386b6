package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides a bucket's staged batches into row groups with ascending, disjoint key ranges, by a
 * recursive sample sort. Each row group is then sorted by its encoder. A batch that lies within one
 * range is not even decoded, so input that is already clustered costs little.
 *
 * <p>The result depends only on the batches and on constants, because both replicas must store the
 * same chunks. The worker's memory decides only whether intermediate batches spill.
 */
final class SectionSorter {
  /** The least weight of a row, which limits a row group to 200,000 rows. */
  private static final int ROW_WEIGHT = 32;

  private static final long MAX_ROW_GROUP_WEIGHT = 200_000L * ROW_WEIGHT;

  /** Leaves room for the error of the sample. */
  private static final long TARGET_ROW_GROUP_WEIGHT = MAX_ROW_GROUP_WEIGHT * 4 / 5;

  /** More ranges in one pass would make the intermediate batches tiny. */
  private static final int MAX_RANGE_COUNT = 64;

  private static final int SAMPLE_BATCHES_PER_RANGE = 16;

  private static final long TASK_DECODED_BYTES = 6 << 20;

  private final TableLayout layout;
  private final List<StagedBatch> sectionBatches;
  private final StagedLoad load;
  private final EncoderQueue queue;
  private final long sortBytes;
  private final Consumer<StagedBatch> stageBatch;

  /** Whether the batches' summaries have the keys of another order, until the first pass. */
  private boolean hasOtherKeys;

  /**
   * Creates a sorter that keeps a range of up to {@code sortBytes} in memory.
   *
   * @param stageBatch takes the intermediate batches of larger ranges, and may spill them
   */
  SectionSorter(
      TableLayout tableLayout,
      List<StagedBatch> batches,
      StagedLoad load,
      EncoderQueue queue,
      long sortBytes,
      Consumer<StagedBatch> stageBatch) {
    layout = SourceOrder.chooseLayout(tableLayout, load, batches);
    hasOtherKeys = !layout.equals(tableLayout);
    sectionBatches = new ArrayList<>(batches);
    this.load = load;
    this.queue = queue;
    this.sortBytes = sortBytes;
    this.stageBatch = stageBatch;
  }

  static boolean fitsRowGroup(long weight) {
    return weight <= MAX_ROW_GROUP_WEIGHT;
  }

  /** Passes the batches of each row group to {@code consumer}, in key order. */
  void sortBatches(Consumer<List<StagedBatch>> consumer) {
    sortRange(sectionBatches, false, consumer);
  }

  TableLayout getLayout() {
    return layout;
  }

  /** May clear {@code batches}, so that their memory is freed as they are partitioned. */
  private void sortRange(
      List<StagedBatch> batches, boolean isResident, Consumer<List<StagedBatch>> consumer) {
    if (fitsRowGroup(sumWeights(batches))) {
      consumer.accept(batches);
    } else if (!isResident && StagedBatch.countBytes(batches) <= sortBytes) {
      // A partitioning pass waits for all queued tasks, so the encoders start after the last one.
      List<List<StagedBatch>> rowGroups = new ArrayList<>();
      sortRange(readIntoMemory(batches), true, rowGroups::add);
      rowGroups.forEach(consumer);
    } else {
      List<List<StagedBatch>> ranges = partitionBatches(batches, isResident);
      if (ranges.size() == 1) { // All keys are equal.
        Groups.cutByWeight(ranges.getFirst(), SectionSorter::getWeight, MAX_ROW_GROUP_WEIGHT)
            .forEach(consumer);
      } else {
        mergeSmallRanges(ranges).forEach(range -> sortRange(range, isResident, consumer));
      }
    }
  }

  private List<StagedBatch> readIntoMemory(List<StagedBatch> batches) {
    Iterator<byte[]> contents = load.readBatches(batches).iterator();
    List<StagedBatch> copies = new ArrayList<>();
    batches.forEach(batch -> copies.add(new StagedBatch(0, 0, batch.summary, contents.next())));
    return copies;
  }

  /** Returns the batches of each key range that has rows. */
  private List<List<StagedBatch>> partitionBatches(List<StagedBatch> batches, boolean isResident) {
    RangePartitioner partitioner =
        RangePartitioner.create(
            layout, hasOtherKeys ? summarizeSample(batches) : batches, chooseRangeCount(batches));
    List<List<StagedBatch>> ranges = partitioner.createRanges();
    Deque<List<StagedBatch>> taskInputs = assignWholeBatches(batches, partitioner, ranges);
    batches.clear();
    hasOtherKeys = false;
    while (!taskInputs.isEmpty()) {
      List<StagedBatch> input = taskInputs.remove();
      queue.submitTask(
          3 * input.stream().mapToLong(this::getDecodedBytes).sum(),
          () -> partitioner.partitionRows(load.readBatches(input)),
          outputs -> {
            for (int range = 0; range < outputs.size(); range++) {
              ranges.get(range).addAll(outputs.get(range));
              outputs.get(range).forEach(isResident ? _ -> {} : stageBatch);
            }
          });
    }
    queue.consumeAllResults();
    return ranges.stream().filter(range -> !range.isEmpty()).toList();
  }

  /** Returns a sample of {@code batches}, with summaries that have the keys of {@link #layout}. */
  private List<StagedBatch> summarizeSample(List<StagedBatch> batches) {
    StagingEncoder encoder = new StagingEncoder(layout);
    List<StagedBatch> sample = new ArrayList<>();
    int count = SAMPLE_BATCHES_PER_RANGE * chooseRangeCount(batches);
    for (StagedBatch batch : SourceOrder.sampleBatches(batches, count)) {
      Batch rows =
          BatchCodec.decode(layout.getTypes(), load.readBatches(List.of(batch)).getFirst());
      encoder.encodeRange(
          rows,
          0,
          rows.rowCount(),
          (summary, _) -> sample.add(new StagedBatch(0, 0, summary, new byte[0])));
    }
    return sample;
  }

  /**
   * Adds each batch that lies within one range to it, and returns the others, grouped for tasks.
   */
  private Deque<List<StagedBatch>> assignWholeBatches(
      List<StagedBatch> batches, RangePartitioner partitioner, List<List<StagedBatch>> ranges) {
    List<StagedBatch> spanning = new ArrayList<>();
    for (StagedBatch batch : batches) {
      int range = partitioner.findRange(batch.summary.getMinimumKey());
      boolean isWhole =
          !hasOtherKeys && range == partitioner.findRange(batch.summary.getMaximumKey());
      (isWhole ? ranges.get(range) : spanning).add(batch);
    }
    return new ArrayDeque<>(
        Groups.cutByWeight(spanning, this::getDecodedBytes, TASK_DECODED_BYTES));
  }

  private static int chooseRangeCount(List<StagedBatch> batches) {
    long rowGroupCount = Math.ceilDiv(sumWeights(batches), TARGET_ROW_GROUP_WEIGHT);
    return rowGroupCount <= MAX_RANGE_COUNT
        ? (int) rowGroupCount
        : (int) Math.min(MAX_RANGE_COUNT, Math.ceilDiv(rowGroupCount, MAX_RANGE_COUNT / 2));
  }

  private static List<List<StagedBatch>> mergeSmallRanges(List<List<StagedBatch>> ranges) {
    List<List<StagedBatch>> merged = new ArrayList<>();
    for (List<List<StagedBatch>> group :
        Groups.cutByWeight(ranges, SectionSorter::sumWeights, MAX_ROW_GROUP_WEIGHT)) {
      merged.add(group.removeFirst());
      group.forEach(merged.getLast()::addAll);
    }
    return merged;
  }

  private long getDecodedBytes(StagedBatch batch) {
    return (long) batch.summary.rowCount() * layout.columns().size() * Long.BYTES
        + batch.summary.expandedBytes();
  }

  private static long sumWeights(List<StagedBatch> batches) {
    return batches.stream().mapToLong(SectionSorter::getWeight).sum();
  }

  static long getWeight(StagedBatch batch) {
    return Math.max(
        (long) batch.summary.rowCount() * ROW_WEIGHT,
        Math.max(batch.length, batch.summary.expandedBytes()));
  }
}

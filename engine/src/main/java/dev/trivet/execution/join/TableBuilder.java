package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.io.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Turns the rows of all lanes into one {@link JoinTable}. The lanes first move the rows into
 * partitions, and then build a partition each at a time. Neither step takes a lock or misses the
 * cache at random, and both release their input as they go.
 */
public final class TableBuilder {
  /** The rows of a partition fit the second-level cache, with their final copy. */
  private static final int PARTITION_WORD_COUNT = 1 << 15;

  /** A smaller table is built by one lane, without the first step. */
  private static final int MIN_PARTITIONED_WORD_COUNT = 1 << 17;

  /** With one lane, the first step pays only for a table that exceeds the third-level cache. */
  private static final int MIN_SERIAL_PARTITIONED_WORD_COUNT = 1 << 20;

  private static final int MAX_PARTITION_COUNT = 1024;

  private final JoinSpec spec;
  private final LaneTeam team;
  private final int rowCount;
  private final SlotChooser chooser;
  private final StringPages strings;
  private final WordPages words;
  private SlotFunction function;
  private List<List<RowChunk>> partitions;
  private int partitionEntryCount;
  private volatile boolean hasSharedRows;
  private volatile boolean hasDuplicates;

  private TableBuilder(JoinSpec spec, List<BuildRows> laneRows, LaneTeam team) {
    this.spec = spec;
    this.team = team;
    strings = laneRows.getFirst().stringPages;
    List<RowChunk> chunks = new ArrayList<>();
    long count = 0;
    long minimum = spec.unmatchableCode;
    long maximum = -1;
    for (BuildRows rows : laneRows) {
      chunks.addAll(rows.takeChunks());
      count += rows.getRowCount();
      minimum = Math.min(minimum, rows.getMinimumCode());
      maximum = Math.max(maximum, rows.getMaximumCode());
    }
    rowCount = Math.toIntExact(count);
    words = new WordPages(rowCount, spec.wordCount, strings.maxPageBytes);
    chooser = new SlotChooser(spec, rowCount, minimum, Math.max(0, maximum - minimum + 1));
    function = chooser.chooseFunction(chunks);
    partitions = List.of(chunks);
  }

  /** Returns the memory that {@link #build} needs, with that of {@code laneRows}. */
  static long getPeakBytes(JoinSpec spec, List<BuildRows> laneRows) {
    long tableBytes = 0;
    long wordCount = 0;
    for (BuildRows rows : laneRows) {
      tableBytes += rows.getTableBytes();
      wordCount += rows.getRowCount() * spec.wordCount;
    }
    return tableBytes
        + getScratchBytes(wordCount, laneRows.size(), laneRows.getFirst().stringPages.maxPageBytes);
  }

  /** Returns the memory that building a table of {@code wordCount} words needs beside the table. */
  public static long getScratchBytes(long wordCount, int laneCount, int pageBytes) {
    int partitionCount = getMaxPartitionCount(wordCount, laneCount);
    if (partitionCount == 1) {
      return wordCount * Long.BYTES;
    }
    // Each lane leaves a half-empty chunk in each partition, and has one partition twice.
    long unusedWordCount = (long) laneCount * partitionCount * RowChunk.WORD_CAPACITY / 2;
    long copiedWordCount =
        2 * wordCount * laneCount / partitionCount
            + (long) pageBytes * getSparePageCount(laneCount) / Long.BYTES;
    return (unusedWordCount + Math.min(wordCount, copiedWordCount)) * Long.BYTES;
  }

  /** Consumes {@code laneRows}. The caller leads {@code team}. */
  static JoinTable build(JoinSpec spec, List<BuildRows> laneRows, LaneTeam team) {
    TableBuilder builder = new TableBuilder(spec, laneRows, team);
    builder.partitionRows();
    if (builder.hasCrowdedEntries()) {
      List<RowChunk> chunks = builder.takeChunks();
      builder.function = builder.chooser.chooseFunctionForDuplicates(chunks);
      builder.partitions = List.of(chunks);
      builder.partitionRows();
    }
    int maxRecordBytes = 0;
    for (BuildRows rows : laneRows) {
      maxRecordBytes = Math.max(maxRecordBytes, rows.getMaxRecordBytes());
    }
    return builder.buildPartitions(maxRecordBytes);
  }

  private static int getSparePageCount(int laneCount) {
    return Math.ceilDiv(laneCount, 3);
  }

  /** A lane has at least four chunks in a partition, so that little of them is unused. */
  private static int getMaxPartitionCount(long wordCount, int laneCount) {
    long partitionWordCount =
        Math.max(PARTITION_WORD_COUNT, 4 * RowChunk.WORD_CAPACITY * laneCount);
    return wordCount
            < (laneCount == 1 ? MIN_SERIAL_PARTITIONED_WORD_COUNT : MIN_PARTITIONED_WORD_COUNT)
        ? 1
        : Math.clamp(
            wordCount / partitionWordCount, laneCount + 1, MAX_PARTITION_COUNT + laneCount);
  }

  private List<RowChunk> takeChunks() {
    List<RowChunk> chunks = new ArrayList<>();
    for (List<RowChunk> partition : partitions) {
      chunks.addAll(partition);
      partition.clear();
    }
    return chunks;
  }

  private void partitionRows() {
    int maxCount = getMaxPartitionCount((long) rowCount * spec.wordCount, team.getLaneCount());
    int entryCount = RankDirectory.getEntryCount(function);
    partitionEntryCount = entryCount;
    if (maxCount == 1) {
      return;
    }
    int entryShift = Integer.SIZE - Integer.numberOfLeadingZeros(entryCount / maxCount);
    partitionEntryCount = 1 << entryShift;
    int count = Math.ceilDiv(entryCount, partitionEntryCount);
    Queue<RowChunk> input = new ConcurrentLinkedQueue<>(takeChunks());
    RowPartitioner[] partitioners = new RowPartitioner[team.getLaneCount()];
    team.runOnAllLanes(
        lane -> {
          words.allocateAhead(0, getSparePageCount(team.getLaneCount()));
          partitioners[lane] =
              new RowPartitioner(spec, function, entryShift + RankDirectory.ENTRY_SHIFT, count);
          for (RowChunk chunk; (chunk = input.poll()) != null; ) {
            TimeSlice.checkpoint();
            partitioners[lane].moveRows(chunk);
          }
        });
    partitions = new ArrayList<>();
    for (int partition = 0; partition < count; partition++) {
      partitions.add(new ArrayList<>());
      for (RowPartitioner partitioner : partitioners) {
        partitioner.drainPartition(partition, partitions.getLast());
      }
    }
  }

  /**
   * Returns whether adjacent codes share entries, and the largest partition has many duplicates.
   */
  private boolean hasCrowdedEntries() {
    if (!(function instanceof SlotFunction.Direct direct) || direct.shift() > 0) {
      return false;
    }
    int[] firstRows = computeFirstRows();
    int largest = 0;
    for (int i = 1; i < partitions.size(); i++) {
      if (firstRows[i + 1] - firstRows[i] > firstRows[largest + 1] - firstRows[largest]) {
        largest = i;
      }
    }
    int sharedCount = createPartitionBuilder().computeEntries(largest, partitions.get(largest), 0);
    return sharedCount > (firstRows[largest + 1] - firstRows[largest]) / 8;
  }

  private JoinTable buildPartitions(int maxRecordBytes) {
    int[] firstRows = computeFirstRows();
    int entryCount = RankDirectory.getEntryCount(function);
    WordPages entries = new WordPages(entryCount, 1, strings.maxPageBytes);
    team.forEachIndex(
        partitions.size(),
        () -> {
          PartitionBuilder builder = createPartitionBuilder();
          return partition -> {
            words.allocateAhead(firstRows[partition], getSparePageCount(team.getLaneCount()));
            List<RowChunk> chunks = partitions.get(partition);
            int sharedCount = builder.computeEntries(partition, chunks, firstRows[partition]);
            builder.storePartition(chunks, entries, words);
            if (sharedCount > 0) {
              hasSharedRows = true;
              if (!hasDuplicates && builder.mayHaveDuplicates(words)) {
                hasDuplicates = true;
              }
            }
          };
        });
    int matchableCount = RankDirectory.getFirstRow(entries.getFirstWord(entryCount - 1));
    boolean isGapless =
        function instanceof SlotFunction.Direct direct
            && direct.shift() == 0
            && !hasSharedRows
            && matchableCount == chooser.codeRange();
    RankDirectory directory = new RankDirectory(function, entries, isGapless ? matchableCount : 0);
    JoinTable.Summary summary =
        new JoinTable.Summary(rowCount, hasSharedRows, !hasDuplicates, maxRecordBytes);
    return new JoinTable(spec, directory, words, strings, summary);
  }

  private PartitionBuilder createPartitionBuilder() {
    return new PartitionBuilder(spec.codeMask, function, partitionEntryCount, rowCount);
  }

  /** Returns the index of each partition's first row, and then the row count. */
  private int[] computeFirstRows() {
    int[] firstRows = new int[partitions.size() + 1];
    for (int i = 0; i < partitions.size(); i++) {
      firstRows[i + 1] = firstRows[i];
      for (RowChunk chunk : partitions.get(i)) {
        firstRows[i + 1] += chunk.rowCount;
      }
    }
    return firstRows;
  }
}

package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A table's rows by ranges of slots. A lane then stores a partition without locks, and without
 * random cache misses.
 *
 * @param entryCount the number of directory entries that a partition covers
 */
record SlotPartitions(List<List<RowChunk>> chunks, int entryCount) {
  /** The rows of a partition fit the second-level cache, with their final copy. */
  private static final int PARTITION_WORD_COUNT = 1 << 15;

  /** A smaller table is one partition. */
  private static final int MIN_PARTITIONED_WORD_COUNT = 1 << 17;

  /** With one lane, partitioning pays only for a table that exceeds the third-level cache. */
  private static final int MIN_SERIAL_PARTITIONED_WORD_COUNT = 1 << 20;

  private static final int MAX_PARTITION_COUNT = 1024;

  /** A lane has at least four chunks in a partition, so that little of them is unused. */
  static int getMaxPartitionCount(long wordCount, int laneCount) {
    long partitionWordCount =
        Math.max(PARTITION_WORD_COUNT, 4 * RowChunk.WORD_CAPACITY * laneCount);
    return wordCount
            < (laneCount == 1 ? MIN_SERIAL_PARTITIONED_WORD_COUNT : MIN_PARTITIONED_WORD_COUNT)
        ? 1
        : Math.clamp(
            wordCount / partitionWordCount, laneCount + 1, MAX_PARTITION_COUNT + laneCount);
  }

  /** Returns the words that partitioning adds: each lane leaves a half-empty chunk in each. */
  static long getUnusedWordCount(long wordCount, int laneCount) {
    int partitionCount = getMaxPartitionCount(wordCount, laneCount);
    return partitionCount == 1 ? 0 : (long) laneCount * partitionCount * RowChunk.WORD_CAPACITY / 2;
  }

  /**
   * Moves the rows out of {@code input}, as the leader of {@code team}.
   *
   * @param lanePreparation run by each lane beforehand, unless there is only one partition
   */
  static SlotPartitions partitionRows(
      JoinSpec spec,
      BuildInput input,
      SlotFunction function,
      LaneTeam team,
      Runnable lanePreparation) {
    int maxCount =
        getMaxPartitionCount((long) input.rowCount() * spec.wordCount, team.getLaneCount());
    int totalEntryCount = RankDirectory.getEntryCount(function);
    List<RowChunk> chunks = new ArrayList<>(input.chunks());
    input.chunks().clear();
    if (maxCount == 1) {
      if (chunks.size() > 1) {
        // The sorted rows of many buckets then pass through the table once, not once per bucket.
        chunks.sort(Comparator.comparingLong(chunk -> chunk.minimumCode));
      }
      return new SlotPartitions(List.of(chunks), totalEntryCount);
    }
    Queue<RowChunk> pending = new ConcurrentLinkedQueue<>(chunks);
    int entryShift = Integer.SIZE - Integer.numberOfLeadingZeros(totalEntryCount / maxCount);
    int count = Math.ceilDiv(totalEntryCount, 1 << entryShift);
    RowPartitioner[] partitioners = new RowPartitioner[team.getLaneCount()];
    team.runOnAllLanes(
        lane -> {
          lanePreparation.run();
          partitioners[lane] =
              new RowPartitioner(spec, function, entryShift + RankDirectory.ENTRY_SHIFT, count);
          for (RowChunk chunk; (chunk = pending.poll()) != null; ) {
            TimeSlice.checkpoint();
            partitioners[lane].moveRows(chunk);
          }
        });
    List<List<RowChunk>> partitions = new ArrayList<>();
    for (int partition = 0; partition < count; partition++) {
      partitions.add(new ArrayList<>());
      for (RowPartitioner partitioner : partitioners) {
        partitioner.drainPartition(partition, partitions.getLast());
      }
    }
    return new SlotPartitions(partitions, 1 << entryShift);
  }

  int getPartitionCount() {
    return chunks.size();
  }

  List<RowChunk> getChunks(int partition) {
    return chunks.get(partition);
  }

  /** Moves all rows back to {@code input}. */
  void returnRows(BuildInput input) {
    for (List<RowChunk> partition : chunks) {
      input.chunks().addAll(partition);
      partition.clear();
    }
  }

  /** Returns the index of each partition's first row, and then the row count. */
  int[] computeFirstRows() {
    int[] firstRows = new int[chunks.size() + 1];
    for (int i = 0; i < chunks.size(); i++) {
      firstRows[i + 1] = firstRows[i];
      for (RowChunk chunk : chunks.get(i)) {
        firstRows[i + 1] += chunk.rowCount;
      }
    }
    return firstRows;
  }
}

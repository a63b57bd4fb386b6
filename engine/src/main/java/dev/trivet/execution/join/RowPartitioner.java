package dev.trivet.execution.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Moves the rows that one lane reads into chunks by partition, which is a range of slots. */
final class RowPartitioner {
  /** From this length on, consecutive rows of one partition are faster to copy together. */
  private static final int MIN_RUN_ROW_COUNT = 16;

  private final JoinSpec spec;
  private final SlotFunction function;
  private final int partitionShift;
  private final List<List<RowChunk>> partitions;

  /** For each partition, the input chunks that had rows of no other, and needed no copy. */
  private final List<List<RowChunk>> wholeChunks;

  private final long[][] openWords;

  /** For each partition, the next index in {@link #openWords}. */
  private final int[] positions;

  private final int chunkLimit;
  private final long[] codes = new long[RowChunk.WORD_CAPACITY];
  private final int[] slots = new int[RowChunk.WORD_CAPACITY];

  RowPartitioner(JoinSpec spec, SlotFunction function, int partitionShift, int partitionCount) {
    this.spec = spec;
    this.function = function;
    this.partitionShift = partitionShift;
    partitions = Stream.<List<RowChunk>>generate(ArrayList::new).limit(partitionCount).toList();
    wholeChunks = Stream.<List<RowChunk>>generate(ArrayList::new).limit(partitionCount).toList();
    openWords = new long[partitionCount][];
    positions = new int[partitionCount];
    chunkLimit = RowChunk.getRowCapacity(spec.wordCount) * spec.wordCount;
    Arrays.fill(positions, chunkLimit);
  }

  /** Moves the rows of {@code chunk}, which the caller must not use again. */
  void moveRows(RowChunk chunk) {
    int changeCount = liesInOnePartition(chunk) ? 0 : findSlots(chunk);
    if (changeCount == 0) {
      wholeChunks.get(slots[0] >>> partitionShift).add(chunk);
      return;
    }
    if (changeCount * MIN_RUN_ROW_COUNT < chunk.rowCount) {
      copyRuns(chunk.words, chunk.rowCount, chunk.wordCount);
    } else {
      scatterRows(chunk.words, chunk.rowCount, chunk.wordCount);
    }
    chunk.recycle();
  }

  /** Removes the chunks of {@code partition}, and adds them to {@code output}. */
  void drainPartition(int partition, List<RowChunk> output) {
    output.addAll(wholeChunks.get(partition));
    wholeChunks.get(partition).clear();
    List<RowChunk> chunks = partitions.get(partition);
    if (!chunks.isEmpty()) {
      chunks.getLast().rowCount = positions[partition] / spec.wordCount;
      output.addAll(chunks);
      chunks.clear();
    }
  }

  /** Decides by the chunk's bounds, without reading its rows. If so, sets the first slot. */
  private boolean liesInOnePartition(RowChunk chunk) {
    boolean keepsOrder =
        function instanceof SlotFunction.Direct || function instanceof SlotFunction.Scaled;
    if (!keepsOrder
        || chunk.minimumCode > chunk.maximumCode
        || spec.join.type().keepsUnmatchedRight()) {
      return false;
    }
    codes[0] = chunk.minimumCode;
    codes[1] = chunk.maximumCode;
    function.findSlots(codes, 2, slots);
    return countPartitionChanges(slots, 2, partitionShift) == 0;
  }

  /** Returns how often the partition changes from one row to the next. */
  private int findSlots(RowChunk chunk) {
    chunk.readCodes(spec.codeMask, codes);
    function.findSlots(codes, chunk.rowCount, slots);
    return countPartitionChanges(slots, chunk.rowCount, partitionShift);
  }

  private static int countPartitionChanges(int[] slots, int count, int shift) {
    int changeCount = 0;
    for (int row = 1; row < count; row++) {
      changeCount += -((slots[row] ^ slots[row - 1]) >>> shift) >>> (Integer.SIZE - 1);
    }
    return changeCount;
  }

  private void copyRuns(long[] input, int rowCount, int wordCount) {
    for (int start = 0, end = 0; start < rowCount; start = end) {
      int partition = slots[start] >>> partitionShift;
      if (positions[partition] == chunkLimit) {
        addChunk(partition);
        positions[partition] = 0;
      }
      int limit = Math.min(rowCount, start + (chunkLimit - positions[partition]) / wordCount);
      while (end < limit && slots[end] >>> partitionShift == partition) {
        end++;
      }
      int length = (end - start) * wordCount;
      System.arraycopy(
          input, start * wordCount, openWords[partition], positions[partition], length);
      positions[partition] += length;
    }
  }

  private void scatterRows(long[] input, int rowCount, int wordCount) {
    for (int row = 0; row < rowCount; row++) {
      int partition = slots[row] >>> partitionShift;
      int position = positions[partition];
      if (position == chunkLimit) {
        addChunk(partition);
        position = 0;
      }
      positions[partition] = position + wordCount;
      long[] output = openWords[partition];
      // Most rows have one or two words, for which a loop would cost more than the copy.
      int start = row * wordCount;
      output[position] = input[start];
      output[position + wordCount - 1] = input[start + wordCount - 1];
      for (int word = 1; word < wordCount - 1; word++) {
        output[position + word] = input[start + word];
      }
    }
  }

  private void addChunk(int partition) {
    RowChunk chunk = new RowChunk(spec.wordCount);
    chunk.rowCount = chunk.getFreeRowCount();
    partitions.get(partition).add(chunk);
    openWords[partition] = chunk.words;
  }
}

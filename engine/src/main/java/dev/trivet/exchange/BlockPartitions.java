package dev.trivet.exchange;

import dev.trivet.columnar.ArrayPool;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One lane's packed rows, held as {@link Blocks blocks} for each of several partitions. */
public final class BlockPartitions {
  /** The open blocks of a few hundred partitions fit the second-level cache together. */
  private static final int MAX_BLOCK_BYTES = 2048;

  private static final int CACHE_LINE_BYTES = 64;

  private static final ArrayPool<byte[]> ARRAYS = new ArrayPool<>(() -> new byte[MAX_BLOCK_BYTES]);

  /** Some rows of one partition. */
  public static final class Run {
    private final List<byte[]> blocks = new ArrayList<>();
    private int rowCount;
    private long bytes;

    private Run() {}

    public int getRowCount() {
      return rowCount;
    }
  }

  private final BlockWriter writer;
  private final BlockCursor cursor;
  private final Run[] openRuns;
  private long totalBytes;

  /** Keeps the compiler from removing the loads of {@link #prefetchRun}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  public BlockPartitions(RowLayout layout, int partitionCount, int batchRowCount) {
    openRuns = new Run[partitionCount];
    Arrays.setAll(openRuns, _ -> new Run());
    cursor = new BlockCursor(layout, batchRowCount);
    writer =
        new BlockWriter(
            layout,
            partitionCount,
            0,
            new BlockWriter.Output() {
              @Override
              public int acquireBlockBytes(int requestedBytes) {
                return Math.min(requestedBytes, Math.min(batchRowCount, MAX_BLOCK_BYTES));
              }

              @Override
              public byte[] allocateBlock(int length) {
                return 2 * length > MAX_BLOCK_BYTES ? ARRAYS.takeArray() : new byte[length];
              }

              @Override
              public void emitBlock(int partition, byte[] block, boolean isLast) {
                addBlock(openRuns[partition], block);
              }
            });
  }

  /** Appends each row of {@code packed} to its element of {@code partitions}. */
  public void appendRows(Batch packed, int[] partitions) {
    writer.appendRows(packed, partitions);
  }

  /** Returns the memory of all complete blocks, with those of the runs that are not released. */
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the row count of {@code partition}, without that of its open block. */
  public int getRowCount(int partition) {
    return openRuns[partition].rowCount;
  }

  /** Returns the partition with the most bytes, or -1 if all are empty. */
  public int findLargestPartition() {
    int largest = -1;
    long maxBytes = 0;
    for (int partition = 0; partition < openRuns.length; partition++) {
      long bytes = openRuns[partition].bytes + writer.getUsedBytes(partition);
      if (bytes > maxBytes) {
        maxBytes = bytes;
        largest = partition;
      }
    }
    return largest;
  }

  /** Removes all rows of {@code partition}. The caller must release the result. */
  public Run takeRun(int partition) {
    writer.flushBlock(partition, false);
    Run run = openRuns[partition];
    openRuns[partition] = new Run();
    return run;
  }

  /** Passes the packed rows of {@code run} to {@code consumer}, in the order of their arrival. */
  public void readRun(Run run, Consumer<Batch> consumer) {
    prefetchRun(run);
    Iterator<byte[]> blocks = run.blocks.iterator();
    BooleanSupplier blockOpener =
        () -> {
          if (!blocks.hasNext()) {
            return false;
          }
          var _ = cursor.openBlock(blocks.next(), 0);
          return true;
        };
    for (Batch packed; (packed = cursor.readPackedRows(blockOpener)) != null; ) {
      consumer.accept(packed);
    }
  }

  /** Outputs the low {@code bitCount} bits of the first word of each row of {@code run}. */
  public void readLowBits(Run run, int bitCount, long[] output) {
    prefetchRun(run);
    int start = 0;
    for (byte[] block : run.blocks) {
      int end = start + Blocks.getRowCount(block, 0);
      cursor.gatherWord(block, Blocks.HEADER_BYTES, 0, (1L << bitCount) - 1, output, start, end);
      start = end;
    }
  }

  public void releaseRun(Run run) {
    totalBytes -= run.bytes;
    for (byte[] block : run.blocks) {
      if (block.length == MAX_BLOCK_BYTES) {
        ARRAYS.recycleArray(block);
      }
    }
  }

  /** The blocks are too short for the processor's prefetcher, but these loads all overlap. */
  private void prefetchRun(Run run) {
    int sum = 0;
    for (byte[] block : run.blocks) {
      sum += block.length;
    }
    for (byte[] block : run.blocks) {
      for (int offset = 0; offset < block.length; offset += CACHE_LINE_BYTES) {
        sum += block[offset];
      }
    }
    prefetchedSum = sum;
  }

  private void addBlock(Run run, byte[] block) {
    run.blocks.add(block);
    run.rowCount += Blocks.getRowCount(block, 0);
    run.bytes += block.length;
    totalBytes += block.length;
  }
}

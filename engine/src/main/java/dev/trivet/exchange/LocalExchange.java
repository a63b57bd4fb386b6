package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Repartitions rows among the lanes of one task. Equal keys, NULLs too, reach one lane, and without
 * keys all rows reach lane 0. One sender's rows keep their order. Senders and receivers block, so
 * they need different threads.
 */
public final class LocalExchange {
  /** A sender's blocks together stay in its core's cache. */
  private static final int SENDER_BUFFER_BYTES = 256 << 10;

  private static final int MAX_BLOCK_BYTES = 32 << 10;

  /** Moves the low bits of a hash, which do not decide its bucket, to the top. */
  private static final long LANE_HASH_MULTIPLIER = 0xA24BAED4963EE407L;

  private final RowLayout layout;
  private final List<Field> fields;
  private final int[] keyIndexes;
  private final int batchRowCount;
  private final int blockBytes;
  private final int maxQueuedBlockCount;
  private final OversizedBlocks oversizedBlocks;
  private final Inbox[] inboxes;
  private final Semaphore[] freeBlockCounts;
  private final AtomicInteger senderCount = new AtomicInteger();

  /** {@code memory} covers the queued oversized rows. */
  public LocalExchange(
      List<Field> fields,
      int[] keyIndexes,
      int laneCount,
      int batchRowCount,
      ExchangeMemory memory) {
    this.fields = fields;
    this.keyIndexes = keyIndexes;
    this.batchRowCount = batchRowCount;
    layout = new RowLayout(fields);
    int targetCount = keyIndexes.length == 0 ? 1 : laneCount;
    blockBytes = Math.min(MAX_BLOCK_BYTES, SENDER_BUFFER_BYTES / targetCount);
    inboxes = new Inbox[targetCount];
    Arrays.setAll(
        inboxes, _ -> new Inbox(new Signal(() -> {}), Wait.LOCAL_THREAD, laneCount, () -> {}));
    freeBlockCounts = new Semaphore[targetCount];
    maxQueuedBlockCount = 2 * SENDER_BUFFER_BYTES / blockBytes;
    Arrays.setAll(freeBlockCounts, _ -> new Semaphore(maxQueuedBlockCount));
    oversizedBlocks =
        new OversizedBlocks(
            memory,
            error -> {
              throw error;
            });
  }

  /** Opens one lane's input. Every lane must open one and finish it, even if empty. */
  public BatchSink openSender() {
    return new LaneSender(senderCount.getAndIncrement());
  }

  /** Opens one lane's output. Closing it early discards its remaining rows. */
  public BatchReader openReceiver(int lane) {
    return lane < inboxes.length
        ? BlockReader.openReaders(layout, batchRowCount, inboxes[lane], 1).getFirst()
        : () -> null;
  }

  private final class LaneSender implements BatchSink, BlockWriter.Output {
    private final RowPacker packer = new RowPacker(layout);
    private final KeyHasher hasher = Router.createHasher(fields, keyIndexes);
    private final long[] sentCounts = new long[inboxes.length];
    private final BlockWriter writer;
    private int[] targets = new int[0];

    LaneSender(int lane) {
      writer = new BlockWriter(layout, inboxes.length, lane, this);
    }

    @Override
    public void accept(Batch batch) {
      if (targets.length < batch.rowCount()) {
        targets = new int[Math.max(batch.rowCount(), targets.length * 2)];
      }
      if (inboxes.length > 1) {
        assignLanes(hasher.hash(batch), inboxes.length, targets, batch.rowCount());
      }
      writer.appendRows(packer.pack(batch), targets);
    }

    @Override
    public void finish() {
      writer.finish();
      for (int lane = 0; lane < inboxes.length; lane++) {
        inboxes[lane].addSourceCount(sentCounts[lane]);
      }
    }

    @Override
    public boolean needsInput() {
      for (Inbox inbox : inboxes) {
        if (!inbox.isDiscarding()) {
          return true;
        }
      }
      return false;
    }

    @Override
    public int acquireBlockBytes(int requestedBytes) {
      return Math.min(requestedBytes, blockBytes);
    }

    @Override
    public void emitBlock(int target, byte[] block, boolean isLast) {
      int permitCount = Math.clamp(block.length / blockBytes, 1, maxQueuedBlockCount);
      Futures.acquirePermits(freeBlockCounts[target], permitCount);
      sentCounts[target]++;
      oversizedBlocks.retainBlock(block);
      inboxes[target].add(
          block,
          () -> {
            oversizedBlocks.releaseBlock(block);
            freeBlockCounts[target].release(permitCount);
          });
    }
  }

  private static void assignLanes(long[] hashes, int laneCount, int[] lanes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      lanes[row] = KeyHasher.getBucket(hashes[row] * LANE_HASH_MULTIPLIER, laneCount);
    }
  }
}

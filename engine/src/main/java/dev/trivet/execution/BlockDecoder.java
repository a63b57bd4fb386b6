package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the blocks of a {@link BlockEncoder}, from a local store or from another node. */
public final class BlockDecoder implements BatchReader {
  /** The object headers of a vector and its array. */
  private static final int VECTOR_BYTES = 48;

  private final List<DataType> types;
  private final BlockQueue blocks;
  private int blockLength;

  /** Starts at what the owner of a reader reserves. */
  private long chargedBytes = SpillFile.BUFFER_BYTES;

  private ByteInput input = new ByteInput(new byte[0], 0);

  /**
   * Requests the first block at once. Read-ahead begins only when a second block is needed, since
   * the merge of a top-N result seldom gets past a task's first.
   */
  public BlockDecoder(
      List<DataType> types,
      int blockCount,
      int maxReadAhead,
      IntFunction<CompletableFuture<byte[]>> source) {
    this(types, new BlockQueue(blockCount, maxReadAhead, source));
    blocks.requestBlocks(1);
  }

  private BlockDecoder(List<DataType> types, BlockQueue blocks) {
    this.types = types;
    this.blocks = blocks;
  }

  /** Returns a reader of all blocks of {@code store}. */
  public static BlockDecoder open(
      List<DataType> types, BlockStore store, int maxReadAhead, IoAccount account) {
    return new BlockDecoder(
        types, store.getBlockCount(), maxReadAhead, index -> store.readAsync(index, account));
  }

  /** Returns a reader of one block. */
  public static BlockDecoder open(List<DataType> types, byte[] block) {
    return new BlockDecoder(
        types, block.length == 0 ? 0 : 1, 0, _ -> CompletableFuture.completedFuture(block));
  }

  /** Returns readers for different threads, which together decode the blocks not yet begun. */
  public List<BatchReader> splitReader(int readerCount) {
    return Stream.<BatchReader>generate(() -> new BlockDecoder(types, blocks))
        .limit(readerCount)
        .toList();
  }

  @Override
  public @Nullable Batch read() {
    if (input.getPosition() == blockLength) {
      CompletableFuture<byte[]> next = blocks.takeBlock();
      if (next == null) {
        return null;
      }
      Wait cause = Wait.findCause(next);
      byte[] block =
          CompressedBlocks.decompressBlock(
              Futures.await(next, cause.equals(Wait.DISK) ? Wait.SPILL : cause));
      input = new ByteInput(block, 0);
      blockLength = block.length;
    }
    Batch batch = BatchCodec.decode(types, input);
    // One batch is in use at a time, so only a larger one than before adds to the account.
    long bytes = types.size() * (VECTOR_BYTES + (long) batch.rowCount() * Long.BYTES);
    if (bytes > chargedBytes) {
      HeapAccount.chargeObject(this, bytes - chargedBytes);
      chargedBytes = bytes;
    }
    return batch;
  }

  private static final class BlockQueue {
    private final int blockCount;
    private final int maxReadAhead;
    private final IntFunction<CompletableFuture<byte[]>> source;
    private final Queue<CompletableFuture<byte[]>> requested = new ArrayDeque<>();
    private int nextBlock;

    BlockQueue(int blockCount, int maxReadAhead, IntFunction<CompletableFuture<byte[]>> source) {
      this.blockCount = blockCount;
      this.maxReadAhead = maxReadAhead;
      this.source = source;
    }

    synchronized @Nullable CompletableFuture<byte[]> takeBlock() {
      boolean isFirstBlock = requested.size() == nextBlock;
      if (!isFirstBlock) {
        requestBlocks(maxReadAhead + 1);
      }
      return requested.poll();
    }

    synchronized void requestBlocks(int count) {
      while (requested.size() < count && nextBlock < blockCount) {
        requested.add(source.apply(nextBlock++));
      }
    }
  }
}

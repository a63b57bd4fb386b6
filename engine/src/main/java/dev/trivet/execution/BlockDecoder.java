package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decodes the blocks of a {@link BlockEncoder}, from a local store or from another node. */
public final class BlockDecoder implements BatchReader {
  private final List<DataType> types;
  private final int blockCount;
  private final int maxReadAhead;
  private final IntFunction<CompletableFuture<byte[]>> source;
  private final Queue<CompletableFuture<byte[]>> requested = new ArrayDeque<>();
  private int nextBlock;
  private int blockLength;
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
    this.types = types;
    this.blockCount = blockCount;
    this.maxReadAhead = maxReadAhead;
    this.source = source;
    requestBlocks(1);
  }

  /** Returns a reader of all blocks of {@code store}. */
  public static BlockDecoder open(
      List<DataType> types, BlockStore store, int maxReadAhead, IoAccount account) {
    return new BlockDecoder(
        types, store.getBlockCount(), maxReadAhead, index -> store.readAsync(index, account));
  }

  @Override
  public @Nullable Batch read() {
    if (input.getPosition() == blockLength) {
      if (blockLength > 0) {
        requestBlocks(maxReadAhead + 1);
      }
      if (requested.isEmpty()) {
        return null;
      }
      byte[] block = Futures.await(requested.remove());
      input = new ByteInput(block, 0);
      blockLength = block.length;
    }
    return BatchCodec.decode(types, input);
  }

  private void requestBlocks(int count) {
    while (requested.size() < count && nextBlock < blockCount) {
      requested.add(source.apply(nextBlock++));
    }
  }
}

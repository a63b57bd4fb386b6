package dev.trivet.execution;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.IoAccount;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads ahead of one pass over a {@link BlockStore}, in runs. The store's lock guards it. */
final class BlockReadAhead {
  /** Concurrent requests of one pass may arrive this many blocks out of order. */
  private static final int MAX_SKIPPED_BLOCK_COUNT = 64;

  private final BlockStore store;
  private final TemporarySpace space;
  private final SpillBuffers.Buffer buffer;
  private final Map<Integer, CompletableFuture<byte[]>> requested = new HashMap<>();

  /** Blocks that were resident at their turn. A reference to one would defeat its eviction. */
  private final BitSet skippedIndexes = new BitSet();

  private long requestedBytes;
  private int nextIndex;

  BlockReadAhead(BlockStore store, TemporarySpace space, int firstIndex) {
    this.store = store;
    this.space = space;
    buffer = space.buffers.openBuffer();
    nextIndex = firstIndex;
  }

  /** Returns a pass that expects block {@code index}, and those that it may have overtaken. */
  static BlockReadAhead beginNear(BlockStore store, TemporarySpace space, int index) {
    return new BlockReadAhead(store, space, index <= MAX_SKIPPED_BLOCK_COUNT ? 1 : index);
  }

  /** Returns whether block {@code index} continues this pass. */
  boolean expectsBlock(int index) {
    return requested.containsKey(index)
        || skippedIndexes.get(index)
        || (index >= nextIndex && index <= nextIndex + MAX_SKIPPED_BLOCK_COUNT);
  }

  boolean isFinished() {
    return requested.isEmpty() && skippedIndexes.isEmpty() && nextIndex >= store.getBlockCount();
  }

  /** Returns a block for which {@link #expectsBlock} holds. */
  CompletableFuture<byte[]> takeBlock(int index, IoAccount account) {
    while (nextIndex <= index) {
      requestBlock(account);
    }
    if (skippedIndexes.get(index)) {
      skippedIndexes.clear(index);
      requestRuns(account);
      return store.readBlock(index, account);
    }
    requestedBytes -= store.getDiskBytes(index);
    requestRuns(account);
    return requireNonNull(requested.remove(index));
  }

  /** Fills the buffer once it has room for a run on each disk. */
  void requestRuns(IoAccount account) {
    if (nextIndex >= store.getBlockCount()) {
      return;
    }
    long limitBytes = buffer.reserveBytes(store.getFileBytes());
    long runBytes = (long) space.getDiskCount() * space.buffers.getRequestBytes();
    if (requestedBytes + Math.min(runBytes, limitBytes * 2 / 3) <= limitBytes) {
      space.submitRun(
          () -> {
            while (requestedBytes < limitBytes && nextIndex < store.getBlockCount()) {
              requestBlock(account);
            }
          });
    }
  }

  void close() {
    requested.values().forEach(read -> read.cancel(false));
    requested.clear();
    buffer.close();
  }

  private void requestBlock(IoAccount account) {
    if (store.getDiskBytes(nextIndex) == 0) {
      skippedIndexes.set(nextIndex);
    } else {
      requested.put(nextIndex, store.readBlock(nextIndex, account));
    }
    requestedBytes += store.getDiskBytes(nextIndex++);
  }
}

package dev.trivet.exchange;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.IdentityHashMap;
import java.util.function.Consumer;

/**
 * Charges queued blocks that are larger than a batch to the memory pool. Queues share a block's
 * array, so it is charged once, until the last of them has released it.
 */
final class OversizedBlocks {
  private static final int MAX_UNCHARGED_BYTES = 512 << 10;

  private final ExchangeMemory memory;
  private final Consumer<TrivetException> onFailure;
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>(0);
  private long totalBytes;
  private boolean closed;

  /** {@code onFailure} must end the query. It runs if {@code memory} cannot cover a block. */
  OversizedBlocks(ExchangeMemory memory, Consumer<TrivetException> onFailure) {
    this.memory = memory;
    this.onFailure = onFailure;
  }

  static boolean isOversized(int blockBytes) {
    return blockBytes > MAX_UNCHARGED_BYTES;
  }

  /** Call before {@code block} enters a queue. It never waits, so an event loop may call it. */
  void retainBlock(byte[] block) {
    if (isOversized(block.length) && !tryAddReference(block)) {
      onFailure.accept(
          new TrivetException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: memory_bytes has no room for a row of %d bytes in an exchange"
                  .formatted(block.length)));
    }
  }

  /** Undoes one {@link #retainBlock}. */
  void releaseBlock(byte[] block) {
    if (isOversized(block.length)) {
      removeReference(block);
    }
  }

  /** Releases the memory. Later calls charge nothing. */
  synchronized void close() {
    closed = true;
    referenceCounts.clear();
    memory.close();
  }

  private synchronized boolean tryAddReference(byte[] block) {
    if (closed || referenceCounts.merge(block, 1, Integer::sum) > 1) {
      return true;
    }
    totalBytes += block.length;
    return memory.tryResizeWorkingSet(totalBytes);
  }

  private synchronized void removeReference(byte[] block) {
    if (!closed && referenceCounts.merge(block, -1, Integer::sum) == 0) {
      referenceCounts.remove(block);
      totalBytes -= block.length;
      memory.resize(Math.min(totalBytes, memory.getBytes()));
    }
  }
}

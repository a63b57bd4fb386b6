package dev.trivet.exchange;

/** Charges the {@link SendQueues} of one attempt to the memory pool, up to a limit. */
final class QueueMemory {
  /** The pool is shared by all lanes, so the reservation changes only in steps of this size. */
  private static final long STEP_BYTES = 2L * BlockWriter.MAX_BLOCK_BYTES;

  /** Covers a block's array header and queue entry. */
  private static final int BLOCK_OVERHEAD_BYTES = 32;

  private final ExchangeMemory memory;
  private long maxBytes;
  private long usedBytes;

  QueueMemory(ExchangeMemory memory, long maxBytes) {
    this.memory = memory;
    this.maxBytes = maxBytes;
  }

  synchronized boolean tryReserveBytes(int blockBytes) {
    long bytes = usedBytes + blockBytes + BLOCK_OVERHEAD_BYTES;
    if (bytes > maxBytes
        || (bytes > memory.getBytes()
            && !memory.tryResizeWithoutPreemption(Math.min(maxBytes, bytes + STEP_BYTES)))) {
      return false;
    }
    usedBytes = bytes;
    return true;
  }

  /** It never waits, so an event loop may call it. */
  synchronized void releaseBytes(int blockBytes) {
    usedBytes -= blockBytes + BLOCK_OVERHEAD_BYTES;
    if (usedBytes + 2 * STEP_BYTES < memory.getBytes()) {
      memory.resize(usedBytes + STEP_BYTES);
    }
  }

  /** Releases what no queued block needs. */
  synchronized void trimReservation() {
    if (usedBytes < memory.getBytes()) {
      memory.resize(usedBytes);
    }
  }

  /** Releases the memory. Later calls charge nothing. */
  synchronized void close() {
    maxBytes = 0;
    memory.close();
  }
}

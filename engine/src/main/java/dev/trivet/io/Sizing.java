package dev.trivet.io;

/**
 * Derives a node's buffer sizes, request sizes and limits from its hardware, so that the same code
 * suits a worker with one lane and 48 MB and one with 16 lanes and 48 GB.
 *
 * @param memoryBytes the limit of the node's memory pool
 */
public record Sizing(long memoryBytes, int laneCount) {
  private static final long MIN_BUFFER_POOL_BYTES = 16_000_000;
  private static final double BUFFER_POOL_FRACTION = 0.05;

  /** Returns the size of the exchange and I/O buffers together, which lie outside the pool. */
  public long getBufferPoolBytes() {
    return Math.max(MIN_BUFFER_POOL_BYTES, (long) (memoryBytes * BUFFER_POOL_FRACTION));
  }
}

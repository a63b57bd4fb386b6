package dev.trivet.execution;

import dev.trivet.exchange.ExchangeMemory;

/** One operator's share of a worker's memory pool. */
public interface MemoryReservation extends ExchangeMemory {
  /** Sets the size if the query's grant allows it. On false, the operator must spill or flush. */
  boolean tryResize(long bytes);

  @Override
  default boolean tryResizeWithoutPreemption(long bytes) {
    return tryResize(bytes);
  }

  /**
   * Sets the size of a working set that cannot spill, using the pool's headroom if necessary.
   *
   * @throws dev.trivet.columnar.TrivetException with OUT_OF_MEMORY if the pool stays exhausted for
   *     2 s
   */
  @Override
  void resize(long bytes);

  /** Like {@link #tryResize}, but may use the headroom. For a peak that involves no waiting. */
  default boolean tryResizeBriefly(long bytes) {
    return tryResize(bytes);
  }

  /**
   * Like {@link #tryResize}, for memory that only saves time. It takes none from other queries,
   * evicts only packed pages, which cost no disk read, and fails once queries hold half of what
   * they may.
   */
  default boolean tryResizeOptional(long bytes) {
    return tryResize(bytes);
  }

  /**
   * Like {@link #tryResizeWorkingSet}, but within the query's grant. For state that is no larger
   * than the working set with which it would spill.
   */
  default boolean tryResizeInHeadroom(long bytes) {
    return tryResize(bytes);
  }

  /** Like {@link #resize}, but returns false at once if the pool is exhausted. */
  @Override
  default boolean tryResizeWorkingSet(long bytes) {
    return tryResize(bytes);
  }

  @Override
  long getBytes();

  /** Releases the memory. The reservation may be resized again. */
  @Override
  void close();
}

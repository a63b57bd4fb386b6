package dev.trivet.exchange;

/** The part of a node's memory pool to which an exchange charges its queued blocks. */
public interface ExchangeMemory extends AutoCloseable {
  long getBytes();

  /**
   * Returns false unless the query's grant has {@code bytes} free, or can evict them from the
   * cache.
   */
  boolean tryResizeWithoutPreemption(long bytes);

  void resize(long bytes);

  /** Returns false if the pool lacks {@code bytes}. */
  boolean tryResizeWorkingSet(long bytes);

  @Override
  void close();
}

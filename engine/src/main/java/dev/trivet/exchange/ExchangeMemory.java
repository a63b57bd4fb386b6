package dev.trivet.exchange;

/** The part of a node's memory pool to which an exchange charges its oversized blocks. */
public interface ExchangeMemory extends AutoCloseable {
  long getBytes();

  void resize(long bytes);

  /** Returns false if the pool lacks {@code bytes}. */
  boolean tryResizeWorkingSet(long bytes);

  @Override
  void close();
}

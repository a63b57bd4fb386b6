package dev.trivet.columnar;

/**
 * A consumer of batches, used by one thread at a time. Calls may block for I/O or backpressure. An
 * operator is a sink that pushes into another sink.
 */
public interface BatchSink {
  /** Consumes a batch of any positive row count. The batch is valid only during the call. */
  void accept(Batch batch);

  /** Ends the input. An operator emits what it holds and then finishes its downstream sink. */
  void finish();

  /** Returns false once further input would be discarded, so that a scan can stop early. */
  default boolean needsInput() {
    return true;
  }
}

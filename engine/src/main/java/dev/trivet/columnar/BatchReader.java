package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** A source of batches, used by one thread at a time. */
public interface BatchReader extends AutoCloseable {
  /** Returns the next non-empty batch, valid until the next call, or null at the end. */
  @Nullable Batch read();

  /** Pushes the remaining batches into {@code sink}, without finishing it. */
  default void transferTo(BatchSink sink) {
    Batch batch;
    while (sink.needsInput() && (batch = read()) != null) {
      sink.accept(batch);
    }
  }

  @Override
  default void close() {}
}

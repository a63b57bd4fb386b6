package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates its sink, which may block, when the first batch or the end arrives. */
final class DeferredSink implements BatchSink {
  private final Supplier<BatchSink> factory;
  private @Nullable BatchSink sink;

  DeferredSink(Supplier<BatchSink> factory) {
    this.factory = factory;
  }

  @Override
  public void accept(Batch batch) {
    getSink().accept(batch);
  }

  @Override
  public void finish() {
    getSink().finish();
  }

  @Override
  public boolean needsInput() {
    return sink == null || sink.needsInput();
  }

  private BatchSink getSink() {
    if (sink == null) {
      sink = factory.get();
    }
    return sink;
  }
}

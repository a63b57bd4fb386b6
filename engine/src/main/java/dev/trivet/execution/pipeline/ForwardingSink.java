package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;

/** The base of operators that hold no rows. Without overrides it passes everything on. */
class ForwardingSink implements BatchSink {
  final BatchSink downstream;

  ForwardingSink(BatchSink downstream) {
    this.downstream = downstream;
  }

  /** Returns a sink for one of several inputs of {@code sink}, which the caller finishes. */
  static BatchSink withoutFinish(BatchSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void finish() {}
    };
  }

  @Override
  public void accept(Batch batch) {
    downstream.accept(batch);
  }

  @Override
  public void finish() {
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }
}

package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.io.Futures;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/** Passes each batch of any thread to a lane's sink that is free. The caller finishes the sinks. */
final class SinkPool implements BatchSink {
  private final Deque<BatchSink> freeSinks;
  private final Semaphore permits;
  private volatile boolean needsInput = true;

  SinkPool(List<BatchSink> sinks) {
    freeSinks = new ConcurrentLinkedDeque<>(sinks);
    permits = new Semaphore(sinks.size());
  }

  @Override
  public void accept(Batch batch) {
    Futures.acquirePermits(permits, 1);
    BatchSink sink = freeSinks.pop();
    if (sink.needsInput()) {
      sink.accept(batch);
    }
    // A lane refuses input only once the task's output is sufficient.
    if (!sink.needsInput()) {
      needsInput = false;
    }
    freeSinks.push(sink);
    permits.release();
  }

  @Override
  public void finish() {}

  @Override
  public boolean needsInput() {
    return needsInput;
  }
}

package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Derives the sinks of all lanes of a pipeline. */
public final class LaneSinks {
  private LaneSinks() {}

  /** Returns an operator of its own in front of each of {@code sinks}. */
  static List<BatchSink> wrapEach(List<BatchSink> sinks, UnaryOperator<BatchSink> factory) {
    List<BatchSink> operators = new ArrayList<>(sinks.size());
    for (BatchSink sink : sinks) {
      operators.add(factory.apply(sink));
    }
    return operators;
  }

  /** Returns {@code sinks}, of which the last to finish then runs {@code action}. */
  public static List<BatchSink> runAfterFinish(List<BatchSink> sinks, Runnable action) {
    AtomicInteger openCount = new AtomicInteger(sinks.size());
    return wrapEach(
        sinks,
        sink ->
            new ForwardingSink(sink) {
              @Override
              public void finish() {
                downstream.finish();
                if (openCount.decrementAndGet() == 0) {
                  action.run();
                }
              }
            });
  }

  /** Returns sinks that need no input. */
  static List<BatchSink> createFullSinks(int laneCount) {
    return Collections.nCopies(
        laneCount,
        new BatchSink() {
          @Override
          public void accept(Batch batch) {}

          @Override
          public void finish() {}

          @Override
          public boolean needsInput() {
            return false;
          }
        });
  }

  /** Returns a sink that any threads may use at once. The caller finishes {@code sink}. */
  static BatchSink serializeCalls(BatchSink sink) {
    return new ForwardingSink(sink) {
      private volatile boolean needsInput = sink.needsInput();

      @Override
      public synchronized void accept(Batch batch) {
        downstream.accept(batch);
        needsInput = downstream.needsInput();
      }

      @Override
      public void finish() {}

      @Override
      public boolean needsInput() {
        return needsInput;
      }
    };
  }
}

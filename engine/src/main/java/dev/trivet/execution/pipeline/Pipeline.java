package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import java.util.List;

/** A prepared plan node. It must be run exactly once, because peers wait for its exchanges. */
interface Pipeline {
  /**
   * Pushes each row into one of {@code sinks}, and returns when all are finished. There is one sink
   * for each lane. They are finished on different threads, so they may wait for one another.
   */
  void run(List<BatchSink> sinks);
}

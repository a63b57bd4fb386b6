package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;

/** A prepared plan node. It must be run exactly once, because peers wait for its exchanges. */
interface Pipeline {
  /** Pushes all rows into {@code sink} on the calling thread, and then finishes it. */
  void run(BatchSink sink);
}

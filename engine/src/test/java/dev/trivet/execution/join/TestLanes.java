package dev.trivet.execution.join;

import dev.trivet.execution.ThreadScope;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

final class TestLanes {
  private TestLanes() {}

  /** Runs {@code task} for each lane on a thread of its own, and throws the first error. */
  static void runLanes(int laneCount, IntConsumer task) {
    ThreadScope threads = new ThreadScope();
    threads.run(
        () -> IntStream.range(0, laneCount).forEach(lane -> threads.fork(() -> task.accept(lane))));
  }
}

package dev.trivet.execution.join;

import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.ThreadScope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

final class TestLanes {
  private TestLanes() {}

  /** Each input pushes one lane's rows into a sink, and finishes it. */
  static void runJoin(
      JoinSpec spec,
      OperatorContext context,
      int laneCount,
      BatchSink output,
      ObjIntConsumer<BatchSink> buildInput,
      ObjIntConsumer<BatchSink> probeInput) {
    CompletableFuture<ProbeGroup> group = new CompletableFuture<>();
    List<BatchSink> builders =
        JoinBuilder.create(
            spec,
            context,
            laneCount,
            build -> group.complete(new ProbeGroup(spec, build, context, laneCount)));
    runLanes(
        laneCount,
        lane -> {
          buildInput.accept(builders.get(lane), lane);
          probeInput.accept(group.join().openProber(output), lane);
        });
  }

  /** Runs {@code task} for each lane on a thread of its own, and throws the first error. */
  static void runLanes(int laneCount, IntConsumer task) {
    ThreadScope threads = new ThreadScope();
    threads.run(
        () -> IntStream.range(0, laneCount).forEach(lane -> threads.fork(() -> task.accept(lane))));
  }
}

package dev.trivet.execution;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.Futures;
import dev.trivet.io.cpu.TimeSlice;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator's lanes finish it together. The lane that arrives last leads: it runs sequential
 * code, which hands steps to all lanes. If a lane fails, the others wait until they are
 * interrupted, as their {@link ThreadScope} does.
 */
public final class LaneTeam {
  /** A task for all lanes, or with no task the end of the leader's work. */
  private record Step(
      @Nullable IntConsumer task,
      AtomicInteger runningCount,
      CompletableFuture<Void> completion,
      CompletableFuture<Step> next) {}

  private final int laneCount;
  private final AtomicInteger arrivedCount = new AtomicInteger();
  private volatile CompletableFuture<Step> nextStep = new CompletableFuture<>();
  private int leaderLane;

  public LaneTeam(int laneCount) {
    this.laneCount = laneCount;
  }

  public int getLaneCount() {
    return laneCount;
  }

  /** Each lane calls this once. Returns after the last one has run its {@code leaderTask}. */
  public void joinTeam(int lane, Runnable leaderTask) {
    CompletableFuture<Step> pending = recordArrival();
    if (pending == null) {
      leaderLane = lane;
      leaderTask.run();
      publishStep(null);
      return;
    }
    for (Step step = Futures.await(pending); step.task != null; step = Futures.await(pending)) {
      pending = step.next;
      runStep(step, lane);
    }
  }

  /** Runs {@code task} on each lane's own thread, with its index. Only the leader may call this. */
  public void runOnAllLanes(IntConsumer task) {
    Step step = publishStep(task);
    runStep(step, leaderLane);
    Futures.await(step.completion);
  }

  /**
   * Passes each index below {@code count} to some lane's task. Only the leader may call this.
   *
   * @param taskFactory called once by each lane that gets an index
   */
  public void forEachIndex(int count, Supplier<IntConsumer> taskFactory) {
    AtomicInteger nextIndex = new AtomicInteger();
    IntConsumer loop =
        _ -> {
          IntConsumer task = null;
          for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
            TimeSlice.checkpoint();
            task = task == null ? taskFactory.get() : task;
            task.accept(index);
          }
        };
    if (count > 1) {
      runOnAllLanes(loop);
    } else {
      loop.accept(leaderLane);
    }
  }

  /** Returns the first step, or null to the leader. */
  private @Nullable CompletableFuture<Step> recordArrival() {
    CompletableFuture<Step> firstStep = nextStep;
    return arrivedCount.incrementAndGet() == laneCount ? null : firstStep;
  }

  private Step publishStep(@Nullable IntConsumer task) {
    Step step =
        new Step(
            task,
            new AtomicInteger(laneCount),
            new CompletableFuture<>(),
            new CompletableFuture<>());
    CompletableFuture<Step> current = nextStep;
    nextStep = step.next;
    current.complete(step);
    return step;
  }

  private static void runStep(Step step, int lane) {
    requireNonNull(step.task).accept(lane);
    if (step.runningCount.decrementAndGet() == 0) {
      step.completion.complete(null);
    }
  }
}

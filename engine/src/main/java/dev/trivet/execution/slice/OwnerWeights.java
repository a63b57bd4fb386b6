package dev.trivet.execution.slice;

import dev.trivet.exchange.PeerMessages;
import dev.trivet.io.Futures;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Each task's share of the codes of each slice. A task whose scan of a slice took longer than the
 * mean owns less of a later one. All tasks derive the same shares, from one reduction for each
 * slice.
 */
public final class OwnerWeights {
  /** The limits of a share, relative to the planned one. */
  private static final double MIN_FACTOR = 0.05;

  private static final double MAX_FACTOR = 3;

  /** No join or exchange has this tag, and the planner's are not negative. */
  private static final int TAG = -1;

  private final double[] plannedWeights;
  private final int lag;
  private final List<CompletableFuture<double[]>> weightsByPosition = new ArrayList<>();

  /** Must be called by all tasks. {@code openCount} is the number of slices that this one opens. */
  public OwnerWeights(
      TaskLayout layout,
      int sliceCount,
      int openCount,
      boolean followsProgress,
      PeerMessages peers) {
    plannedWeights = new double[layout.getTaskCount()];
    Arrays.stream(layout.hashTasks()).forEach(task -> plannedWeights[task]++);
    lag =
        followsProgress
            ? (int) peers.reduceValues(TAG, new long[] {openCount}, Math::max)[0]
            : sliceCount;
    for (int position = 0; position < sliceCount; position++) {
      weightsByPosition.add(
          position < lag
              ? CompletableFuture.completedFuture(plannedWeights)
              : new CompletableFuture<>());
    }
  }

  /** Returns the shares of the slice that starts at {@code position}, in any unit. */
  public double[] awaitWeights(int position) {
    return Futures.await(weightsByPosition.get(position));
  }

  /** Must be called by all tasks at the end of each slice, with the messages of that slice. */
  public void recordScanTime(int position, long scanNanos, PeerMessages peers) {
    if (position + lag >= weightsByPosition.size()) {
      return;
    }
    long[] local = new long[plannedWeights.length];
    local[peers.getLocalTask()] = Math.max(1, scanNanos);
    long[] times = peers.reduceValues(TAG, local, Long::sum);
    double meanTime = (double) Arrays.stream(times).sum() / times.length;
    double[] previous = awaitWeights(position);
    double scale = Arrays.stream(plannedWeights).sum() / Arrays.stream(previous).sum();
    double[] weights = new double[times.length];
    Arrays.setAll(
        weights,
        task ->
            Math.clamp(
                previous[task] * scale * meanTime / times[task],
                MIN_FACTOR * plannedWeights[task],
                MAX_FACTOR * plannedWeights[task]));
    weightsByPosition.get(position + lag).complete(weights);
  }
}

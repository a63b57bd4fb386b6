package dev.trivet.exchange;

import dev.trivet.io.Sizing;
import dev.trivet.plan.Routing;

/**
 * The messages with which a large exchange moves its rows, for the planner. It assumes that a
 * pipeline's input and output exchange share the budgets.
 */
public record RoutePrediction(int messageBytes, int hopCount) {
  private static final double BUDGET_SHARE = 0.5;

  /** Predicts a repartition from {@code workerCount} workers of {@code sizing}. */
  public static RoutePrediction predictRepartition(
      Sizing sizing, int workerCount, int targetCount, int minDirectBlockBytes) {
    int blockBytes =
        Math.min(
            divideBudget(sizing.getExchangeBlockBudgetBytes(), sizing.laneCount() * targetCount),
            divideBudget(
                sizing.getExchangeWindowBudgetBytes(), MessageSender.MIN_WINDOW * workerCount));
    WorkerGrid grid = new WorkerGrid(workerCount);
    boolean isDirect =
        blockBytes >= PartitionedExchange.getMinFullBlockBytes(minDirectBlockBytes)
            && Routing.hasFullMesh(workerCount, sizing.laneCount());
    return isDirect || !grid.isWorthwhile((long) workerCount * targetCount)
        ? new RoutePrediction(blockBytes, 1)
        : new RoutePrediction(
            predictForwardingBytes(sizing, grid.getEdgeCount(), MessageSender.MIN_WINDOW), 2);
  }

  /** Predicts an all-gather, in which every link carries one copy. */
  public static RoutePrediction predictBroadcast(Sizing sizing, int workerCount) {
    long budgetBytes = sizing.getExchangeWindowBudgetBytes();
    int radix = getBroadcastRadix(sizing, workerCount);
    int edgeCount = ForwardingGraph.createAllGather(workerCount, 0, radix).outputs().size();
    int window = BroadcastExchange.getWindow(budgetBytes, edgeCount);
    return new RoutePrediction(predictForwardingBytes(sizing, edgeCount, window), 1);
  }

  /** Returns the radix of an all-gather among {@code workerCount} workers of {@code sizing}. */
  public static int getBroadcastRadix(Sizing sizing, int workerCount) {
    return BroadcastExchange.getRadix(sizing.getExchangeWindowBudgetBytes(), workerCount);
  }

  private static int predictForwardingBytes(Sizing sizing, int edgeCount, int window) {
    long budgetBytes = sizing.getExchangeWindowBudgetBytes();
    return Math.min(
        Forwarder.getMaxMessageBytes(budgetBytes),
        divideBudget(
            budgetBytes, Forwarder.getLeasedMessageCount(edgeCount, window, sizing.laneCount())));
  }

  private static int divideBudget(long budgetBytes, int blockCount) {
    return Math.clamp(
        (long) (budgetBytes * BUDGET_SHARE) / blockCount,
        BlockWriter.MIN_BLOCK_BYTES,
        BlockWriter.MAX_BLOCK_BYTES);
  }
}

package dev.trivet.exchange;

import dev.trivet.io.Sizing;
import dev.trivet.plan.Routing;

/**
 * The messages with which a large exchange moves its rows, for the planner. It assumes that a
 * pipeline's input and output exchange share the budgets.
 */
public record RoutePrediction(int messageBytes, int hopCount) {
  private static final double BUDGET_SHARE = BufferBudget.SHARED_FRACTION / 2;

  /** Predicts a repartition from {@code workerCount} workers of {@code sizing}. */
  public static RoutePrediction predictRepartition(
      Sizing sizing, int workerCount, int targetCount, int minDirectBlockBytes) {
    int blockBytes =
        Math.min(
            divideBudget(sizing.getExchangeBlockBudgetBytes(), sizing.laneCount() * targetCount),
            divideBudget(
                sizing.getExchangeWindowBudgetBytes(), Messenger.MIN_WINDOW * workerCount));
    WorkerGrid grid = new WorkerGrid(workerCount);
    boolean isDirect =
        blockBytes >= PartitionedExchange.getMinFullBlockBytes(minDirectBlockBytes)
            && Routing.hasFullMesh(workerCount, sizing.laneCount());
    return isDirect || !grid.isWorthwhile((long) workerCount * targetCount)
        ? new RoutePrediction(blockBytes, 1)
        : new RoutePrediction(
            predictRelayBytes(sizing, grid.getEdgeCount(), Messenger.MIN_WINDOW), 2);
  }

  /** Predicts an all-gather, in which every link carries one copy. */
  public static RoutePrediction predictBroadcast(Sizing sizing, int workerCount) {
    int edgeCount = countBroadcastEdges(workerCount);
    return new RoutePrediction(predictRelayBytes(sizing, edgeCount, BroadcastExchange.WINDOW), 1);
  }

  /** Returns the number of workers to which each one sends in an all-gather. */
  public static int countBroadcastEdges(int workerCount) {
    return RelayGraph.createAllGather(workerCount, 0).outputs().size();
  }

  private static int predictRelayBytes(Sizing sizing, int edgeCount, int window) {
    long budgetBytes = sizing.getExchangeWindowBudgetBytes();
    return Math.min(
        Relay.getMaxMessageBytes(budgetBytes),
        divideBudget(
            budgetBytes, Relay.getLeasedMessageCount(edgeCount, window, sizing.laneCount())));
  }

  private static int divideBudget(long budgetBytes, int blockCount) {
    return Math.clamp(
        (long) (budgetBytes * BUDGET_SHARE) / blockCount,
        BlockWriter.MIN_BLOCK_BYTES,
        BlockWriter.MAX_BLOCK_BYTES);
  }
}

package dev.trivet.exchange;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a partitioned exchange's small blocks to their tasks over a {@link WorkerGrid}. They cross
 * two links, but share their messages with the blocks of other tasks.
 */
final class GridRoute implements Relay.Distributor {
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** An edge has a buffer, a window, and its part of what waits for local receivers. */
  private static final double MESSAGES_PER_EDGE =
      1 + Messenger.MIN_WINDOW + 1.0 / Relay.EDGES_PER_UNREAD_MESSAGE;

  private final Attempt attempt;
  private final WorkerGrid grid;
  private final BufferBudget.Share share;
  private final Map<Integer, Inbox> inboxes;
  private final Map<Integer, Integer> deliveredCounts = new HashMap<>();
  private final Relay relay;

  GridRoute(
      Attempt attempt,
      Messenger messenger,
      int channelId,
      BufferBudget.Share share,
      Map<Integer, Inbox> inboxes) {
    this.attempt = attempt;
    this.share = share;
    this.inboxes = inboxes;
    grid = new WorkerGrid(attempt.getWorkerIds().size());
    relay =
        new Relay(
            attempt,
            messenger,
            channelId,
            grid.createGraph(attempt.getLocalWorker()),
            Messenger.MIN_WINDOW,
            this);
  }

  /**
   * Returns whether an exchange has enough streams for the grid, whose every edge costs a message
   * even without rows. All workers get the same result.
   */
  static boolean isWorthwhile(Attempt attempt, int targetCount) {
    int workerCount = attempt.getWorkerIds().size();
    long streamCount = (long) attempt.getLayout().getTaskCount() * targetCount;
    return workerCount > 1
        && streamCount > 2L * workerCount * new WorkerGrid(workerCount).getEdgeCount();
  }

  Relay getRelay() {
    return relay;
  }

  @Override
  public void distributeBlocks(byte[] payload, List<RelayGraph.Edge> edges) {
    ByteBuffer blocks = Blocks.wrap(payload);
    for (int start = 0, end = 0; start < payload.length; start = end) {
      int task = Blocks.getAddress(blocks, start);
      while (end < payload.length && Blocks.getAddress(blocks, end) == task) {
        end += Blocks.getLength(blocks, end);
      }
      Inbox inbox = inboxes.get(task);
      if (inbox == null) {
        int worker = grid.getNextWorker(attempt.getLocalWorker(), attempt.getTaskWorker(task));
        relay.forwardBlocks(worker, payload, start, end - start);
      } else {
        deliveredCounts.merge(task, 1, Integer::sum);
        relay.deliverBlocks(
            inbox,
            end - start == payload.length ? payload : Arrays.copyOfRange(payload, start, end));
      }
    }
  }

  /** The edges use the windows of the direct streams, which are empty while blocks are small. */
  @Override
  public int acquireMessageBytes() {
    return Math.clamp(
        (int) (share.acquireWindowBytes() / (grid.getEdgeCount() * MESSAGES_PER_EDGE)),
        BufferBudget.MIN_BLOCK_BYTES,
        MAX_MESSAGE_BYTES);
  }

  @Override
  public void endDistribution() {
    inboxes.forEach((task, inbox) -> inbox.addSourceCount(deliveredCounts.getOrDefault(task, 0)));
  }
}

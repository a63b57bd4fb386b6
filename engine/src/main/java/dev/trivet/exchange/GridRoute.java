package dev.trivet.exchange;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a partitioned exchange's small blocks to their tasks over a {@link WorkerGrid}. They cross
 * two links, but share their messages with the blocks of other tasks.
 */
final class GridRoute implements Relay.Distributor {
  private final Attempt attempt;
  private final WorkerGrid grid;
  private final Map<Integer, Inbox> inboxes;
  private final Map<Integer, Integer> deliveredCounts = new HashMap<>();
  private final Relay relay;

  GridRoute(Attempt attempt, Messenger messenger, int channelId, Map<Integer, Inbox> inboxes) {
    this.attempt = attempt;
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

  Relay getRelay() {
    return relay;
  }

  @Override
  public void distributeBlocks(byte[] payload, List<RelayGraph.Edge> edges) {
    for (int start = 0, end = 0; start < payload.length; start = end) {
      int task = Blocks.getAddress(payload, start);
      while (end < payload.length && Blocks.getAddress(payload, end) == task) {
        end += Blocks.getLength(payload, end);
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

  @Override
  public void endDistribution() {
    inboxes.forEach((task, inbox) -> inbox.addSourceCount(deliveredCounts.getOrDefault(task, 0)));
  }
}

package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.io.Wait;
import java.util.List;
import java.util.Map;

/** Sends every task's rows to every worker, over a tree or an all-gather {@link RelayGraph}. */
final class BroadcastExchange implements Exchange, Relay.Distributor {
  static final int WINDOW = 4;

  /** The size up to which a tree's inner workers send their copies in a negligible time. */
  private static final long MAX_TREE_BYTES = 16 << 10;

  private final Attempt attempt;
  private final int exchangeId;
  private final RowLayout layout;
  private final boolean usesTree;
  private final Inbox inbox;
  private final Relay relay;
  private long deliveredCount;

  /** The worker that made the latest message's last block, or this one if it had none. */
  private int lastOrigin;

  BroadcastExchange(Attempt attempt, Messenger messenger, ExchangeSpec spec, long estimatedBytes) {
    this.attempt = attempt;
    exchangeId = spec.id();
    lastOrigin = attempt.getLocalWorker();
    layout = new RowLayout(spec.fields());
    usesTree = estimatedBytes <= MAX_TREE_BYTES;
    int workerCount = attempt.getWorkerIds().size();
    RelayGraph graph =
        usesTree
            ? RelayGraph.createTree(workerCount, attempt.getLocalWorker())
            : RelayGraph.createAllGather(workerCount, attempt.getLocalWorker());
    inbox = new Inbox(attempt.createSignal(), Wait.INPUT, 1, () -> {});
    relay = new Relay(attempt, messenger, exchangeId, graph, WINDOW, this);
  }

  @Override
  public List<BatchSink> openSenders(int task) {
    return attempt.createLanes(lane -> openSender(relay.getLaneInput(task, lane)));
  }

  private BatchSink openSender(Relay.LaneInput input) {
    BlockWriter.Output output =
        new BlockWriter.Output() {
          @Override
          public int acquireBlockBytes(int requestedBytes) {
            return Math.min(requestedBytes, relay.acquireMessageBytes());
          }

          @Override
          public void emitBlock(int target, byte[] block, boolean isLast) {
            Blocks.setAddress(block, attempt.getLocalWorker());
            input.addBlock(attempt.encodeBlock(block, layout));
          }
        };
    BlockWriter writer = new BlockWriter(layout, 1, 0, output);
    return new Sender(layout, null, writer, input::finish);
  }

  @Override
  public List<BatchReader> openReceivers(int task) {
    return attempt.openReaders(layout, inbox);
  }

  @Override
  public Map<Integer, Channel> getChannels() {
    return Map.of(exchangeId, relay);
  }

  @Override
  public void discardInput() {
    inbox.discard();
  }

  @Override
  public boolean isComplete() {
    return relay.isComplete();
  }

  @Override
  public void distributeBlocks(byte[] payload, List<RelayGraph.Edge> edges) {
    lastOrigin = attempt.getLocalWorker();
    for (int offset = 0; offset < payload.length; offset += Blocks.getLength(payload, offset)) {
      lastOrigin = Blocks.getAddress(payload, offset);
      for (RelayGraph.Edge edge : edges) {
        if (usesTree || isBeforeOrigin(edge.worker(), lastOrigin)) {
          relay.forwardBlocks(edge.worker(), payload, offset, Blocks.getLength(payload, offset));
        }
      }
    }
    if (payload.length > 0) {
      deliveredCount++;
      attempt.runForWorker(lastOrigin, () -> relay.deliverBlocks(inbox, payload));
    }
  }

  @Override
  public void endDistribution() {
    attempt.runForWorker(lastOrigin, () -> inbox.addSourceCount(deliveredCount));
  }

  /** In an all-gather, a block moves forward around the ring of workers, and never completes it. */
  private boolean isBeforeOrigin(int nextWorker, int origin) {
    int workerCount = attempt.getWorkerIds().size();
    return Math.floorMod(nextWorker - origin, workerCount)
        > Math.floorMod(attempt.getLocalWorker() - origin, workerCount);
  }
}

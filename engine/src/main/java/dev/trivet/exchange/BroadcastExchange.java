package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * Sends every task's rows to every worker, over a tree or an all-gather {@link ForwardingGraph}.
 */
final class BroadcastExchange implements Exchange, Forwarder.Distributor {
  private static final int RADIX = 4;
  private static final int MIN_WINDOW = 4;
  private static final int MAX_WINDOW = 32;

  /** Windows beyond the minimum take at most this part of the budget. */
  private static final int BUDGET_DIVISOR = 16;

  /** The size up to which a tree's inner workers send their copies in a negligible time. */
  private static final long MAX_TREE_BYTES = 16 << 10;

  private final Attempt attempt;
  private final int exchangeId;
  private final RowLayout layout;
  private final boolean usesTree;
  private final Inbox inbox;
  private final Forwarder forwarder;
  private long deliveredCount;

  BroadcastExchange(
      Attempt attempt, MessageSender messageSender, ExchangeSpec spec, long estimatedBytes) {
    this.attempt = attempt;
    exchangeId = spec.id();
    layout = new RowLayout(spec.fields());
    usesTree = estimatedBytes <= MAX_TREE_BYTES;
    int workerCount = attempt.getWorkerIds().size();
    long budgetBytes = attempt.getBudgets().windows().getTotalBytes();
    ForwardingGraph graph =
        usesTree
            ? ForwardingGraph.createTree(workerCount, attempt.getLocalWorker())
            : ForwardingGraph.createAllGather(
                workerCount, attempt.getLocalWorker(), attempt.getOptions().broadcastRadix());
    inbox = new Inbox(attempt.createSignal(), 1, () -> {});
    int window = getWindow(budgetBytes, graph.outputs().size());
    forwarder = new Forwarder(attempt, messageSender, exchangeId, graph, window, this);
  }

  /** All edges are direct if the budget has their windows, since three may not fill a link. */
  static int getRadix(long budgetBytes, int workerCount) {
    return getWindow(budgetBytes, workerCount) > MIN_WINDOW ? Math.max(RADIX, workerCount) : RADIX;
  }

  /** Returns the messages in flight on an edge. */
  static int getWindow(long budgetBytes, int edgeCount) {
    return Math.clamp(
        budgetBytes / BUDGET_DIVISOR / Math.max(1, edgeCount) / BlockWriter.MAX_BLOCK_BYTES,
        MIN_WINDOW,
        MAX_WINDOW);
  }

  @Override
  public List<BatchSink> openSenders(int task) {
    return attempt.createLanes(lane -> openSender(forwarder.getLaneInput(task, lane)));
  }

  private BatchSink openSender(Forwarder.LaneInput input) {
    BlockWriter.Output output =
        new BlockWriter.Output() {
          @Override
          public int acquireBlockBytes(int requestedBytes) {
            return Math.min(requestedBytes, forwarder.acquireMessageBytes());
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
    return Map.of(exchangeId, forwarder);
  }

  @Override
  public void discardInput() {
    inbox.discard();
  }

  @Override
  public boolean isComplete() {
    return forwarder.isComplete();
  }

  @Override
  public void distributeBlocks(byte[] payload, List<ForwardingGraph.Edge> edges) {
    ByteBuffer blocks = Blocks.wrap(payload);
    for (int offset = 0; offset < payload.length; offset += Blocks.getLength(blocks, offset)) {
      for (ForwardingGraph.Edge edge : edges) {
        if (usesTree || isBeforeOrigin(edge.worker(), Blocks.getAddress(blocks, offset))) {
          forwarder.forwardBlocks(edge.worker(), payload, offset, Blocks.getLength(blocks, offset));
        }
      }
    }
    if (payload.length > 0) {
      deliveredCount++;
      forwarder.deliverBlocks(inbox, payload);
    }
  }

  @Override
  public void endDistribution() {
    inbox.addSourceCount(deliveredCount);
  }

  /** In an all-gather, a block moves forward around the ring of workers, and never completes it. */
  private boolean isBeforeOrigin(int nextWorker, int origin) {
    int workerCount = attempt.getWorkerIds().size();
    return Math.floorMod(nextWorker - origin, workerCount)
        > Math.floorMod(attempt.getLocalWorker() - origin, workerCount);
  }
}

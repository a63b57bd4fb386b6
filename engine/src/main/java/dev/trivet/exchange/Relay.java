package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.Wait;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Forwards encoded {@link Blocks blocks} over a {@link RelayGraph}, and merges those for one edge
 * into large messages. It runs on whichever thread brings a payload or a credit.
 *
 * <p>An input's payload is accepted, and its credit returned, only while the local receivers and
 * the outputs that it feeds have room. An output sends when it has a full message or its inputs
 * have ended. The graph's edges depend on each other without a cycle, so none waits forever.
 */
final class Relay implements Channel {
  /**
   * Local receivers may leave one message unread for this many input edges, and at least a window.
   */
  private static final int EDGES_PER_UNREAD_MESSAGE = 4;

  /** Limits a message to this part of the budget, which a query's many relays share. */
  private static final int MESSAGES_PER_BUDGET = 200;

  /** Decides where blocks go. Its methods run under the relay's lock. */
  interface Distributor {
    /**
     * Passes each block to {@link #forwardBlocks}, over some of {@code edges}, or {@link
     * #deliverBlocks}.
     */
    void distributeBlocks(byte[] payload, List<RelayGraph.Edge> edges);

    /** Runs once, after the last call of {@link #distributeBlocks}. */
    void endDistribution();
  }

  /** The blocks of one local lane. Only that lane's thread calls it. */
  final class LaneInput {
    private final Input input = new Input();
    private final Signal signal = attempt.createSignal();
    private List<byte[]> blocks = new ArrayList<>();
    private long byteCount;

    /** Blocks while the relay has no room for a full message. */
    void addBlock(byte[] block) {
      blocks.add(block);
      byteCount += block.length;
      if (byteCount >= messageBytes / 2) {
        submitBlocks();
        signal.await(Wait.CREDITS, () -> isDrained(input));
      }
    }

    void finish() {
      if (!blocks.isEmpty()) {
        submitBlocks();
      }
      endLaneInput(input);
    }

    private void submitBlocks() {
      addArrival(input, new Arrival(blocks, signal::wakeAll), 0);
      blocks = new ArrayList<>();
      byteCount = 0;
    }
  }

  private record Arrival(List<byte[]> payloads, Runnable onAccept) {}

  /** The payloads from one other worker or one local lane. */
  private static final class Input {
    final Queue<Arrival> arrivals = new ArrayDeque<>(2);
    final List<RelayEdge> outputs = new ArrayList<>();
    final List<RelayGraph.Edge> edges = new ArrayList<>();
    int acceptedCount;
    int totalCount = -1;

    /** Set by a last message whose sender awaits all credits. Earlier ones may arrive after it. */
    boolean needsAllCredits;

    void connectOutput(RelayGraph.Edge edge, RelayEdge output) {
      output.addInput();
      outputs.add(output);
      edges.add(edge);
    }
  }

  private final Attempt attempt;
  private final Messenger messenger;
  private final Distributor distributor;
  private final BufferBudget.Lease lease;
  private final long budgetBytes;
  private final int unreadMessageCount;

  /** The most full messages that all lanes, edges and local receivers hold together. */
  private final int leasedMessageCount;

  private final Map<Integer, List<LaneInput>> laneInputs = new HashMap<>();
  private final Map<Integer, Input> workerInputs = new HashMap<>();
  private final Map<Integer, RelayEdge> outputs = new HashMap<>();

  private final Set<Inbox> inboxes = new HashSet<>();

  /** The inputs that have arrivals. */
  private final List<Input> waitingInputs = new ArrayList<>();

  private volatile int messageBytes = BlockWriter.MIN_BLOCK_BYTES;
  private volatile boolean complete;
  private int maxMessageBytes;
  private int openInputCount;
  private long unreadBytes;
  private boolean accepting;
  private boolean isShrinking;

  /** Creates a relay whose edges may each have {@code window} messages in flight. */
  Relay(
      Attempt attempt,
      Messenger messenger,
      int channelId,
      RelayGraph graph,
      int window,
      Distributor distributor) {
    this.attempt = attempt;
    this.messenger = messenger;
    this.distributor = distributor;
    for (int task : attempt.getLocalTasks()) {
      laneInputs.put(task, attempt.createLanes(_ -> new LaneInput()));
    }
    graph.inputWorkers().forEach(worker -> workerInputs.put(worker, new Input()));
    for (RelayGraph.Edge edge : graph.outputs()) {
      Messenger.Stream stream =
          new Messenger.Stream(channelId, attempt.getLocalWorker(), edge.worker());
      RelayEdge output =
          new RelayEdge(
              messenger,
              attempt.getOversizedBlocks(),
              stream,
              window,
              BufferBudget.RESERVE_BYTES / graph.outputs().size());
      laneInputs
          .values()
          .forEach(lanes -> lanes.forEach(lane -> lane.input.connectOutput(edge, output)));
      edge.inputWorkers()
          .forEach(worker -> getPart(workerInputs, worker).connectOutput(edge, output));
      outputs.put(edge.worker(), output);
    }
    int laneCount = laneInputs.size() * attempt.getLaneCount();
    openInputCount = laneCount + workerInputs.size();
    BufferBudget budget = attempt.getBudgets().windows();
    lease = attempt.createLease(budget);
    budgetBytes = budget.getTotalBytes();
    maxMessageBytes = getMaxMessageBytes(budgetBytes);
    unreadMessageCount = getUnreadMessageCount(outputs.size(), window);
    leasedMessageCount = getLeasedMessageCount(outputs.size(), window, laneCount);
  }

  static int getMaxMessageBytes(long budgetBytes) {
    return Math.clamp(
        budgetBytes / MESSAGES_PER_BUDGET,
        BlockWriter.MIN_BLOCK_BYTES,
        BlockWriter.MAX_BLOCK_BYTES);
  }

  /** An edge has a buffer and a window; a lane, one message that it fills and one that waits. */
  static int getLeasedMessageCount(int edgeCount, int window, int laneCount) {
    return edgeCount * (1 + window) + 2 * laneCount + getUnreadMessageCount(edgeCount, window) + 1;
  }

  LaneInput getLaneInput(int task, int lane) {
    return getPart(laneInputs, task).get(lane);
  }

  /** Adapts the message size to the budget, and returns it. Call when a buffer has become full. */
  synchronized int acquireMessageBytes() {
    return requestMessageBytes(Math.min(maxMessageBytes, messageBytes * BlockWriter.GROWTH_FACTOR));
  }

  /** Like {@link #acquireMessageBytes}, without the intermediate steps. */
  synchronized int acquireMaxMessageBytes() {
    return requestMessageBytes(maxMessageBytes);
  }

  private int requestMessageBytes(long requestedBytes) {
    messageBytes =
        (int)
            Math.max(
                Math.clamp(
                    BufferBudget.RESERVE_BYTES / leasedMessageCount,
                    BlockWriter.MIN_BLOCK_BYTES,
                    requestedBytes),
                lease.requestBytes(requestedBytes * leasedMessageCount) / leasedMessageCount);
    trimLease();
    return messageBytes;
  }

  /**
   * Limits the lease to {@code fraction} of the budget, and returns the excess without new input.
   */
  synchronized void limitLease(double fraction) {
    maxMessageBytes =
        Math.clamp(
            (long) (budgetBytes * fraction) / leasedMessageCount,
            BlockWriter.MIN_BLOCK_BYTES,
            getMaxMessageBytes(budgetBytes));
    if (messageBytes > maxMessageBytes) {
      outputs.values().forEach(RelayEdge::flushBuffer);
      var _ = acquireMessageBytes();
    }
  }

  private void trimLease() {
    long heldBytes = unreadBytes;
    for (RelayEdge output : outputs.values()) {
      heldBytes += output.getHeldBytes();
    }
    long neededBytes = (long) messageBytes * leasedMessageCount;
    isShrinking = lease.trimBytes(Math.max(heldBytes, neededBytes)) > neededBytes;
  }

  /** For the distributor: appends whole blocks to the edge that leads to {@code worker}. */
  void forwardBlocks(int worker, byte[] payload, int offset, int length) {
    RelayEdge output = getPart(outputs, worker);
    boolean isFull = output.getBufferedBytes() + length > messageBytes;
    output.appendBlocks(payload, offset, length, isFull ? acquireMessageBytes() : messageBytes);
  }

  /** For the distributor: hands whole blocks to a local receiver. */
  void deliverBlocks(Inbox inbox, byte[] payload) {
    unreadBytes += payload.length;
    inboxes.add(inbox);
    attempt.getOversizedBlocks().retainBlock(payload);
    inbox.add(
        payload,
        () -> {
          attempt.getOversizedBlocks().releaseBlock(payload);
          releaseBytes(payload.length);
        },
        /* isReleaseAwaited= */ false);
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    Input input = getPart(workerInputs, header.source());
    addArrival(
        input,
        new Arrival(List.of(payload), () -> returnCredit(input, header, payload.length)),
        header.finalCount());
  }

  @Override
  public synchronized void onCredit(int source, int target, int bytes) {
    getPart(outputs, target).addCredit(bytes);
    acceptArrivals();
  }

  /** Returns whether every block has been delivered, or accepted by the next worker. */
  boolean isComplete() {
    return complete;
  }

  private void returnCredit(Input input, Header header, int bytes) {
    messenger.returnCredit(header.source(), header, bytes);
    if (input.needsAllCredits) {
      messenger.sendCredits(header.source());
    }
    input.needsAllCredits |= header.creditBatchSize() == 1;
  }

  private synchronized boolean isDrained(Input input) {
    return input.arrivals.isEmpty();
  }

  private synchronized void addArrival(Input input, Arrival arrival, int finalCount) {
    if (input.arrivals.isEmpty()) {
      waitingInputs.add(input);
    }
    arrival.payloads.forEach(attempt.getOversizedBlocks()::retainBlock);
    input.arrivals.add(arrival);
    input.totalCount = finalCount > 0 ? finalCount : input.totalCount;
    acceptArrivals();
  }

  private synchronized void endLaneInput(Input input) {
    input.totalCount = input.acceptedCount + input.arrivals.size();
    checkEnd(input);
    checkCompletion();
  }

  private synchronized void releaseBytes(int byteCount) {
    unreadBytes -= byteCount;
    acceptArrivals();
  }

  /** A pass that leaves an input waiting is followed by a credit or a release, and another pass. */
  private void acceptArrivals() {
    // A discarding inbox releases a payload at once, which calls this method again.
    if (accepting) {
      return;
    }
    accepting = true;
    waitingInputs.removeIf(
        input -> {
          while (!input.arrivals.isEmpty() && hasRoom(input)) {
            Arrival arrival = input.arrivals.remove();
            input.acceptedCount++;
            arrival.payloads.forEach(payload -> distributor.distributeBlocks(payload, input.edges));
            arrival.payloads.forEach(attempt.getOversizedBlocks()::releaseBlock);
            arrival.onAccept.run();
            checkEnd(input);
          }
          return input.arrivals.isEmpty();
        });
    accepting = false;
    if (isShrinking) {
      trimLease();
    }
    checkCompletion();
  }

  private boolean hasRoom(Input input) {
    long bytesPerMessage = unreadBytes / unreadMessageCount;
    if (bytesPerMessage >= messageBytes && bytesPerMessage >= acquireMessageBytes()) {
      inboxes.forEach(Inbox::wakeReader);
      return false;
    }
    for (RelayEdge output : input.outputs) {
      if (output.isBlocked()) {
        return false;
      }
    }
    return true;
  }

  private void checkEnd(Input input) {
    if (input.acceptedCount == input.totalCount) {
      input.outputs.forEach(RelayEdge::endInput);
      if (--openInputCount == 0) {
        distributor.endDistribution();
      }
    }
  }

  private void checkCompletion() {
    if (!complete
        && openInputCount == 0
        && outputs.values().stream().allMatch(RelayEdge::isComplete)) {
      complete = true;
      attempt.getCompletionSignal().wakeAll();
    }
    if (complete && unreadBytes == 0) {
      lease.close();
    }
  }

  private static int getUnreadMessageCount(int edgeCount, int window) {
    return Math.max(window, edgeCount / EDGES_PER_UNREAD_MESSAGE);
  }

  private static <T> T getPart(Map<Integer, T> parts, int key) {
    return requireNonNull(parts.get(key), "the task or worker has no edge to or from this worker");
  }
}

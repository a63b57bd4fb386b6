package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.Reply;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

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
  static final int EDGES_PER_UNREAD_MESSAGE = 4;

  /** Decides where blocks go. Its methods run under the relay's lock. */
  interface Distributor {
    /**
     * Passes each block to {@link #forwardBlocks}, over some of {@code edges}, or {@link
     * #deliverBlocks}.
     */
    void distributeBlocks(byte[] payload, List<RelayGraph.Edge> edges);

    /** Returns the size at which an edge's buffer is sent, and counts as in use from then on. */
    int acquireMessageBytes();

    /** Runs once, after the last call of {@link #distributeBlocks}. */
    void endDistribution();
  }

  /** The blocks of one local lane. Only that lane's thread calls it. */
  final class LaneInput {
    private final Input input = new Input();
    private final Signal signal = attempt.createSignal();
    private List<byte[]> blocks = new ArrayList<>();
    private long byteCount;

    /** Blocks while the relay has not accepted this lane's previous message. */
    void addBlock(byte[] block) {
      blocks.add(block);
      byteCount += block.length;
      if (byteCount >= messageBytes) {
        submitBlocks();
      }
    }

    void finish() {
      if (!blocks.isEmpty()) {
        submitBlocks();
      }
      endLaneInput(input);
    }

    private void submitBlocks() {
      signal.await(() -> isDrained(input));
      addArrival(input, new Arrival(blocks, signal::wakeAll), 0);
      blocks = new ArrayList<>();
      byteCount = 0;
    }
  }

  private record Arrival(List<byte[]> payloads, Runnable onAccept) {}

  /** The payloads from one other worker or one local lane. */
  private static final class Input {
    final Queue<Arrival> arrivals = new ArrayDeque<>(2);
    final List<Output> outputs = new ArrayList<>();
    final List<RelayGraph.Edge> edges = new ArrayList<>();
    int acceptedCount;
    int totalCount = -1;
  }

  private final class Output {
    final RelayGraph.Edge edge;
    final ByteArrayOutputStream buffer = new ByteArrayOutputStream(0);
    int openInputCount;
    int sentCount;
    int creditCount;
    boolean ended;

    Output(RelayGraph.Edge edge) {
      this.edge = edge;
    }

    boolean hasCredit() {
      return sentCount - creditCount < window;
    }

    void addInput(Input input) {
      openInputCount++;
      input.outputs.add(this);
      input.edges.add(edge);
    }
  }

  private final Attempt attempt;
  private final Messenger messenger;
  private final int channelId;
  private final int window;
  private final Distributor distributor;
  private final Map<Integer, List<LaneInput>> laneInputs = new HashMap<>();
  private final Map<Integer, Input> workerInputs = new HashMap<>();
  private final Map<Integer, Output> outputs = new HashMap<>();

  /** The inputs that have arrivals. */
  private final List<Input> waitingInputs = new ArrayList<>();

  private volatile int messageBytes = BufferBudget.MIN_BLOCK_BYTES;
  private final AtomicInteger openOutputCount = new AtomicInteger();
  private final AtomicInteger openInputCount = new AtomicInteger();
  private long unreadBytes;
  private boolean accepting;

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
    this.channelId = channelId;
    this.window = window;
    this.distributor = distributor;
    for (int task : attempt.getLocalTasks()) {
      laneInputs.put(task, attempt.createLanes(_ -> new LaneInput()));
    }
    graph.inputWorkers().forEach(worker -> workerInputs.put(worker, new Input()));
    for (RelayGraph.Edge edge : graph.outputs()) {
      Output output = new Output(edge);
      laneInputs.values().forEach(lanes -> lanes.forEach(lane -> output.addInput(lane.input)));
      edge.inputWorkers().forEach(worker -> output.addInput(getPart(workerInputs, worker)));
      outputs.put(edge.worker(), output);
    }
    openInputCount.set(laneInputs.size() * attempt.getLaneCount() + workerInputs.size());
    openOutputCount.set(outputs.size());
  }

  LaneInput getLaneInput(int task, int lane) {
    return getPart(laneInputs, task).get(lane);
  }

  /** For the distributor: appends whole blocks to the edge that leads to {@code worker}. */
  void forwardBlocks(int worker, byte[] payload, int offset, int length) {
    Output output = getPart(outputs, worker);
    output.buffer.write(payload, offset, length);
    trySend(output);
  }

  /** For the distributor: hands whole blocks to a local receiver. */
  void deliverBlocks(Inbox inbox, byte[] payload) {
    unreadBytes += payload.length;
    inbox.add(payload, () -> releaseBytes(payload.length));
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    addArrival(
        getPart(workerInputs, header.source()),
        new Arrival(
            List.of(payload),
            () ->
                messenger.returnCredit(
                    header.source(), header, Math.max(Messenger.MIN_WINDOW, window - 1))),
        header.finalCount());
  }

  @Override
  public synchronized void onCredit(int source, int target) {
    Output output = getPart(outputs, target);
    output.creditCount++;
    trySend(output);
    acceptArrivals();
  }

  /** Returns whether every block has been delivered or sent. */
  boolean isComplete() {
    return openInputCount.get() == 0 && openOutputCount.get() == 0;
  }

  private synchronized boolean isDrained(Input input) {
    return input.arrivals.isEmpty();
  }

  private synchronized void addArrival(Input input, Arrival arrival, int finalCount) {
    if (input.arrivals.isEmpty()) {
      waitingInputs.add(input);
    }
    input.arrivals.add(arrival);
    input.totalCount = finalCount > 0 ? finalCount : input.totalCount;
    acceptArrivals();
  }

  private synchronized void endLaneInput(Input input) {
    input.totalCount = input.acceptedCount + input.arrivals.size();
    checkEnd(input);
  }

  private synchronized void releaseBytes(int byteCount) {
    unreadBytes -= byteCount;
    acceptArrivals();
  }

  /** Accepting a payload never makes room for another input's, so one pass is enough. */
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
            arrival.onAccept.run();
            checkEnd(input);
          }
          return input.arrivals.isEmpty();
        });
    accepting = false;
  }

  private boolean hasRoom(Input input) {
    if (isFull(unreadBytes / Math.max(window, workerInputs.size() / EDGES_PER_UNREAD_MESSAGE))) {
      return false;
    }
    for (Output output : input.outputs) {
      if (!output.hasCredit() && isFull(output.buffer.size())) {
        return false;
      }
    }
    return true;
  }

  private void checkEnd(Input input) {
    if (input.acceptedCount != input.totalCount) {
      return;
    }
    for (Output output : input.outputs) {
      output.openInputCount--;
      trySend(output);
    }
    if (openInputCount.decrementAndGet() == 0) {
      distributor.endDistribution();
      attempt.getCompletionSignal().wakeAll();
    }
  }

  private void trySend(Output output) {
    boolean isLast = output.openInputCount == 0;
    if (output.ended || !output.hasCredit() || !(isLast || isFull(output.buffer.size()))) {
      return;
    }
    byte[] payload = output.buffer.size() == 0 ? Reply.NO_PAYLOAD : output.buffer.toByteArray();
    output.buffer.reset();
    output.sentCount++;
    int worker = output.edge.worker();
    Messenger.Stream stream = new Messenger.Stream(channelId, attempt.getLocalWorker(), worker);
    messenger.sendRows(worker, stream, isLast ? output.sentCount : 0, payload, () -> {});
    if (isLast) {
      output.ended = true;
      openOutputCount.decrementAndGet();
      attempt.getCompletionSignal().wakeAll();
    }
  }

  private boolean isFull(long byteCount) {
    if (byteCount >= messageBytes) {
      messageBytes = distributor.acquireMessageBytes();
    }
    return byteCount >= messageBytes;
  }

  private static <T> T getPart(Map<Integer, T> parts, int key) {
    return requireNonNull(parts.get(key), "the task or worker has no edge to or from this worker");
  }
}

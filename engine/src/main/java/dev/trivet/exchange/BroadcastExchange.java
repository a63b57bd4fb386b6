package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.io.Reply;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Sends every lane's rows to every worker, by relaying encoded blocks over a {@link RelayGraph}.
 *
 * <p>An input's payload is accepted, and its credit returned, only while the inbox and the outputs
 * that it feeds have room. An output sends when it has a full message or its inputs have ended.
 */
final class BroadcastExchange implements Exchange {
  private static final int MAX_MESSAGE_BYTES = 32 << 10;
  private static final int WINDOW = 4;

  /** What an edge, with its window and buffer, takes from the budget. */
  private static final int STREAMS_PER_EDGE = 3;

  private record Arrival(byte[] payload, Runnable onAccept) {}

  /** The payloads from one other worker or one local lane. */
  private static final class Input {
    final Queue<Arrival> arrivals = new ArrayDeque<>();
    final List<Output> outputs = new ArrayList<>();
    int acceptedCount;
    int totalCount = -1;

    boolean hasEnded() {
      return acceptedCount == totalCount;
    }
  }

  private static final class Output {
    final RelayGraph.Edge edge;
    final List<Input> inputs = new ArrayList<>();
    ByteArrayOutputStream buffer = new ByteArrayOutputStream(0);
    int sentCount;
    int creditCount;
    boolean ended;

    Output(RelayGraph.Edge edge) {
      this.edge = edge;
    }

    void addInput(Input input) {
      inputs.add(input);
      input.outputs.add(this);
    }
  }

  private final Attempt attempt;
  private final Messenger messenger;
  private final int exchangeId;
  private final RowLayout layout;
  private final BufferBudget.Share share;
  private final Inbox inbox;
  private final Map<Integer, Input> laneInputs = new HashMap<>();
  private final Map<Integer, Input> workerInputs = new HashMap<>();
  private final List<Input> inputs = new ArrayList<>();
  private final Map<Integer, Output> outputs = new HashMap<>();
  private int messageBytes = BufferBudget.MIN_BLOCK_BYTES;
  private long deliveredCount;
  private boolean relaying;
  private boolean complete;

  BroadcastExchange(Attempt attempt, Messenger messenger, ExchangeSpec spec, long estimatedBytes) {
    this.attempt = attempt;
    this.messenger = messenger;
    exchangeId = spec.id();
    layout = new RowLayout(spec.fields());
    RelayGraph graph =
        RelayGraph.create(attempt.getWorkerIds().size(), attempt.getLocalWorker(), estimatedBytes);
    share = attempt.getBudget().createShare(STREAMS_PER_EDGE * (graph.outputs().size() + 1));
    inbox = new Inbox(attempt, share::release);
    for (int lane : attempt.getLocalLanes()) {
      laneInputs.put(lane, new Input());
    }
    graph.inputWorkers().forEach(worker -> workerInputs.put(worker, new Input()));
    inputs.addAll(workerInputs.values());
    inputs.addAll(laneInputs.values());
    for (RelayGraph.Edge edge : graph.outputs()) {
      Output output = new Output(edge);
      laneInputs.values().forEach(output::addInput);
      edge.inputWorkers().forEach(worker -> output.addInput(getInput(workerInputs, worker)));
      outputs.put(edge.worker(), output);
    }
  }

  @Override
  public BatchSink openSender(int lane) {
    Input input = getInput(laneInputs, lane);
    Attempt.Signal signal = attempt.createSignal();
    BlockWriter writer =
        new BlockWriter(
            layout,
            1,
            attempt.getLocalWorker(),
            this::acquireMessageBytes,
            (_, block, _) -> {
              signal.await(() -> isDrained(input));
              addArrival(input, new Arrival(block, signal::wake), 0);
            });
    return new Sender(layout, null, writer, () -> endLaneInput(input));
  }

  @Override
  public BatchReader openReceiver(int lane) {
    return new BlockReader(layout, attempt.getBatchRowCount(), inbox);
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    addArrival(
        getInput(workerInputs, header.source()),
        new Arrival(payload, () -> messenger.returnCredit(header.source(), header)),
        header.finalCount());
  }

  @Override
  public synchronized void onCredit(int source, int target) {
    requireNonNull(outputs.get(target), "no edge leads to the worker").creditCount++;
    relayBlocks();
  }

  @Override
  public void discardInput() {
    inbox.discard();
  }

  @Override
  public synchronized boolean isComplete() {
    return complete;
  }

  @Override
  public void releaseBuffers() {
    share.release();
  }

  private synchronized int acquireMessageBytes() {
    messageBytes = Math.min(MAX_MESSAGE_BYTES, share.acquireBlockBytes() * 3 / 2);
    return messageBytes;
  }

  private synchronized boolean isDrained(Input input) {
    return input.arrivals.isEmpty();
  }

  private synchronized void addArrival(Input input, Arrival arrival, int finalCount) {
    input.arrivals.add(arrival);
    input.totalCount = finalCount > 0 ? finalCount : input.totalCount;
    relayBlocks();
  }

  private synchronized void endLaneInput(Input input) {
    input.totalCount = input.acceptedCount + input.arrivals.size();
    relayBlocks();
  }

  /** Moves blocks until every input is empty or blocked. */
  private synchronized void relayBlocks() {
    // A discarding inbox releases a payload at once, which calls this method again.
    if (relaying || complete) {
      return;
    }
    relaying = true;
    boolean progressed;
    do {
      progressed = false;
      for (Input input : inputs) {
        progressed |= tryAccept(input);
      }
      for (Output output : outputs.values()) {
        progressed |= trySend(output);
      }
    } while (progressed);
    relaying = false;
    if (haveEnded(inputs)) {
      inbox.setTotalCount(deliveredCount);
      complete = outputs.values().stream().allMatch(output -> output.ended);
      attempt.getCompletionSignal().wake();
    }
  }

  private boolean tryAccept(Input input) {
    if (input.arrivals.isEmpty() || isFull(inbox.getQueuedBytes() / WINDOW)) {
      return false;
    }
    for (Output output : input.outputs) {
      if (isFull(output.buffer.size())) {
        return false;
      }
    }
    Arrival arrival = input.arrivals.remove();
    input.acceptedCount++;
    if (arrival.payload.length > 0) {
      input.outputs.forEach(output -> copyBlocks(arrival.payload, output));
      deliveredCount++;
      inbox.add(arrival.payload, this::relayBlocks);
    }
    arrival.onAccept.run();
    return true;
  }

  private void copyBlocks(byte[] payload, Output output) {
    ByteBuffer blocks = Blocks.wrap(payload);
    int workerCount = attempt.getWorkerIds().size();
    for (int offset = 0; offset < payload.length; offset += Blocks.getLength(blocks, offset)) {
      int distance =
          Math.floorMod(attempt.getLocalWorker() - Blocks.getOrigin(blocks, offset), workerCount);
      if (distance < output.edge.maxOriginDistance()) {
        output.buffer.write(payload, offset, Blocks.getLength(blocks, offset));
      }
    }
  }

  private boolean trySend(Output output) {
    if (output.ended || output.sentCount - output.creditCount >= WINDOW) {
      return false;
    }
    output.ended = haveEnded(output.inputs);
    if (!output.ended && !isFull(output.buffer.size())) {
      return false;
    }
    byte[] payload = output.buffer.size() == 0 ? Reply.NO_PAYLOAD : output.buffer.toByteArray();
    output.buffer = new ByteArrayOutputStream(0);
    output.sentCount++;
    int worker = output.edge.worker();
    messenger.sendRows(
        worker,
        new Messenger.Stream(exchangeId, attempt.getLocalWorker(), worker),
        output.ended ? output.sentCount : 0,
        payload,
        () -> {});
    return true;
  }

  private boolean isFull(long byteCount) {
    return byteCount >= messageBytes && byteCount >= acquireMessageBytes();
  }

  private static boolean haveEnded(List<Input> inputs) {
    for (Input input : inputs) {
      if (!input.hasEnded()) {
        return false;
      }
    }
    return true;
  }

  private static Input getInput(Map<Integer, Input> inputs, int key) {
    return requireNonNull(inputs.get(key), "the lane or worker is not an input of this worker");
  }
}

package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.exchange.StreamWindows.Admission;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes a partitioned exchange's blocks to their tasks in one hop, over one stream from every task
 * to every task that can receive rows. A task's lanes share its streams.
 *
 * <p>A first {@link CountReduction} ends the streams. If they carried more than a reserve, a second
 * tells the senders that all receivers are empty, so that they can release their windows.
 */
final class DirectRoute implements Channel {
  private static final int END_ROUND = 0;
  private static final int DRAIN_ROUND = 1;

  /** The blocks of one local lane. Only that lane's thread sends. */
  final class LaneOutput {
    private final int task;
    private final int writer;
    private final Signal grantSignal = attempt.createSignal();

    /** The messages for each target, and last their bytes, up to just above a reserve. */
    private final int[] sentCounts = new int[targetCount + 1];

    private Admission admission = Admission.BLOCKED;
    private volatile boolean granted;

    private LaneOutput(int task, int writer) {
      this.task = task;
      this.writer = writer;
    }

    int acquireBlockBytes(int requestedBytes) {
      return windows.acquireBlockBytes(writer, requestedBytes);
    }

    void confirmBlockBytes(int blockBytes) {
      windows.confirmBlockBytes(writer, blockBytes);
    }

    void sendBlock(int target, byte[] block, boolean isLast) {
      if (!isLast && attempt.getOptions().prefersReceivers()) {
        inboxes.values().forEach(inbox -> inbox.awaitBacklog(maxBacklogBytes, backlogSignal));
      }
      // Queued blocks need the credits of this one.
      boolean endsStream =
          isLast && openLaneCount.get() == 1 && !queues.hasBlocks(getStreamIndex(task, target));
      sendMessage(target, block, endsStream ? Header.NO_CREDIT : windows.getCreditBatchSize());
    }

    /**
     * Makes the receivers return their incomplete batches of credits. Call when the streams become
     * idle, or the lease covers their last blocks until the exchange ends.
     */
    void requestCredits() {
      for (int target = 0; target < targetCount; target++) {
        if (windows.getInFlightBytes(getStreamIndex(task, target)) > 0) {
          byte[] emptyBlock = new byte[Blocks.HEADER_BYTES + Blocks.PADDING_BYTES];
          Blocks.writeHeader(emptyBlock, emptyBlock.length, 0, target);
          sendMessage(target, emptyBlock, 1);
        }
      }
    }

    private void sendMessage(int target, byte[] block, int creditBatchSize) {
      sentCounts[target]++;
      sentCounts[targetCount] =
          Math.min(sentCounts[targetCount] + block.length, BufferBudget.RESERVE_BYTES + 1);
      boolean mayQueue =
          !attempt.isLocalTask(target) && creditBatchSize == windows.getCreditBatchSize();
      admitAndSend(getStreamIndex(task, target), block, creditBatchSize, mayQueue);
    }

    private void admitAndSend(
        int streamIndex, byte[] block, int creditBatchSize, boolean mayQueue) {
      Messenger.Stream stream = getStream(streamIndex);
      int target = stream.target();
      signal.await(
          attempt.getCreditWait(target),
          () ->
              (admission = windows.admitBlock(streamIndex, block.length)) != Admission.BLOCKED
                  || (mayQueue && queues.tryAddBlock(streamIndex, block)));
      if (admission == Admission.BLOCKED) {
        sendQueuedBlocks(streamIndex); // The last credit may have arrived before the block.
      } else if (admission == Admission.UNCOVERED) {
        sendWithGrant(stream, block);
      } else if (attempt.isLocalTask(target)) {
        getInbox(target).add(block, () -> windows.addCredit(streamIndex, block.length));
      } else {
        messenger.sendRows(attempt.getTaskWorker(target), stream, 0, creditBatchSize, block);
      }
    }

    void finish() {
      if (openLaneCount.decrementAndGet() == 0) {
        flushQueues();
      }
      windows.confirmBlockBytes(writer, 0);
      endReduction.addCounts(sentCounts);
    }

    /** Credits drain the other queues meanwhile, but for the blocks that need a grant. */
    private void flushQueues() {
      for (int index = 0; index < attempt.getLocalTasks().length * targetCount; index++) {
        for (byte[] block; (block = queues.takeBlock(index)) != null; ) {
          admitAndSend(index, block, windows.getCreditBatchSize(), /* mayQueue= */ false);
        }
      }
      attempt.getQueueMemory().trimReservation();
    }

    private void sendWithGrant(Messenger.Stream stream, byte[] block) {
      int worker = attempt.getTaskWorker(stream.target());
      granted = false;
      if (worker == attempt.getLocalWorker()) {
        reserve.requestBytes(block.length, this::onGrant);
        grantSignal.await(attempt.getCreditWait(stream.target()), () -> granted);
        addGrantedBlock(stream.target(), block);
      } else {
        messenger.sendControl(
            worker, Header.Kind.REQUEST, stream, new int[] {writer, block.length});
        grantSignal.await(attempt.getCreditWait(stream.target()), () -> granted);
        messenger.sendRows(worker, stream, 0, Header.GRANTED, block);
      }
    }

    private void onGrant() {
      granted = true;
      grantSignal.wakeAll();
    }
  }

  private final Attempt attempt;
  private final Messenger messenger;
  private final int channelId;
  private final int targetCount;
  private final Map<Integer, Inbox> inboxes;
  private final Signal signal;
  private final StreamWindows windows;
  private final SendQueues queues;

  /** With more in an inbox, the worker's senders leave its cores to the receivers. */
  private final long maxBacklogBytes;

  private final Signal backlogSignal;
  private final ReceiveReserve reserve = new ReceiveReserve();
  private final LaneOutput[] outputs;
  private final AtomicInteger openLaneCount;
  private final CountReduction endReduction;
  private final CountReduction drainReduction;
  private final AtomicBoolean mustReportDrain = new AtomicBoolean();
  private volatile boolean released;

  DirectRoute(
      Attempt attempt,
      Messenger messenger,
      int channelId,
      int targetCount,
      Map<Integer, Inbox> inboxes) {
    this.attempt = attempt;
    this.messenger = messenger;
    this.channelId = channelId;
    this.targetCount = targetCount;
    this.inboxes = inboxes;
    signal = attempt.createSignal();
    int[] localTasks = attempt.getLocalTasks();
    outputs = new LaneOutput[localTasks.length * attempt.getLaneCount()];
    for (int writer = 0; writer < outputs.length; writer++) {
      outputs[writer] = new LaneOutput(localTasks[writer / attempt.getLaneCount()], writer);
    }
    openLaneCount = new AtomicInteger(outputs.length);
    int inboundStreamCount =
        attempt.getLayout().getTaskCount() * attempt.countMaxTasksPerWorker(targetCount);
    windows =
        new StreamWindows(
            attempt, signal, inboundStreamCount, localTasks.length * targetCount, outputs.length);
    queues = new SendQueues(windows, attempt.getQueueMemory());
    backlogSignal = attempt.createSignal();
    maxBacklogBytes = 2L * attempt.getLaneCount() * BlockWriter.MAX_BLOCK_BYTES;
    endReduction =
        new CountReduction(
            attempt,
            messenger,
            new Messenger.Stream(channelId, attempt.getLocalWorker(), END_ROUND),
            outputs.length,
            this::onTotals);
    drainReduction =
        new CountReduction(
            attempt,
            messenger,
            new Messenger.Stream(channelId, attempt.getLocalWorker(), DRAIN_ROUND),
            1,
            _ -> releaseWindows());
  }

  LaneOutput getLaneOutput(int task, int lane) {
    return outputs[attempt.getLocalIndex(task) * attempt.getLaneCount() + lane];
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    switch (header.kind()) {
      case COUNTS ->
          (header.target() == END_ROUND ? endReduction : drainReduction).onCounts(header);
      case REQUEST -> reserve.requestBytes(header.values()[1], () -> sendGrant(header));
      case GRANT -> outputs[header.values()[0]].onGrant();
      default -> onRows(header, payload);
    }
  }

  @Override
  public void onCredit(int source, int target, int bytes) {
    windows.addCredit(getStreamIndex(source, target), bytes);
    sendQueuedBlocks(getStreamIndex(source, target));
  }

  /** Call when one of the inboxes has ended. */
  void checkCompletion() {
    if (hasReceivedAll()) {
      if (mustReportDrain.getAndSet(false)) {
        drainReduction.addCounts(new int[0]);
      }
      attempt.getCompletionSignal().wakeAll();
    }
  }

  /** Returns whether blocks of {@code task} wait for credits of {@code target}. */
  boolean isBehind(int task, int target) {
    return queues.hasBlocks(getStreamIndex(task, target));
  }

  boolean isComplete() {
    return released && hasReceivedAll();
  }

  private void sendQueuedBlocks(int streamIndex) {
    for (byte[] block; (block = queues.takeAdmittedBlock(streamIndex)) != null; ) {
      Messenger.Stream stream = getStream(streamIndex);
      int worker = attempt.getTaskWorker(stream.target());
      messenger.sendRows(worker, stream, 0, windows.getCreditBatchSize(), block);
    }
  }

  private Messenger.Stream getStream(int streamIndex) {
    int task = attempt.getLocalTasks()[streamIndex / targetCount];
    return new Messenger.Stream(channelId, task, streamIndex % targetCount);
  }

  private void releaseWindows() {
    windows.close();
    released = true;
    attempt.getCompletionSignal().wakeAll();
  }

  private void onRows(Header header, byte[] payload) {
    if (header.creditBatchSize() == Header.GRANTED) {
      addGrantedBlock(header.target(), payload);
    } else {
      int worker = attempt.getTaskWorker(header.source());
      getInbox(header.target())
          .add(
              payload,
              () -> messenger.returnCredit(worker, header, payload.length),
              header.creditBatchSize() != Header.NO_CREDIT);
    }
  }

  private void addGrantedBlock(int task, byte[] block) {
    attempt.getOversizedBlocks().retainBlock(block);
    getInbox(task)
        .add(
            block,
            () -> {
              attempt.getOversizedBlocks().releaseBlock(block);
              reserve.releaseBytes(block.length);
            });
  }

  private void sendGrant(Header request) {
    messenger.sendControl(
        attempt.getTaskWorker(request.source()),
        Header.Kind.GRANT,
        new Messenger.Stream(channelId, request.source(), request.target()),
        request.values());
  }

  private void onTotals(int[] totals) {
    if (totals.length > 0 && totals[targetCount] > BufferBudget.RESERVE_BYTES) {
      mustReportDrain.set(true);
    } else {
      releaseWindows();
    }
    inboxes.forEach((task, inbox) -> inbox.addSourceCount(totals.length == 0 ? 0 : totals[task]));
    checkCompletion();
  }

  private boolean hasReceivedAll() {
    return inboxes.values().stream().allMatch(Inbox::hasEnded);
  }

  private int getStreamIndex(int task, int target) {
    return attempt.getLocalIndex(task) * targetCount + target;
  }

  private Inbox getInbox(int task) {
    return requireNonNull(inboxes.get(task), "the receiving task is on another worker");
  }
}

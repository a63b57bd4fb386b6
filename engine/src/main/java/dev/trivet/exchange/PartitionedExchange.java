package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.plan.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A gather or hash exchange: one stream from every task to every task that can receive rows.
 *
 * <p>A block that is large enough to justify a message goes directly. If the exchange has many
 * streams, the others take a {@link GridRoute}.
 */
final class PartitionedExchange implements Exchange, Channel {
  /** The sending ends of one local task's streams, which its lanes share. */
  private final class Outbox {
    private final int task;
    private final Signal signal = attempt.createSignal();
    private final int[] sentCounts = new int[targetCount];
    private final int[] creditCounts = new int[targetCount];
    private final boolean[] awaitedTargets = new boolean[targetCount];
    private final AtomicInteger linkQueueLength = new AtomicInteger();
    private final AtomicInteger openLaneCount = new AtomicInteger(attempt.getLaneCount());

    /** Long enough to keep the link busy while this task waits for a core. */
    private final int maxLinkQueueLength = Math.max(8 * attempt.getLaneCount(), targetCount / 3);

    Outbox(int task) {
      this.task = task;
    }

    void finishLane() {
      if (openLaneCount.decrementAndGet() == 0) {
        reduction.addCounts(sentCounts);
      }
    }

    void sendBlock(int target, byte[] block, boolean isLast) {
      signal.await(() -> linkQueueLength.get() < maxLinkQueueLength && tryTakeCredit(target));
      if (attempt.isLocalTask(target)) {
        getInbox(target).add(block, () -> addCredit(target));
        return;
      }
      linkQueueLength.incrementAndGet();
      messenger.sendRows(
          attempt.getTaskWorker(target),
          new Messenger.Stream(spec.id(), task, target),
          isLast && openLaneCount.get() == 1 ? sentCounts[target] : 0,
          block,
          this::onSent);
    }

    private synchronized boolean tryTakeCredit(int target) {
      if (sentCounts[target] - creditCounts[target] >= share.getWindow()) {
        awaitedTargets[target] = true;
        return false;
      }
      sentCounts[target]++;
      return true;
    }

    synchronized void addCredit(int target) {
      creditCounts[target]++;
      if (awaitedTargets[target]) {
        awaitedTargets[target] = false;
        signal.wakeAll();
      }
    }

    private void onSent() {
      // Waking at half the limit lets the task send several blocks for each wakeup.
      if (linkQueueLength.decrementAndGet() == maxLinkQueueLength / 2) {
        signal.wakeAll();
      }
    }
  }

  private final Attempt attempt;
  private final Messenger messenger;
  private final ExchangeSpec spec;
  private final RowLayout layout;
  private final int targetCount;
  private final int minDirectBlockBytes;
  private final BufferBudget.Share share;
  private final CountReduction reduction;
  private final Map<Integer, Outbox> outboxes = new HashMap<>();
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private final @Nullable Relay gridRelay;
  private volatile boolean countsKnown;

  PartitionedExchange(Attempt attempt, Messenger messenger, ExchangeSpec spec) {
    this.attempt = attempt;
    this.messenger = messenger;
    this.spec = spec;
    layout = new RowLayout(spec.fields());
    targetCount = Router.getTargetCount(spec.routing(), attempt.getLayout());
    minDirectBlockBytes =
        attempt.getWorkerIds().size() > Routing.MAX_MESH_WORKER_COUNT
            ? Integer.MAX_VALUE
            : attempt.getOptions().minDirectBlockBytes();
    int[] localTasks = attempt.getLocalTasks();
    share =
        attempt
            .getBudget()
            .createShare(
                attempt.getLayout().getTaskCount() * Math.min(targetCount, localTasks.length));
    reduction = new CountReduction(attempt, messenger, spec.id(), targetCount, this::onTotals);
    boolean usesGrid =
        attempt.getOptions().minDirectBlockBytes() > 0
            && GridRoute.isWorthwhile(attempt, targetCount);
    for (int task : localTasks) {
      if (task < targetCount) {
        inboxes.put(
            task, new Inbox(attempt.createSignal(), usesGrid ? 2 : 1, this::checkCompletion));
      }
    }
    gridRelay =
        usesGrid ? new GridRoute(attempt, messenger, ~spec.id(), share, inboxes).getRelay() : null;
    for (int task : localTasks) {
      outboxes.put(task, new Outbox(task));
    }
  }

  @Override
  public List<BatchSink> openSenders(int task) {
    return attempt.createLanes(lane -> openSender(task, lane));
  }

  private BatchSink openSender(int task, int lane) {
    Outbox outbox = getOutbox(task);
    Relay.LaneInput gridInput = gridRelay == null ? null : gridRelay.getLaneInput(task, lane);
    Sender.Partitioning partitioning =
        spec.routing() instanceof Routing.Hash hash
            ? new Sender.Partitioning(
                new Router(spec, hash, attempt.getLayout(), task), targetCount, task)
            : null;
    BlockWriter.Output output =
        (target, block, isLast) -> {
          byte[] encoded = attempt.isLocalTask(target) ? block : attempt.encodeBlock(block, layout);
          if (gridInput != null && encoded.length < minDirectBlockBytes) {
            gridInput.addBlock(encoded);
          } else {
            outbox.sendBlock(target, encoded, isLast);
          }
        };
    return new Sender(
        layout,
        partitioning,
        new BlockWriter(layout, targetCount, task, share::acquireBlockBytes, output),
        () -> {
          outbox.finishLane();
          if (gridInput != null) {
            gridInput.finish();
          }
        });
  }

  @Override
  public List<BatchReader> openReceivers(int task) {
    return task < targetCount
        ? attempt.openReaders(layout, getInbox(task))
        : attempt.createLanes(_ -> () -> null);
  }

  @Override
  public Map<Integer, Channel> getChannels() {
    return gridRelay == null
        ? Map.of(spec.id(), this)
        : Map.of(spec.id(), this, ~spec.id(), gridRelay);
  }

  @Override
  public void onMessage(Header header, byte[] payload) {
    if (header.kind() == Header.Kind.COUNTS) {
      reduction.onCounts(header.source(), header.values());
    } else {
      int worker = attempt.getTaskWorker(header.source());
      getInbox(header.target())
          .add(payload, () -> messenger.returnCredit(worker, header, Messenger.MIN_WINDOW));
    }
  }

  @Override
  public void onCredit(int source, int target) {
    getOutbox(source).addCredit(target);
  }

  @Override
  public void discardInput() {
    inboxes.values().forEach(Inbox::discard);
  }

  @Override
  public boolean isComplete() {
    return hasReceivedAll() && (gridRelay == null || gridRelay.isComplete());
  }

  @Override
  public void releaseBuffers() {
    share.release();
  }

  private void onTotals(int[] totals) {
    countsKnown = true;
    inboxes.forEach((task, inbox) -> inbox.addSourceCount(totals.length == 0 ? 0 : totals[task]));
    checkCompletion();
  }

  private boolean hasReceivedAll() {
    return countsKnown && inboxes.values().stream().allMatch(Inbox::hasEnded);
  }

  private void checkCompletion() {
    if (hasReceivedAll()) {
      share.release();
      attempt.getCompletionSignal().wakeAll();
    }
  }

  private Outbox getOutbox(int task) {
    return requireNonNull(outboxes.get(task), "the sending task is on another worker");
  }

  private Inbox getInbox(int task) {
    return requireNonNull(inboxes.get(task), "the receiving task is on another worker");
  }
}

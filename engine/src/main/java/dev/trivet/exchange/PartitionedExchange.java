package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.plan.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gather or hash exchange. A block that is large enough to justify a message takes the {@link
 * DirectRoute}. If the exchange has many streams, the others take a {@link GridRoute}.
 */
final class PartitionedExchange implements Exchange {
  /** Sizes one lane's blocks by both budgets, and chooses the route of each. */
  private final class LaneOutput implements BlockWriter.Output {
    private final BufferBudget.Lease lease = attempt.createLease(attempt.getBudgets().blocks());
    private final DirectRoute.LaneOutput directOutput;
    private final Relay.@Nullable LaneInput gridInput;
    private int blockBytes = BlockWriter.MIN_BLOCK_BYTES;

    LaneOutput(int task, int lane) {
      directOutput = directRoute.getLaneOutput(task, lane);
      gridInput = gridRelay == null ? null : gridRelay.getLaneInput(task, lane);
    }

    @Override
    public int acquireBlockBytes(int requestedBytes) {
      int allowedBytes =
          (int) (lease.requestBytes((long) requestedBytes * targetCount) / targetCount);
      return isSmall(allowedBytes) ? allowedBytes : directOutput.acquireBlockBytes(allowedBytes);
    }

    @Override
    public void confirmBlockBytes(int newBlockBytes) {
      blockBytes = newBlockBytes;
      var _ = lease.trimBytes((long) blockBytes * targetCount);
      directOutput.confirmBlockBytes(isSmall(blockBytes) ? 0 : blockBytes);
    }

    @Override
    public void emitBlock(int target, byte[] block, boolean isLast) {
      byte[] encoded = attempt.isLocalTask(target) ? block : attempt.encodeBlock(block, layout);
      // Only the direct route limits the number of oversized rows.
      if (gridInput != null
          && isSmall(encoded.length)
          && encoded.length <= Math.max(blockBytes, MAX_GRID_ROW_BYTES)) {
        gridInput.addBlock(encoded);
      } else {
        directOutput.sendBlock(target, encoded, isLast);
      }
    }

    void finish() {
      lease.close();
      directOutput.finish();
      if (gridInput != null) {
        gridInput.finish();
      }
    }

    private boolean isSmall(int byteCount) {
      return gridInput != null && byteCount < minDirectBlockBytes;
    }
  }

  private static final int MAX_GRID_ROW_BYTES = 2048;

  private final Attempt attempt;
  private final ExchangeSpec spec;
  private final RowLayout layout;
  private final int targetCount;
  private final int minDirectBlockBytes;
  private final Map<Integer, Inbox> inboxes = new HashMap<>();
  private final DirectRoute directRoute;
  private final @Nullable Relay gridRelay;

  PartitionedExchange(Attempt attempt, Messenger messenger, ExchangeSpec spec) {
    this.attempt = attempt;
    this.spec = spec;
    layout = new RowLayout(spec.fields());
    targetCount = Router.getTargetCount(spec.routing(), attempt.getLayout());
    minDirectBlockBytes =
        Routing.hasFullMesh(attempt.getWorkerIds().size(), attempt.getLaneCount())
            ? attempt.getOptions().minDirectBlockBytes()
            : Integer.MAX_VALUE;
    directRoute = new DirectRoute(attempt, messenger, spec.id(), targetCount, inboxes);
    boolean usesGrid =
        attempt.getOptions().minDirectBlockBytes() > 0
            && new WorkerGrid(attempt.getWorkerIds().size())
                .isWorthwhile((long) attempt.getLayout().getTaskCount() * targetCount);
    for (int task : attempt.getLocalTasks()) {
      if (task < targetCount) {
        inboxes.put(
            task,
            new Inbox(attempt.createSignal(), usesGrid ? 2 : 1, directRoute::checkCompletion));
      }
    }
    gridRelay = usesGrid ? new GridRoute(attempt, messenger, ~spec.id(), inboxes).getRelay() : null;
  }

  @Override
  public List<BatchSink> openSenders(int task) {
    return attempt.createLanes(lane -> openSender(task, lane));
  }

  @Override
  public List<BatchReader> openReceivers(int task) {
    Inbox inbox = inboxes.get(task);
    return inbox == null
        ? attempt.createLanes(_ -> () -> null)
        : attempt.openReaders(layout, inbox);
  }

  @Override
  public Map<Integer, Channel> getChannels() {
    return gridRelay == null
        ? Map.of(spec.id(), directRoute)
        : Map.of(spec.id(), directRoute, ~spec.id(), gridRelay);
  }

  @Override
  public void discardInput() {
    inboxes.values().forEach(Inbox::discard);
  }

  @Override
  public boolean isComplete() {
    return directRoute.isComplete() && (gridRelay == null || gridRelay.isComplete());
  }

  private BatchSink openSender(int task, int lane) {
    Sender.Partitioning partitioning =
        spec.routing() instanceof Routing.Hash hash
            ? new Sender.Partitioning(
                new Router(spec, hash, attempt.getLayout(), task), targetCount, task)
            : null;
    LaneOutput output = new LaneOutput(task, lane);
    int origin = task + lane * targetCount / attempt.getLaneCount();
    return new Sender(
        layout, partitioning, new BlockWriter(layout, targetCount, origin, output), output::finish);
  }
}

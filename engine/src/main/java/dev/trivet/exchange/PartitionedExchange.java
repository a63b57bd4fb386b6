package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowLayout;
import dev.trivet.io.Wait;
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
    private long emittedCount;
    private int blockBytes = BlockWriter.MIN_BLOCK_BYTES;

    /** Whether all full blocks take the direct route. */
    private boolean isDirect;

    /** Whether the direct windows covered only small blocks at the last request. */
    private boolean hasShortWindows;

    /** Unless {@link #isDirect}, smaller blocks take the grid. */
    private long gridLimitBytes = minDirectBlockBytes;

    LaneOutput(int task, int lane) {
      directOutput = directRoute.getLaneOutput(task, lane);
      gridInput = gridRelay == null ? null : gridRelay.getLaneInput(task, lane);
    }

    @Override
    public int acquireBlockBytes(int requestedBytes) {
      long leaseBytes =
          spec.sharerCount() > 0 && requestedBytes > MAX_TRIAL_BLOCK_BYTES
              ? (long) sharedBlockBytes * targetCount
              : Math.min((long) requestedBytes * targetCount, getStartLimitBytes());
      int allowedBytes = (int) (lease.requestBytes(leaseBytes) / targetCount);
      return isSmall(allowedBytes) ? useGrid(allowedBytes) : useDirectRoute(allowedBytes);
    }

    @Override
    public void confirmBlockBytes(int newBlockBytes) {
      boolean leavesDirectRoute = isSmall(newBlockBytes) && !isSmall(blockBytes);
      blockBytes = newBlockBytes;
      var _ = lease.trimBytes((long) blockBytes * targetCount);
      if (leavesDirectRoute) {
        directOutput.requestCredits();
      }
      directOutput.confirmBlockBytes(isSmall(blockBytes) ? 0 : blockBytes);
    }

    /**
     * The direct windows yield what they no longer need, or the grid has no room to merge blocks.
     */
    @Override
    public void beginLastBlocks(int lastBlockBytes) {
      if (gridRelay != null && isDirect) {
        directOutput.confirmBlockBytes(lastBlockBytes);
        setDirect(false, LIMITED_GRID_BUDGET_FRACTION);
        gridLimitBytes =
            Math.min(
                gridLimitBytes, gridRelay.acquireMaxMessageBytes() / MIN_BLOCKS_PER_GRID_MESSAGE);
      }
    }

    @Override
    public void emitBlock(int target, byte[] block, boolean isLast) {
      byte[] encoded = attempt.isLocalTask(target) ? block : attempt.encodeBlock(block, layout);
      emittedCount++;

      // Only the direct route limits the number of oversized rows.
      if (gridInput != null
          && !isDirect
          && encoded.length < gridLimitBytes
          && encoded.length <= Math.max(blockBytes, MAX_GRID_ROW_BYTES)) {
        gridInput.addBlock(encoded);
      } else {
        directOutput.sendBlock(target, encoded, isLast);
      }
    }

    void finish() {
      lease.close();
      countWideSenders(-1);
      directOutput.finish();
      if (gridInput != null) {
        gridInput.finish();
      }
    }

    /**
     * Leaves room for the exchanges that this one feeds, until they have had rows to ask for it. To
     * shrink later, it would first have to pass all its buffers through them.
     */
    private long getStartLimitBytes() {
      if (emittedCount > START_ROUND_COUNT * targetCount) {
        return Long.MAX_VALUE;
      }
      int senderCount =
          Math.clamp(
              attempt.getOpenWideSenderCount().get(),
              1,
              MAX_START_SHARER_COUNT * attempt.getLocalTasks().length * attempt.getLaneCount());
      return (long) (attempt.getBudgets().blocks().getTotalBytes() * BufferBudget.SHARED_FRACTION)
          / senderCount;
    }

    private int useGrid(int allowedBytes) {
      setDirect(false, 1);
      return allowedBytes;
    }

    /**
     * Returns to the grid while other exchanges leave too little for the windows, or most blocks
     * would wait for a grant. The grid must yield most of its lease, or the windows stay short.
     */
    private int useDirectRoute(int allowedBytes) {
      if (!hasShortWindows) {
        setDirect(true, 0);
      }
      int coveredBytes = directOutput.acquireBlockBytes(allowedBytes);
      // A return to the direct route needs windows that cover the open blocks.
      hasShortWindows = isSmall(coveredBytes * (hasShortWindows ? 1 : SHORT_WINDOW_DIVISOR));
      if (hasShortWindows) {
        setDirect(false, LIMITED_GRID_BUDGET_FRACTION);
        // Outside the writer's margins, so that it resizes its blocks at each change of route.
        return getMinFullBlockBytes(minDirectBlockBytes) * 7 / 8;
      }
      setDirect(true, 0);
      return coveredBytes;
    }

    private void setDirect(boolean direct, double gridBudgetFraction) {
      if (gridRelay != null && direct != isDirect) {
        gridRelay.limitLease(gridBudgetFraction);
      }
      isDirect = direct;
    }

    private boolean isSmall(int byteCount) {
      return gridInput != null && byteCount < getMinFullBlockBytes(minDirectBlockBytes);
    }
  }

  private static final long START_ROUND_COUNT = 3;
  private static final int MAX_START_SHARER_COUNT = 3;
  private static final double LIMITED_GRID_BUDGET_FRACTION = 0.125;
  private static final int MAX_GRID_ROW_BYTES = 2048;

  /** Direct blocks above this part of the smallest full one cost less than a second hop. */
  private static final int SHORT_WINDOW_DIVISOR = 3;

  /** With fewer, two hops, their credits and their copies cost more than direct messages. */
  private static final int MIN_BLOCKS_PER_GRID_MESSAGE = 10;

  /** An exchange takes its share only after it has filled a block of this size. */
  private static final int MAX_TRIAL_BLOCK_BYTES = 1024;

  private final Attempt attempt;
  private final ExchangeSpec spec;
  private final RowLayout layout;
  private final int targetCount;
  private final int minDirectBlockBytes;
  private final int sharedBlockBytes;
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
    sharedBlockBytes = spec.sharerCount() == 0 ? 0 : computeSharedBlockBytes();
    directRoute = new DirectRoute(attempt, messenger, spec.id(), targetCount, inboxes);
    boolean usesGrid =
        attempt.getOptions().minDirectBlockBytes() > 0
            && new WorkerGrid(attempt.getWorkerIds().size())
                .isWorthwhile((long) attempt.getLayout().getTaskCount() * targetCount);
    for (int task : attempt.getLocalTasks()) {
      if (task < targetCount) {
        inboxes.put(
            task,
            new Inbox(
                attempt.createSignal(),
                Wait.INPUT,
                usesGrid ? 2 : 1,
                directRoute::checkCompletion));
      }
    }
    gridRelay = usesGrid ? new GridRoute(attempt, messenger, ~spec.id(), inboxes).getRelay() : null;
  }

  /**
   * Returns the smallest full block that takes the direct route. A budget that shrinks blocks also
   * shrinks the grid's messages, so the second hop saves fewer messages than for last blocks.
   */
  static int getMinFullBlockBytes(int minDirectBlockBytes) {
    return minDirectBlockBytes / 2;
  }

  @Override
  public List<BatchSink> openSenders(int task) {
    countWideSenders(attempt.getLaneCount());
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

  private void countWideSenders(int delta) {
    if (2 * targetCount > attempt.getLayout().getTaskCount()) {
      attempt.getOpenWideSenderCount().addAndGet(delta);
    }
  }

  private int computeSharedBlockBytes() {
    Budgets budgets = attempt.getBudgets();
    long blockCount = (long) attempt.getLocalTasks().length * attempt.getLaneCount() * targetCount;
    long messageCount =
        (long) Messenger.MIN_WINDOW
            * attempt.getLayout().getTaskCount()
            * attempt.countMaxTasksPerWorker(targetCount);
    long bytes =
        Math.min(
            budgets.blocks().getTotalBytes() / blockCount,
            budgets.windows().getTotalBytes() / messageCount);
    return Math.clamp(
        (long) (bytes * BufferBudget.SHARED_FRACTION / spec.sharerCount()),
        BlockWriter.MIN_BLOCK_BYTES,
        BlockWriter.MAX_BLOCK_BYTES);
  }

  private BatchSink openSender(int task, int lane) {
    Sender.Partitioning partitioning =
        spec.routing() instanceof Routing.Hash hash
            ? new Sender.Partitioning(
                new Router(spec, hash, attempt.getLayout(), task),
                targetCount,
                task,
                spec.secondOwnerRole(),
                target ->
                    spec.secondOwnerRole() == SecondOwners.Role.FORCED_PROBE
                        ? (task + target) % 2 == 0
                        : directRoute.isBehind(task, target))
            : null;
    LaneOutput output = new LaneOutput(task, lane);
    int origin = task + lane * targetCount / attempt.getLaneCount();
    return new Sender(
        layout, partitioning, new BlockWriter(layout, targetCount, origin, output), output::finish);
  }
}

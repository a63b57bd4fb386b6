package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import org.jspecify.annotations.Nullable;

/**
 * Emits one lane's probe rows in their order, packed and followed by the words of their payloads.
 *
 * <p>Every window costs two messages for each owner, so it is as large as memory allows: first the
 * exchange buffers, and then the join's part of the pool. A window whose requests are large enough
 * before that travels while the next one fills.
 */
public final class LookupSender implements BatchSink {
  /** Less than this is not reserved, like any operator's batch. */
  private static final long RESERVATION_STEP_BYTES = 64 << 10;

  /**
   * Where a sender runs.
   *
   * @param budgetFraction the most of the exchange buffers for the join on this worker
   * @param maxPoolBytes the most of the pool for the lane
   */
  public record Lane(int task, int taskCount, double budgetFraction, long maxPoolBytes) {}

  private final LookupSpec spec;
  private final Lane lane;
  private final RequestExchange.Client client;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final MemoryReservation memory;
  private final RowPacker pendingPacker;
  private final RowPacker keyPacker;
  private final KeySetCodec codec = new KeySetCodec();
  private int[] owners = new int[0];
  private long reservedBytes;
  private @Nullable LookupWindow openWindow;
  private @Nullable LookupWindow sentWindow;

  private LookupSender(
      LookupSpec spec,
      Lane lane,
      RequestExchange exchange,
      OperatorContext context,
      BatchSink downstream) {
    this.spec = spec;
    this.lane = lane;
    this.context = context;
    this.downstream = downstream;
    client = exchange.openClient(lane.task, lane.budgetFraction);
    memory = context.createReservation();
    pendingPacker = new RowPacker(spec.pendingLayout);
    keyPacker = new RowPacker(spec.keyLayout);
  }

  public static BatchSink create(
      LookupSpec spec,
      Lane lane,
      RequestExchange exchange,
      OperatorContext context,
      BatchSink downstream) {
    return new BatchSplitter(
        KeySetCodec.MAX_KEY_COUNT / 2, new LookupSender(spec, lane, exchange, context, downstream));
  }

  @Override
  public void accept(Batch batch) {
    if (openWindow == null) {
      openWindow = new LookupWindow(spec, lane.taskCount, client.openRound());
    }
    if (owners.length < batch.rowCount()) {
      owners = new int[Math.max(batch.rowCount(), 2 * owners.length)];
    }
    Batch keys = batch.selectColumns(spec.keyIndexes);
    client.findOwners(keys, owners);
    openWindow.addRows(
        pendingPacker.pack(batch.selectColumns(spec.pendingIndexes)), packKeys(keys), owners);
    if (openWindow.findMaxKeyCount()
        >= LookupSpec.getMaxRequestKeyCount(context.getBatchRowCount())) {
      sendOpenWindow();
    }
    while (!tryReserveWindows()) {
      if (sentWindow == null) {
        sendOpenWindow();
      }
      emitSentWindow();
    }
  }

  @Override
  public void finish() {
    sendOpenWindow();
    emitSentWindow();
    memory.close();
    client.finish();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private long[] packKeys(Batch keys) {
    return spec.keyLayout.getWordCount() == 0
        ? new long[keys.rowCount()]
        : Batches.getWords(keyPacker.pack(keys), 0);
  }

  /** Sends the open window's keys, and emits the previous window while they travel. */
  private void sendOpenWindow() {
    if (openWindow != null) {
      openWindow.sendRequests(lane.task, codec);
      emitSentWindow();
      sentWindow = openWindow;
      openWindow = null;
    }
  }

  private void emitSentWindow() {
    if (sentWindow == null) {
      return;
    }
    sentWindow.awaitReplies();
    while (sentWindow.hasRows() && downstream.needsInput()) {
      context.checkpoint();
      Batch batch = sentWindow.removeBatch();
      // The next lookup of the pipeline fills its window with the memory that this one frees.
      if (getWindowBytes() < reservedBytes) {
        var _ = tryReserveWindows();
      }
      downstream.accept(batch);
    }
    sentWindow = null;
  }

  private long getWindowBytes() {
    long bytes =
        (openWindow == null ? 0 : openWindow.getBytes())
            + (sentWindow == null ? 0 : sentWindow.getBytes());
    return bytes - bytes % RESERVATION_STEP_BYTES;
  }

  /** Resizes the memory to that of the windows. Shrinking always succeeds. */
  private boolean tryReserveWindows() {
    long bytes = getWindowBytes();
    if (bytes == reservedBytes) {
      return true;
    }
    long leasedBytes = client.requestLease(bytes);
    long poolBytes = bytes - leasedBytes;
    if (poolBytes <= lane.maxPoolBytes && memory.tryResize(poolBytes)) {
      var _ = client.trimLease(leasedBytes);
    } else if (bytes < reservedBytes) {
      // The lease stays above its fair share until enough rows have left.
      memory.resize(bytes - client.trimLease(bytes));
    } else {
      return false;
    }
    reservedBytes = bytes;
    return true;
  }
}

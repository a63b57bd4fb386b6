package dev.trivet.execution.remote;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.exchange.BlockPartitions;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.plan.TaskLayout;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks up one lane's probe rows. They wait by owner, and one request has the keys of all rows that
 * wait for an owner. Those rows are emitted when its reply arrives.
 *
 * <p>Messages cost the same at any size, so rows wait as long as memory allows: first the exchange
 * buffers, and then the join's part of the pool. Then the owners with the most rows go first.
 */
public final class LookupSender implements BatchSink {
  /** Less than this is not reserved, like any operator's batch. */
  private static final long RESERVATION_STEP_BYTES = 64 << 10;

  /** At least this part of the rows' bytes is reserved for open requests and their replies. */
  private static final int ROW_BYTES_PER_REPLY_BYTE = 16;

  /**
   * Where a sender runs.
   *
   * @param budgetFraction the most of the exchange buffers for the join on this worker
   * @param maxPoolBytes the most of the pool for the lane
   */
  public record Lane(int task, TaskLayout layout, double budgetFraction, long maxPoolBytes) {}

  /** A limited sort above the lookup. {@code laneLimit} is one lane's share of its limit. */
  public record TopLimit(ScoreFilter filter, int laneLimit) {}

  /** {@code replyIndexes} has the index of each row's key in the reply. */
  private record OpenRequest(BlockPartitions.Run rows, char[] replyIndexes) {}

  private final LookupSpec spec;
  private final Lane lane;
  private final int taskCount;
  private final int maxOpenRequestCount;
  private final @Nullable KeyStripes stripes;
  private final RequestExchange.Client client;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final MemoryReservation memory;
  private final RowPacker pendingPacker;
  private final RowPacker keyPacker;
  private final BlockPartitions pendingRows;
  private final @Nullable PendingRowPruner pruner;
  private final ReplyCodec replyCodec;
  private final KeySetCodec codec = new KeySetCodec();
  private final ByteOutput output = new ByteOutput();
  private final Map<Integer, OpenRequest> openRequests = new HashMap<>();
  private int[] owners = new int[0];
  private long[] requestKeys = new long[0];

  private long replyBytes;
  private long reservedBytes;

  private LookupSender(
      LookupSpec spec,
      Lane lane,
      @Nullable TopLimit limit,
      RequestExchange exchange,
      OperatorContext context,
      BatchSink downstream) {
    this.spec = spec;
    this.lane = lane;
    this.context = context;
    this.downstream = downstream;
    taskCount = lane.layout.getTaskCount();
    // Memory bounds the open requests. Under a limited sort, early replies raise the threshold.
    maxOpenRequestCount =
        limit == null && context.getChoices().allows(Choice.SEND_QUEUES)
            ? Integer.MAX_VALUE
            : taskCount;
    stripes =
        spec.isStriped()
            ? spec.createStripes(spec.getRoutingIndexes(), lane.layout, lane.task)
            : null;
    client = exchange.openClient(lane.task, lane.budgetFraction);
    memory = context.createReservation();
    pendingPacker = new RowPacker(spec.pendingLayout);
    keyPacker = new RowPacker(spec.keyLayout);
    pendingRows = new BlockPartitions(spec.pendingLayout, taskCount, context.getBatchRowCount());
    replyCodec = new ReplyCodec(spec);
    pruner =
        limit == null
            ? null
            : new PendingRowPruner(spec, limit, pendingRows, context.getBatchRowCount());
  }

  /**
   * Returns a sink of the probe rows, which emits them packed and followed by their build words.
   */
  public static BatchSink create(
      LookupSpec spec,
      Lane lane,
      @Nullable TopLimit limit,
      RequestExchange exchange,
      OperatorContext context,
      BatchSink downstream) {
    // A request can exceed its key limit by one batch and two blocks.
    return new BatchSplitter(
        KeySetCodec.MAX_KEY_COUNT / 4,
        new LookupSender(spec, lane, limit, exchange, context, downstream));
  }

  @Override
  public void accept(Batch batch) {
    if (owners.length < batch.rowCount()) {
      owners = new int[Math.max(batch.rowCount(), 2 * owners.length)];
    }
    client.yieldToServers();
    pendingRows.appendRows(packRows(locateRows(batch)), owners);
    int maxKeyCount = LookupSpec.getMaxRequestKeyCount(context.getBatchRowCount());
    for (int owner = 0; owner < taskCount; owner++) {
      if (pendingRows.getRowCount(owner) >= maxKeyCount) {
        sendRequest(owner);
      }
    }
    if (pruner != null && batch.rowCount() > 0) {
      int owner = pruner.chooseEarlyOwner(batch, owners);
      if (owner != EarlyRequestPolicy.NO_OWNER) {
        sendRequest(owner);
      }
    }
    while (client.hasReply() || openRequests.size() > maxOpenRequestCount) {
      emitReply();
    }
    reserveMemory();
  }

  /** Starts after this task, so that the tasks load all links evenly. */
  @Override
  public void finish() {
    for (int step = 1; step <= taskCount && downstream.needsInput(); step++) {
      sendRequest((lane.task + step) % taskCount);
      reserveMemory();
    }
    while (!openRequests.isEmpty()) {
      emitReply();
    }
    memory.close();
    client.finish();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  /** Fills {@link #owners}, and returns the rows with the keys that their requests will have. */
  private Batch locateRows(Batch batch) {
    if (stripes != null) {
      return batch.appendColumn(new LongVector(stripes.locateRows(batch, owners), null));
    }
    client.findOwners(batch, owners);
    return batch;
  }

  private Batch packRows(Batch batch) {
    Batch packed = pendingPacker.pack(batch.selectColumns(spec.otherIndexes));
    if (spec.keyLayout.getWordCount() > 0) {
      long[] words = ((LongVector) packed.getColumn(0)).values();
      long[] keys =
          ((LongVector) keyPacker.pack(batch.selectColumns(spec.keyIndexes)).getColumn(0)).values();
      for (int row = 0, rowCount = batch.rowCount(); row < rowCount; row++) {
        words[row] |= keys[row];
      }
    }
    return packed;
  }

  /** Returns false if no row waits for a request. */
  private boolean trySendLargestRequest() {
    int owner = pendingRows.findLargestPartition();
    if (owner >= 0) {
      sendRequest(owner);
    }
    return owner >= 0;
  }

  private void sendRequest(int owner) {
    if (pruner != null) {
      context.checkpoint();
      pruner.pruneRows(owner);
    }
    BlockPartitions.Run rows = pendingRows.takeRun(owner);
    int rowCount = rows.getRowCount();
    if (rowCount == 0) {
      return;
    }
    context.checkpoint();
    if (requestKeys.length < rowCount) {
      requestKeys = new long[rowCount + rowCount / 4];
    }
    pendingRows.readLowBits(rows, spec.keyLayout.getBitCount(), requestKeys);
    output.clear();
    char[] replyIndexes = codec.encodeKeys(requestKeys, rowCount, output);
    openRequests.put(
        client.sendRequest(owner, output.toByteArray()), new OpenRequest(rows, replyIndexes));
    replyBytes += getReplyBytes(rowCount);
  }

  /** Waits for any reply, and emits the rows of its request. */
  private void emitReply() {
    RequestExchange.Reply reply = client.takeReply();
    OpenRequest request = requireNonNull(openRequests.remove(reply.id()));
    replyCodec.openReply(reply.payload(), request.replyIndexes);
    pendingRows.readRun(
        request.rows,
        pending -> {
          context.checkpoint();
          if (downstream.needsInput()) {
            downstream.accept(replyCodec.appendBuildWords(pending));
          }
        });
    pendingRows.releaseRun(request.rows);
    replyBytes -= getReplyBytes(request.rows.getRowCount());
    // The next lookup of the pipeline holds its rows in the memory that this one frees.
    if (getUsedBytes() < reservedBytes) {
      var _ = tryResizeMemory();
    }
  }

  /** Covers a request's indexes, and the larger of the request and its reply. */
  private long getReplyBytes(long rowCount) {
    int bitCount = Math.max(spec.keyLayout.getBitCount(), spec.buildRowCodec.getRowBitCount());
    return rowCount * (Character.SIZE + bitCount) / Byte.SIZE;
  }

  private long getUsedBytes() {
    long rowBytes = pendingRows.getTotalBytes();
    long bytes = rowBytes + Math.max(replyBytes, rowBytes / ROW_BYTES_PER_REPLY_BYTE);
    return bytes - bytes % RESERVATION_STEP_BYTES;
  }

  /** Emits rows until the remaining ones fit. */
  private void reserveMemory() {
    while (!tryResizeMemory()) {
      while (replyBytes < pendingRows.getTotalBytes() / ROW_BYTES_PER_REPLY_BYTE
          && trySendLargestRequest()) {}
      // The threshold may have dropped all rows.
      if (!openRequests.isEmpty()) {
        emitReply();
      }
    }
  }

  /** Shrinking always succeeds. */
  private boolean tryResizeMemory() {
    long bytes = getUsedBytes();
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

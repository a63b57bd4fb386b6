package dev.trivet.optimizer.cost;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.execution.remote.LookupSpec;
import dev.trivet.io.Sizing;
import dev.trivet.optimizer.estimate.RowSize;
import java.util.List;

/**
 * The cost of a remote lookup's requests and replies, without the probes of its hash tables.
 *
 * @param fixedWork the messages of the first round, which no runtime filter removes
 * @param poolBytes what the busiest worker's pending rows need beyond the exchange buffers
 */
public record LookupCost(Work fixedWork, Work streamWork, double poolBytes) {
  /** Routing a key, sorting, encoding and decoding it, and finding its reply. */
  private static final double KEY_NANOS = 14;

  private static final double MAX_POOL_FRACTION = 1.0 / 6;

  /**
   * A pipeline's lookups fill their buffers one after another, so each gets more than an equal
   * share.
   */
  private static final double EXCHANGE_BUFFER_SHARE = 0.75;

  /** The unary part of an encoded key. */
  private static final double KEY_OVERHEAD_BITS = 2;

  /**
   * The parts of a lookup's probe rows; {@code pending} excludes the keys. All have the probe's row
   * count.
   */
  public record Rows(RowSize pending, RowSize keys, RowSize payloads, double matchFraction) {}

  public static long getMaxPoolBytes(CostModel model) {
    return (long) (MAX_POOL_FRACTION * model.getMemoryLimitBytes());
  }

  public static LookupCost estimateCost(
      CostModel model, Rows rows, Tasks senders, Tasks owners, List<Domain> stripeDomains) {
    double rowCount = rows.keys.rowCount();
    double workerRowCount = rowCount * senders.memoryFactor();
    double rowBytes = Math.max(1, getPendingRowBytes(rows));
    Sizing worker = model.getSmallestWorker();
    double bufferBytes =
        EXCHANGE_BUFFER_SHARE
            * (worker.getExchangeBlockBudgetBytes() + worker.getExchangeWindowBudgetBytes());
    double workerRequestCount = (double) model.getLaneCount() * owners.taskCount();
    double fullRoundRowCount =
        workerRequestCount * LookupSpec.getMaxRequestKeyCount(Batch.DEFAULT_ROW_COUNT);
    double pendingRowCount =
        Math.min(2 * fullRoundRowCount, (bufferBytes + getMaxPoolBytes(model)) / rowBytes);
    double roundCount =
        Math.max(1, Math.ceil(workerRowCount / Math.min(fullRoundRowCount, pendingRowCount)));
    double requestKeyCount = Math.max(1, workerRowCount / roundCount / workerRequestCount);
    double keyRange =
        stripeDomains.isEmpty()
            ? Math.pow(2, rows.keys.packedBits())
            : KeyStripes.countCodes(stripeDomains) / owners.taskCount();
    double keyBits =
        KEY_OVERHEAD_BITS + Math.max(0, Math.log(keyRange / requestKeyCount) / Math.log(2));
    RowSize requests = new RowSize(rowCount, rows.keys.columnCount(), keyBits, 0, 0);
    double replyBits = rows.payloads.packedBits() + 1;
    if (LookupSpec.usesSparseReply(replyBits, rows.matchFraction)) {
      replyBits = 1 + replyBits * rows.matchFraction;
    }
    RowSize replies = new RowSize(rowCount, 1, replyBits, 0, 0);

    double transferNanos = CpuCosts.getTransferNanos(requests) + CpuCosts.getTransferNanos(replies);
    // The pending rows exceed the processor's cache, so holding a row costs as much as sending it.
    double senderNanos = rowCount * KEY_NANOS + 2 * CpuCosts.getTransferNanos(rows.pending);
    double roundNanos = senders.taskCount() * workerRequestCount * CpuCosts.MESSAGE_NANOS;
    Work roundWork = senders.getCpuWork(roundNanos).add(owners.getCpuWork(roundNanos));
    double linkSeconds =
        (requests.getEncodedBytes() + replies.getEncodedBytes())
            * (1 - 1.0 / owners.taskCount())
            * Math.max(senders.linkSecondsPerByte(), owners.linkSecondsPerByte());
    return new LookupCost(
        roundWork,
        new Work(0, linkSeconds, linkSeconds, 0)
            .add(senders.getCpuWork(senderNanos + transferNanos))
            .add(owners.getCpuWork(transferNanos))
            .add(roundWork.multiply(roundCount - 1)),
        Math.max(0, Math.min(workerRowCount, pendingRowCount) * rowBytes - bufferBytes));
  }

  private static double getPendingRowBytes(Rows rows) {
    return Math.ceil((rows.pending.packedBits() + rows.keys.packedBits()) / Byte.SIZE)
        + rows.pending.stringBytes();
  }
}

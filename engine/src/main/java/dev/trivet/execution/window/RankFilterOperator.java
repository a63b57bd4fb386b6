package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.Field;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.ReductionPolicy;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator of a {@link RankFilter}. It never spills, because it may emit rows at any time. */
public final class RankFilterOperator implements PartitionSink {
  /** Keeps every array, and the count of partitions, far below their limits. */
  private static final long MAX_RETAINED_BYTES = 1L << 29;

  /** Before an exchange, rows that pile up as ties are not worth more than this. */
  private static final long MAX_PARTIAL_BYTES = 64L << 20;

  /** Smaller arrays are reused after a flush, so that they stay in the cache. */
  private static final long MAX_REUSED_BYTES = 4L << 20;

  private final RankFilter node;
  private final List<Field> fields;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final MemoryReservation memory;

  /**
   * Null if the operator sees whole partitions, and therefore saves a sort whatever their count.
   */
  private final @Nullable ReductionPolicy policy;

  private RankedRows rows;

  private RankFilterOperator(
      RankFilter node,
      List<Field> fields,
      @Nullable ReductionPolicy policy,
      OperatorContext context,
      BatchSink downstream) {
    this.node = node;
    this.fields = fields;
    this.policy = policy;
    this.context = context;
    this.downstream = downstream;
    memory = context.createReservation();
    rows = new RankedRows(node, fields, context);
  }

  /** Creates an operator that precedes an exchange, and that rows bypass if it drops few. */
  public static BatchSink createPartial(
      RankFilter node, List<Field> fields, OperatorContext context, BatchSink downstream) {
    StringCodes codes =
        new StringCodes(
            new Window(node.input(), node.partitionKeys(), node.order(), List.of()), fields);
    Window coded = codes.codedNode;
    return codes.encodeInput(
        new RankFilterOperator(
            new RankFilter(coded.input(), coded.partitionKeys(), coded.order(), node.limit()),
            codes.codedFields,
            new ReductionPolicy(),
            context,
            codes.decodeOutput(downstream)));
  }

  /** Creates an operator that holds its rows for as long as it has memory. */
  static PartitionSink createFinal(
      RankFilter node, List<Field> fields, OperatorContext context, PartitionSink downstream) {
    return new RankFilterOperator(node, fields, null, context, downstream);
  }

  @Override
  public void accept(Batch batch) {
    if (policy != null && policy.tryBypass(batch.rowCount())) {
      downstream.accept(batch);
      return;
    }
    int[] groups = rows.add(batch);
    long bytes = rows.getRetainedBytes();
    boolean isFull = bytes > MAX_RETAINED_BYTES;
    if (policy != null) {
      policy.recordRows(groups, batch.rowCount());
      isFull =
          bytes > MAX_PARTIAL_BYTES
              || rows.getGroupCount() + batch.rowCount() > ReductionPolicy.MAX_GROUP_COUNT
              || policy.shouldFlush(rows.getGroupCount());
    }
    // Growth and compaction each need a second copy.
    if (isFull || (2 * bytes > memory.getBytes() && !memory.tryResize(2 * bytes))) {
      flush();
    }
  }

  @Override
  public void endPartition() {
    flush();
    if (downstream instanceof PartitionSink window) {
      window.endPartition();
    }
  }

  @Override
  public void finish() {
    flush();
    memory.close();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void flush() {
    Batch kept = rows.compact();
    long bytes = rows.getRetainedBytes();
    boolean isReused = bytes <= Math.min(MAX_REUSED_BYTES, memory.getBytes() / 2);
    if (!isReused) {
      memory.resize(Math.min(memory.getBytes() / 2, bytes));
      rows = new RankedRows(node, fields, context);
    }
    if (policy != null) {
      policy.recordFlush(kept.rowCount());
    }
    if (kept.rowCount() > 0) {
      new BatchSplitter(context.getBatchRowCount(), downstream).accept(kept);
    }
    if (isReused) {
      rows.clearRows();
    } else {
      memory.close();
    }
  }
}

package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowPacker;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Consumes a join's right input, and evicts hash partitions while the rest does not fit. */
public final class JoinBuilder implements BatchSink {
  private final JoinSpec spec;
  private final OperatorContext context;
  private final int depth;
  private final Consumer<BuildSide> consumer;
  private final KeyCoder coder;
  private final RowPacker packer;
  private final BatchGatherer gatherer;
  private final MemoryReservation memory;
  private final BuildRows resident;
  private @Nullable SpillPartitions spilled;
  private int residentCount = SpillPartitions.COUNT;
  private long rowCount;
  private int[] matchableRows = new int[0];
  private long[] packedCodes = new long[0];

  /** Creates a builder that passes its result, with one user, to {@code consumer}. */
  public JoinBuilder(JoinSpec spec, OperatorContext context, Consumer<BuildSide> consumer) {
    this(spec, context, 0, consumer);
  }

  JoinBuilder(JoinSpec spec, OperatorContext context, int depth, Consumer<BuildSide> consumer) {
    this.spec = spec;
    this.context = context;
    this.depth = depth;
    this.consumer = consumer;
    coder = new KeyCoder(spec, spec.buildKeyIndexes);
    packer = new RowPacker(spec.buildLayout);
    gatherer = new BatchGatherer(spec.buildLayout.getPackedTypes().size());
    memory = context.createReservation();
    resident = new BuildRows(spec);
  }

  @Override
  public void accept(Batch batch) {
    long[] codes = coder.encode(batch);
    Batch packed = packer.pack(batch.selectColumns(spec.payloadIndexes));
    if (matchableRows.length < batch.rowCount()) {
      matchableRows = new int[batch.rowCount()];
    }
    long[] firstWords = ((LongVector) packed.getColumn(0)).values();
    int matchableCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      firstWords[row] |= codes[row] < 0 ? spec.unmatchableCode : codes[row];
      matchableRows[matchableCount] = row;
      matchableCount += (int) (~codes[row] >>> (Long.SIZE - 1));
    }
    acceptPacked(
        spec.join.type().keepsUnmatchedRight()
            ? packed
            : gatherer.filter(packed, matchableRows, matchableCount));
  }

  /** Consumes rows that are already packed with their codes, such as those of a spill file. */
  void acceptPacked(Batch packed) {
    rowCount += packed.rowCount();
    distribute(packed);
    while (resident.exceedsTableLimit()
        || exceedsPlannedLimit()
        || !memory.tryResize(resident.getTableBytes())) {
      evictPartition();
    }
  }

  @Override
  public void finish() {
    while (!memory.tryResizeBriefly(resident.getPeakBytes())) {
      evictPartition();
    }
    JoinTable table = new JoinTable(spec, resident.takeChunks());
    memory.resize(table.getRetainedBytes());
    if (spilled != null) {
      spilled.finish();
    }
    consumer.accept(new BuildSide(table, memory, spilled, residentCount, depth, rowCount));
  }

  /** A spilled partition is joined after the earlier joins have released their memory. */
  private boolean exceedsPlannedLimit() {
    return depth == 0 && resident.getTableBytes() > spec.join.maxResidentBytes();
  }

  private void distribute(Batch packed) {
    if (spilled == null) {
      resident.add(packed);
      return;
    }
    if (packedCodes.length < packed.rowCount()) {
      packedCodes = new long[packed.rowCount()];
    }
    long[] firstWords = ((LongVector) packed.getColumn(0)).values();
    for (int row = 0; row < packed.rowCount(); row++) {
      packedCodes[row] = firstWords[row] & spec.codeMask;
    }
    int count = spilled.spillRows(packed, packedCodes, residentCount);
    resident.add(gatherer.filter(packed, spilled.getResidentRows(), count));
  }

  /** With no partition left, no row is resident and the caller's resize to zero succeeds. */
  private void evictPartition() {
    if (spilled == null) {
      spilled = new SpillPartitions(context, spec.buildLayout.getPackedTypes(), depth);
    }
    residentCount--;
    List<Batch> chunks = resident.takeChunks();
    while (!chunks.isEmpty()) {
      context.checkpoint();
      distribute(chunks.removeLast());
    }
  }
}

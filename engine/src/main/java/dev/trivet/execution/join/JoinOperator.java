package dev.trivet.execution.join;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowPacker;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import org.jspecify.annotations.Nullable;

/** Streams a join's left input through its {@link BuildSide}, of which it ends one use. */
public final class JoinOperator implements BatchSink {
  private final JoinSpec spec;
  private final BuildSide build;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final KeyCoder coder;
  private final RowPacker packer;
  private final BatchGatherer gatherer;
  private final @Nullable SpillPartitions spilled;
  private @Nullable TableProber prober;

  public JoinOperator(
      JoinSpec spec, BuildSide build, OperatorContext context, BatchSink downstream) {
    this.spec = spec;
    this.build = build;
    this.context = context;
    this.downstream = downstream;
    coder = new KeyCoder(spec, spec.probeKeyIndexes);
    packer = new RowPacker(spec.probeLayout);
    gatherer = new BatchGatherer(spec.probeColumns.size());
    prober = new TableProber(spec, build.getTable(), context, downstream);
    spilled =
        build.spilled == null
            ? null
            : new SpillPartitions(context, spec.probeLayout.getPackedTypes(), build.depth);
  }

  @Override
  public void accept(Batch batch) {
    Batch resident = batch;
    if (spilled != null) {
      int count = spilled.spillRows(packer.pack(batch), coder.encode(batch), build.residentCount);
      resident = gatherer.filter(batch, spilled.getResidentRows(), count);
    }
    if (resident.rowCount() > 0) {
      requireNonNull(prober).probe(resident, coder.encode(resident));
    }
  }

  @Override
  public boolean needsInput() {
    return (build.rowCount > 0 || spec.join.type().keepsUnmatchedLeft()) && downstream.needsInput();
  }

  @Override
  public void finish() {
    complete();
    downstream.finish();
  }

  /** Emits all remaining rows, without finishing the downstream sink. */
  void complete() {
    requireNonNull(prober).finish();
    // The spilled partitions need the resident table's memory.
    prober = null;
    build.releaseTable();
    if (spilled != null) {
      spilled.finish();
      SpilledJoin join = new SpilledJoin(spec, context, downstream);
      for (int partition = build.residentCount; partition < SpillPartitions.COUNT; partition++) {
        SpillFile buildFile = requireNonNull(build.spilled).getFile(partition);
        join.joinPartition(build, buildFile, spilled.getFile(partition));
      }
      spilled.close();
    }
    build.releaseFiles();
  }
}

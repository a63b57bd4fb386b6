package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.RowPacker;
import java.util.Arrays;

/** Turns one lane's probe rows into those of {@link LookupSpec#getOwnerJoin}. */
public final class OwnerRowPacker {
  private final LookupSpec spec;
  private final int task;
  private final RowPacker packer;
  private long[] tags = new long[0];

  public OwnerRowPacker(LookupSpec spec, int task) {
    this.spec = spec;
    this.task = task;
    packer = new RowPacker(spec.pendingLayout);
  }

  /** Returns rows that are tagged with this task, and valid until the next call. */
  public Batch packRows(Batch probe) {
    if (tags.length < probe.rowCount()) {
      tags = new long[probe.rowCount()];
      Arrays.fill(tags, task);
    }
    Batch keys = probe.selectColumns(spec.keyIndexes);
    return Batches.appendColumns(
        Batches.appendColumns(keys, Batches.wrapWords(probe.rowCount(), tags)),
        packer.pack(probe.selectColumns(spec.pendingIndexes)));
  }
}

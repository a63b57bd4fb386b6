package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.RowUnpacker;

/** Turns one lane's packed rows into {@link LookupSpec#getJoinedColumns}. */
public final class JoinedRowUnpacker {
  private final int pendingColumnCount;
  private final RowUnpacker pendingUnpacker;
  private final RowUnpacker payloadUnpacker;
  private final BatchGatherer gatherer;
  private int[] selection = new int[0];

  public JoinedRowUnpacker(LookupSpec spec) {
    pendingColumnCount = spec.getPackedPendingColumnCount();
    pendingUnpacker = new RowUnpacker(spec.pendingLayout);
    payloadUnpacker = new RowUnpacker(spec.payloadLayout);
    gatherer = new BatchGatherer(pendingColumnCount + spec.payloadLayout.getWordCount());
  }

  /** Returns those rows of a {@link LookupSender} that the join emits, which may be none. */
  public Batch unpackAnsweredRows(Batch answered) {
    int count =
        selectEmittedRows(Batches.getWords(answered, pendingColumnCount), answered.rowCount());
    Batch emitted = gatherer.filter(answered, selection, count);
    return Batches.appendColumns(
        pendingUnpacker.unpack(emitted),
        payloadUnpacker.unpack(Batches.skipColumns(emitted, pendingColumnCount)));
  }

  /** Unpacks rows of {@link LookupSpec#getOwnerJoin}. */
  public Batch unpackOwnerRows(Batch joined) {
    return Batches.appendColumns(
        pendingUnpacker.unpack(Batches.skipColumns(joined, 1)),
        Batches.skipColumns(joined, 1 + pendingColumnCount));
  }

  private int selectEmittedRows(long[] flagWords, int rowCount) {
    if (selection.length < rowCount) {
      selection = new int[Math.max(rowCount, 2 * selection.length)];
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[count] = row;
      count += (int) flagWords[row] & 1;
    }
    return count;
  }
}

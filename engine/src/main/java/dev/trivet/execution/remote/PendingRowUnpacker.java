package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import java.util.function.IntPredicate;

/** Restores probe columns from rows in {@link LookupSpec#pendingLayout}, for one lane. */
final class PendingRowUnpacker {
  private final LookupSpec spec;
  private final IntPredicate isColumnRead;
  private final RowUnpacker keyUnpacker;
  private final RowUnpacker otherUnpacker;

  /** {@code isColumnRead} tests the index of a probe column. */
  PendingRowUnpacker(LookupSpec spec, IntPredicate isColumnRead) {
    this.spec = spec;
    this.isColumnRead = isColumnRead;
    keyUnpacker = new RowUnpacker(spec.keyLayout);
    otherUnpacker = new RowUnpacker(spec.pendingLayout);
  }

  /** Returns probe rows whose other columns are null. They are valid until the next call. */
  Batch unpackRows(Batch packed) {
    Vector[] columns = new Vector[spec.probeColumnCount];
    unpackFields(packed, keyUnpacker, spec.keyIndexes, columns);
    unpackFields(packed, otherUnpacker, spec.otherIndexes, columns);
    return new Batch(packed.rowCount(), columns);
  }

  private void unpackFields(Batch packed, RowUnpacker unpacker, int[] indexes, Vector[] columns) {
    for (int field = 0; field < indexes.length; field++) {
      if (isColumnRead.test(indexes[field])) {
        columns[indexes[field]] = unpacker.unpackField(packed, field);
      }
    }
  }
}

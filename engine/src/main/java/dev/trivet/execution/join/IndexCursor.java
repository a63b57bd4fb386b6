package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;

/** Iterates over the candidates that one {@link TableIndex} has for each row of a probe batch. */
final class IndexCursor {
  private final TableIndex index;
  private final IndexPointEncoder encoder;
  private final int validCount;
  private IndexPoints points = new IndexPoints(0);

  /** Each probe row's range of positions that satisfy the first bound. */
  private int[] starts = new int[0];

  private int[] ends = new int[0];

  /** Each probe row's last visited position. Positions are visited in descending order. */
  private int[] cursors = new int[0];

  IndexCursor(TableIndex index, IndexPointEncoder encoder) {
    this.index = index;
    this.encoder = encoder;
    validCount = index.getValidCount();
  }

  /** Starts the iteration for each row of {@code batch}, whose join keys have {@code codes}. */
  void openBatch(Batch batch, long[] codes) {
    int rowCount = batch.rowCount();
    if (starts.length < rowCount) {
      int capacity = Math.max(rowCount, 2 * starts.length);
      points = new IndexPoints(capacity);
      starts = new int[capacity];
      ends = new int[capacity];
      cursors = new int[capacity];
    }
    encoder.encodeRows(batch, codes, points, 0);
    int[] slotStarts = index.slotStarts;
    // A loop without branches overlaps its cache misses.
    for (int row = 0; row < rowCount; row++) {
      int slot = IndexOrder.getSlot(points.hashes[row], slotStarts.length - 1);
      starts[row] = slotStarts[slot];
      ends[row] = slotStarts[slot + 1];
    }
    for (int row = 0; row < rowCount; row++) {
      ends[row] = index.findEnd(starts[row], ends[row], points.primary[row]);
      cursors[row] = points.states[row] == IndexPoints.EXCLUDED ? 0 : index.rows.length;
    }
  }

  /**
   * Returns the next build row that is a candidate for {@code probeRow}, or -1 to end its
   * iteration.
   */
  int findNextCandidate(int probeRow) {
    int position = cursors[probeRow];
    if (position > validCount || points.states[probeRow] == IndexPoints.FAILED) {
      position--;
    } else {
      position = Math.min(position, ends[probeRow]);
      do {
        position = index.findPrevious(starts[probeRow], position, points.secondary[probeRow]);
      } while (position >= 0 && index.hashes[position] != points.hashes[probeRow]);
    }
    cursors[probeRow] = position;
    return position < 0 ? -1 : index.rows[position];
  }

  /** Returns whether the iteration of {@code probeRow} includes {@code buildRow}. */
  boolean isCandidate(int probeRow, int buildRow) {
    int position = index.positions[buildRow];
    if (position < 0 || points.states[probeRow] == IndexPoints.EXCLUDED) {
      return false;
    }
    return position >= validCount
        || points.states[probeRow] == IndexPoints.FAILED
        || (position >= starts[probeRow]
            && position < ends[probeRow]
            && index.hashes[position] == points.hashes[probeRow]
            && index.secondary[position] <= points.secondary[probeRow]);
  }
}

package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;

/** The row being evaluated. Positions count the sorted rows, and every end is exclusive. */
final class CurrentRow {
  /** The output batch's input columns, and the row's index in them. */
  Batch batch = new Batch(0);

  int row;
  long position = -1;
  long partitionStart;
  long partitionEnd;
  long peerStart;
  long peerEnd;

  /** The index of the row's peer group, counted over all partitions. */
  long peerIndex = -1;

  long firstPeerIndex;

  private final RunScanner partitions;
  private final RunScanner peerGroups;
  private long partitionIndex = -1;

  CurrentRow(SortedInput input) {
    partitions = input.scanPartitions();
    peerGroups = input.scanPeerGroups();
  }

  void advance(Batch nextBatch, int nextRow) {
    batch = nextBatch;
    row = nextRow;
    position++;
    if (position == peerEnd) {
      peerStart = position;
      peerEnd = peerGroups.findRunStart(++peerIndex + 1);
    }
    if (position == partitionEnd) {
      partitionStart = position;
      partitionEnd = partitions.findRunStart(++partitionIndex + 1);
      firstPeerIndex = peerIndex;
    }
  }

  long clampToPartition(long anyPosition) {
    return Math.clamp(anyPosition, partitionStart, partitionEnd);
  }
}

package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.join.SplitLookup;

/** Joins one lane's pending rows with their replies. It drops unmatched rows before unpacking. */
final class ReplyJoiner {
  private final LookupSpec spec;
  private final SplitLookup lookup;
  private final RowUnpacker keyUnpacker;
  private final RowUnpacker otherUnpacker;
  private final BatchGatherer gatherer;
  private long[][] buildWords;
  private int[] selection = new int[0];
  private byte[] reply = {};
  private char[] replyIndexes = {};
  private int joinedRowCount;

  ReplyJoiner(LookupSpec spec, BatchSink downstream) {
    this.spec = spec;
    lookup = new SplitLookup(spec.joinSpec, downstream);
    keyUnpacker = new RowUnpacker(spec.keyLayout);
    otherUnpacker = new RowUnpacker(spec.pendingLayout);
    gatherer = new BatchGatherer(spec.pendingLayout.getPackedTypes().size());
    buildWords = new long[spec.replyCodec.layout().getWordCount()][0];
  }

  /** Starts on a request's rows. {@code newIndexes} has the index of each in {@code newReply}. */
  void openReply(byte[] newReply, char[] newIndexes) {
    reply = newReply;
    replyIndexes = newIndexes;
    joinedRowCount = 0;
  }

  /** Joins the request's next rows, which are packed by {@link LookupSpec#pendingLayout}. */
  void joinRows(Batch pending) {
    int rowCount = pending.rowCount();
    if (selection.length < rowCount) {
      selection = new int[Math.max(rowCount, 2 * selection.length)];
      buildWords = new long[buildWords.length][selection.length];
    }
    spec.replyCodec.gatherRows(reply, replyIndexes, joinedRowCount, rowCount, buildWords);
    joinedRowCount += rowCount;
    Batch kept = spec.keepsUnmatchedRows ? pending : retainMatchedRows(pending);
    if (kept.rowCount() > 0) {
      lookup.emitRows(unpackRows(kept), buildWords);
    }
  }

  private Batch retainMatchedRows(Batch pending) {
    int count =
        selectMatches(
            buildWords[0], pending.rowCount(), spec.replyCodec.skippedBitCount(), selection);
    for (int word = 0; count < pending.rowCount() && word < buildWords.length; word++) {
      compactWords(buildWords[word], selection, count);
    }
    return gatherer.filter(pending, selection, count);
  }

  private Batch unpackRows(Batch packed) {
    Vector[] columns = new Vector[spec.probeColumnCount];
    for (int field = 0; field < spec.keyIndexes.length; field++) {
      columns[spec.keyIndexes[field]] = keyUnpacker.unpackField(packed, field);
    }
    for (int field = 0; field < spec.otherIndexes.length; field++) {
      columns[spec.otherIndexes[field]] = otherUnpacker.unpackField(packed, field);
    }
    return new Batch(packed.rowCount(), columns);
  }

  private static int selectMatches(long[] firstWords, int rowCount, int matchBit, int[] output) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      output[count] = row;
      count += (int) (firstWords[row] >>> matchBit) & 1;
    }
    return count;
  }

  private static void compactWords(long[] words, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = words[rows[i]];
    }
  }
}

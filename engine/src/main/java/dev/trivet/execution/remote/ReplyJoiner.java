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
  private final ReplyCodec codec;
  private long[][] buildWords;

  ReplyJoiner(LookupSpec spec, BatchSink downstream) {
    this.spec = spec;
    lookup = new SplitLookup(spec.joinSpec, downstream);
    codec = new ReplyCodec(spec.buildRowCodec);
    keyUnpacker = new RowUnpacker(spec.keyLayout);
    otherUnpacker = new RowUnpacker(spec.pendingLayout);
    gatherer = new BatchGatherer(spec.pendingLayout.getPackedTypes().size());
    buildWords = new long[spec.buildRowCodec.layout().getWordCount()][0];
  }

  /** Starts on a request's rows. {@code keyIndexes} has the index of each one's key. */
  void openReply(byte[] reply, char[] keyIndexes) {
    codec.openReply(reply, keyIndexes);
  }

  /** Joins the request's next rows, which are packed by {@link LookupSpec#pendingLayout}. */
  void joinRows(Batch pending) {
    int rowCount = pending.rowCount();
    if (buildWords[0].length < rowCount) {
      buildWords = new long[buildWords.length][Math.max(rowCount, 2 * buildWords[0].length)];
    }
    codec.readWords(rowCount, buildWords);
    int keptCount = spec.keepsUnmatchedRows ? rowCount : codec.retainMatches(buildWords, rowCount);
    Batch kept = gatherer.filter(pending, codec.getRetainedRows(), keptCount);
    if (kept.rowCount() > 0) {
      lookup.emitRows(unpackRows(kept), buildWords);
    }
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
}

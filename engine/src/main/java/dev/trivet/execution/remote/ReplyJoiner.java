package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.join.MatchSelector;
import dev.trivet.execution.join.SplitLookup;
import java.util.Arrays;

/**
 * Completes the join of a {@link LookupSender}'s rows. It drops unmatched rows before unpacking.
 */
public final class ReplyJoiner implements BatchSink {
  private final LookupSpec spec;
  private final BatchSink downstream;
  private final SplitLookup lookup;
  private final MatchSelector selector;
  private final PendingRowUnpacker unpacker;
  private final int pendingColumnCount;
  private final BatchGatherer gatherer;
  private final long[][] buildWords;
  private int[] matches = {};

  public ReplyJoiner(LookupSpec spec, BatchSink downstream) {
    this.spec = spec;
    this.downstream = downstream;
    lookup = new SplitLookup(spec.joinSpec, null, downstream);
    selector = new MatchSelector(spec.joinSpec);
    unpacker = new PendingRowUnpacker(spec, _ -> true);
    pendingColumnCount = spec.pendingLayout.getPackedTypes().size();
    buildWords = new long[spec.buildRowCodec.layout().getWordCount()][];
    gatherer = new BatchGatherer(pendingColumnCount + buildWords.length);
  }

  @Override
  public void accept(Batch answered) {
    Batch kept = spec.keepsUnmatchedRows ? answered : retainMatches(answered);
    if (kept.rowCount() > 0) {
      Arrays.setAll(buildWords, word -> getBuildWords(kept, word));
      lookup.emitRows(unpacker.unpackRows(kept), buildWords);
    }
  }

  @Override
  public void finish() {
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private Batch retainMatches(Batch answered) {
    long[] firstWords = getBuildWords(answered, 0);
    int rowCount = answered.rowCount();
    int matchCount = selector.countMatches(firstWords, rowCount);
    if (matchCount < rowCount) {
      matches = selector.selectRows(firstWords, rowCount, /* selectsUnmatched= */ false, matches);
    }
    return gatherer.filter(answered, matches, matchCount);
  }

  private long[] getBuildWords(Batch answered, int word) {
    return ((LongVector) answered.getColumn(pendingColumnCount + word)).values();
  }
}

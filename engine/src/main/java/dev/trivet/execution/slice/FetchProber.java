package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.FieldArrays;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.join.MatchSelector;
import dev.trivet.execution.join.SplitLookup;

/**
 * Holds a task's probe rows while it collects their codes. It then fetches each code's payload
 * once, and joins the rows. That is one round for a slice, or several if memory runs out.
 */
final class FetchProber implements BatchSink {
  private final FetchJoin fetch;
  private final FetchSpec spec;
  private final BatchSink downstream;
  private final CodedRows pendingRows;
  private final CodeSet codeSet;
  private final SplitLookup lookup;
  private final MatchSelector selector;
  private final BatchGatherer gatherer;
  private final long[][] buildWords;
  private int[] matches = {};

  FetchProber(FetchJoin fetch, BatchSink downstream) {
    this.fetch = fetch;
    this.downstream = downstream;
    spec = fetch.spec;
    pendingRows =
        new CodedRows(fetch.space, spec.pendingFields, spec.getRowBitCount(), fetch.context);
    codeSet = pendingRows.codeSet;
    lookup = new SplitLookup(spec.joinSpec, null, downstream);
    selector = new MatchSelector(spec.joinSpec);
    gatherer = new BatchGatherer(pendingRows.getWordCount());
    buildWords = new long[spec.wordWidths.length][WordBuffer.CHUNK_ROW_COUNT];
  }

  @Override
  public void accept(Batch batch) {
    Batch columns = batch.selectColumns(spec.pendingIndexes);
    // A chain of joins marks its unmatched rows with NULLs, and this join drops them by their key.
    for (int index = 0; index < spec.pendingIndexes.length; index++) {
      if (columns.getColumn(index) instanceof LongVector column
          && column.nulls() != null
          && !spec.pendingFields.get(index).domain().nullable()) {
        columns.columns()[index] = new LongVector(column.values(), null);
      }
    }
    if (!pendingRows.addRows(batch.selectColumns(spec.probeKeyIndexes), columns)) {
      runRound(/* isLast= */ false);
      codeSet.clear();
    }
  }

  @Override
  public void finish() {
    runRound(/* isLast= */ true);
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void runRound(boolean isLast) {
    byte[][] payloads = receiveReplies(sendRequests(isLast));
    pendingRows.drainRows(
        (rows, positions) -> {
          if (downstream.needsInput()) {
            emitRows(rows, positions, payloads);
          }
        });
  }

  /** Returns the number of replies that are due. */
  private int sendRequests(boolean isLast) {
    IndexSetCodec codec = new IndexSetCodec();
    int replyCount = 0;
    for (int owner = 0; owner < fetch.space.getTaskCount(); owner++) {
      fetch.context.checkpoint();
      long[] bitmap = codeSet.sortCodes(owner);
      int count = codeSet.getCodeCount(owner);
      if (count > 0 || isLast) {
        byte[] request = codec.encodeSet(bitmap, count, 1);
        request[request.length - 1] = (byte) (isLast ? 1 : 0);
        fetch.peers.sendMessage(owner, fetch.getTag(FetchJoin.Tag.REQUEST), request);
      }
      replyCount += count > 0 ? 1 : 0;
    }
    return replyCount;
  }

  /** Returns, for each word of the payload, its fields by position. */
  private byte[][] receiveReplies(int replyCount) {
    int[] widths = spec.wordWidths;
    byte[][] payloads = spec.allocatePayloads(codeSet.getPositionCount());
    for (int count = 0; count < replyCount; count++) {
      PeerMessages.Message reply = fetch.peers.takeMessage(fetch.getTag(FetchJoin.Tag.REPLY));
      for (int word = 0, offset = 0; word < widths.length; word++) {
        int length = FieldArrays.countBytes(codeSet.getCodeCount(reply.task()), widths[word]);
        int start = FieldArrays.countBytes(codeSet.getStart(reply.task()), widths[word]);
        System.arraycopy(reply.payload(), offset, payloads[word], start, length);
        offset += length;
      }
    }
    return payloads;
  }

  /** Drops the unmatched rows of an inner join while they are packed. */
  private void emitRows(Batch rows, int[] positions, byte[][] payloads) {
    int rowCount = rows.rowCount();
    for (int word = 0; word < payloads.length; word++) {
      FieldArrays.gatherFields(
          payloads[word], spec.wordWidths[word], positions, rowCount, buildWords[word]);
    }
    int count =
        spec.join.type().keepsUnmatchedLeft()
            ? rowCount
            : selector.countMatches(buildWords[0], rowCount);
    if (count < rowCount) {
      matches =
          selector.selectRows(buildWords[0], rowCount, /* selectsUnmatched= */ false, matches);
      for (long[] words : buildWords) {
        compactWords(words, matches, count);
      }
    }
    if (count > 0) {
      lookup.emitRows(pendingRows.unpackRows(gatherer.filter(rows, matches, count)), buildWords);
    }
  }

  private static void compactWords(long[] words, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = words[rows[index]];
    }
  }
}

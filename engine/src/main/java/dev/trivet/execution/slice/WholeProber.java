package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.encoding.FieldArrays;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.join.ChainLink;
import dev.trivet.execution.join.SplitLookup;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins a task's probe rows as they arrive, with the payloads of all codes of the slice. That takes
 * no request and holds no row, and costs few more bytes where most codes would be requested.
 */
final class WholeProber implements BatchSink {
  private final FetchSpec spec;
  private final CodeSpace space;
  private final BatchSink downstream;
  private final SplitLookup lookup;
  private final Runnable onFinish;

  /** For each word of the payload, its fields by code. */
  private final byte[][] payloads;

  private long[] codes = {};
  private int[] positions = {};
  private long[][] buildWords = {};

  /** Waits for the arrays of all owners. {@code onFinish} frees the memory that covers them. */
  WholeProber(FetchJoin fetch, @Nullable ChainLink link, BatchSink downstream, Runnable onFinish) {
    this.downstream = downstream;
    this.onFinish = onFinish;
    spec = fetch.spec;
    space = fetch.space;
    lookup = new SplitLookup(spec.joinSpec, spec.allowsChain() ? link : null, downstream);
    payloads = spec.allocatePayloads(space.getInvalidCode() + 1);
    for (int count = 0; count < space.getTaskCount(); count++) {
      copyBlocks(fetch.peers.takeMessage(fetch.getTag(FetchJoin.Tag.REPLY)));
    }
  }

  @Override
  public void accept(Batch batch) {
    int rowCount = batch.rowCount();
    if (codes.length < rowCount) {
      codes = new long[Math.max(rowCount, 2 * codes.length)];
      positions = new int[codes.length];
      buildWords = new long[payloads.length][codes.length];
    }
    space.encodeKeys(batch.selectColumns(spec.probeKeyIndexes), codes);
    narrowCodes(codes, positions, rowCount);
    for (int word = 0; word < payloads.length; word++) {
      FieldArrays.gatherFields(
          payloads[word], spec.wordWidths[word], positions, rowCount, buildWords[word]);
    }
    lookup.emitRows(batch.selectColumns(spec.pendingIndexes), buildWords);
  }

  @Override
  public void finish() {
    Arrays.fill(payloads, new byte[0]);
    onFinish.run();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void copyBlocks(PeerMessages.Message reply) {
    int offset = 0;
    for (int word = 0; word < payloads.length; word++) {
      int length = FieldArrays.countBytes(1 << space.getBlockShift(), spec.wordWidths[word]);
      for (int block : space.getBlocks(reply.task())) {
        System.arraycopy(reply.payload(), offset, payloads[word], block * length, length);
        offset += length;
      }
    }
  }

  private static void narrowCodes(long[] codes, int[] positions, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      positions[row] = (int) codes[row];
    }
  }
}

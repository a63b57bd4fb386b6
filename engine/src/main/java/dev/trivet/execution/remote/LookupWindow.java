package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BitRowCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** The probe rows of one round: they are added, their keys are sent, and they are then removed. */
final class LookupWindow {
  /** Covers the objects around one column of a pending batch. */
  private static final int COLUMN_OVERHEAD_BYTES = 96;

  private final LookupSpec spec;
  private final RequestExchange.Round round;
  private final OwnerKeys keys;
  private final Queue<Batch> batches = new ArrayDeque<>();

  /** For each owner, the index in its reply of each key that was stored for it. */
  private final char[][] replyIndexes;

  /** For each owner, the index in {@link #replyIndexes} of the last removed row's key. */
  private final int[] cursors;

  private byte[][] replies = {};
  private long[][] payloadWords = {};
  private int[] rowOwners = {};
  private int[] replyRows = {};
  private int maxBatchRowCount;
  private long batchBytes;
  private long keyBytes;

  LookupWindow(LookupSpec spec, int taskCount, RequestExchange.Round round) {
    this.spec = spec;
    this.round = round;
    keys = new OwnerKeys(taskCount, spec.keyLayout.getBitCount());
    replyIndexes = new char[taskCount][];
    cursors = new int[taskCount];
    Arrays.fill(cursors, -1);
  }

  /** Copies {@code pending}, which is packed by {@link LookupSpec#pendingLayout}. */
  void addRows(Batch pending, long[] packedKeys, int[] owners) {
    int rowCount = pending.rowCount();
    Vector[] columns = new Vector[pending.columns().length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          pending.getColumn(index) instanceof ByteStringVector strings
              ? copyStrings(strings, rowCount)
              : new LongVector(Arrays.copyOf(Batches.getWords(pending, index), rowCount), null);
    }
    Batch copy = new Batch(rowCount, columns);
    keys.addKeys(packedKeys, owners, rowCount, Batches.getWords(copy, 0));
    batches.add(copy);
    maxBatchRowCount = Math.max(maxBatchRowCount, rowCount);
    batchBytes += measureBatch(copy);
    keyBytes = keys.computePeakBytes(Character.SIZE + spec.payloadLayout.getBitCount());
  }

  /** Returns the memory of the remaining rows, and of their keys or the replies to them. */
  long getBytes() {
    return batchBytes + keyBytes;
  }

  int findMaxKeyCount() {
    return keys.findMaxKeyCount();
  }

  /** Starts after {@code localTask}, so that the tasks load all links evenly. */
  void sendRequests(int localTask, KeySetCodec codec) {
    long[] ownerKeys = new long[keys.findMaxKeyCount()];
    ByteOutput output = new ByteOutput();
    for (int step = 1; step <= cursors.length; step++) {
      int owner = (localTask + step) % cursors.length;
      int keyCount = keys.takeKeys(owner, ownerKeys);
      if (keyCount > 0) {
        TimeSlice.checkpoint();
        output.clear();
        replyIndexes[owner] = codec.encodeKeys(ownerKeys, keyCount, output);
        round.sendRequest(owner, output.toByteArray());
      }
    }
  }

  void awaitReplies() {
    replies = round.awaitReplies();
    payloadWords = new long[spec.payloadLayout.getWordCount()][maxBatchRowCount];
    rowOwners = new int[maxBatchRowCount];
    replyRows = new int[maxBatchRowCount];
  }

  boolean hasRows() {
    return !batches.isEmpty();
  }

  /** Returns the oldest batch, followed by its payload's words, which the next call overwrites. */
  Batch removeBatch() {
    Batch pending = batches.remove();
    batchBytes -= measureBatch(pending);
    int rowCount = pending.rowCount();
    findReplyRows(Batches.getWords(pending, 0), rowCount);
    BitRowCodec.gatherRows(
        spec.payloadLayout, replies, rowOwners, replyRows, rowCount, payloadWords);
    return Batches.appendColumns(pending, Batches.wrapWords(rowCount, payloadWords));
  }

  private void findReplyRows(long[] tagWords, int rowCount) {
    int tagMask = (1 << spec.ownerTagBitCount) - 1;
    for (int row = 0; row < rowCount; row++) {
      int tag = (int) tagWords[row] & tagMask;
      int owner = tag >>> 1;
      int cursor = cursors[owner] + (tag & 1);
      cursors[owner] = cursor;
      rowOwners[row] = owner;
      replyRows[row] = replyIndexes[owner][cursor];
    }
  }

  private static BytesVector copyStrings(ByteStringVector strings, int rowCount) {
    int byteCount = 0;
    for (int row = 0; row < rowCount; row++) {
      byteCount += strings.getEnd(row) - strings.getStart(row);
    }
    // The spare bytes keep a copy in whole words from growing the array.
    BytesVectorBuilder builder = new BytesVectorBuilder(rowCount, byteCount + Long.SIZE);
    builder.appendRange(strings, 0, rowCount);
    return builder.build();
  }

  private static long measureBatch(Batch batch) {
    long bytes = 0;
    for (Vector column : batch.columns()) {
      bytes +=
          column instanceof BytesVector strings
              ? strings.data().length + (Integer.BYTES + 1L) * strings.offsets().length
              : (long) Long.BYTES * batch.rowCount();
      bytes += COLUMN_OVERHEAD_BYTES;
    }
    return bytes;
  }
}

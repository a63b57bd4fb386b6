package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BitRowCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.execution.OperatorContext;
import java.util.Arrays;

/**
 * Answers requests on one lane of an owner. As a sink, it takes the output of {@link
 * LookupSpec#getOwnerJoin}, which must emit at most one row for a key, and do so at once.
 */
public final class LookupServer implements BatchSink {
  private final LookupSpec spec;
  private final OperatorContext context;
  private final KeySetCodec codec = new KeySetCodec();
  private final ByteOutput output = new ByteOutput();
  private final RowUnpacker keyUnpacker;
  private final RowPacker payloadPacker;
  private final long[] packedKeys;
  private final long[] keyIndexes;

  /** The tag, and the placeholders of the pending columns. */
  private final Batch taggedColumns;

  private long[][] replyWords;

  public LookupServer(LookupSpec spec, OperatorContext context) {
    this.spec = spec;
    this.context = context;
    keyUnpacker = new RowUnpacker(spec.keyLayout);
    payloadPacker = new RowPacker(spec.payloadLayout);
    int capacity = context.getBatchRowCount();
    packedKeys = new long[capacity];
    keyIndexes = new long[capacity];
    Vector[] columns = new Vector[1 + spec.getPackedPendingColumnCount()];
    Arrays.fill(columns, new BytesVector(new byte[0], new int[capacity + 1], null));
    Arrays.fill(
        columns, 0, 1 + spec.pendingLayout.getWordCount(), new LongVector(keyIndexes, null));
    taggedColumns = new Batch(capacity, columns);
    replyWords = new long[spec.payloadLayout.getWordCount()][0];
  }

  /** Answers the requests to {@code task} with {@code prober}, until all senders have finished. */
  public void serveRequests(RequestExchange exchange, int task, BatchSink prober) {
    RequestExchange.Request request;
    while ((request = exchange.takeRequest(task)) != null) {
      exchange.sendReply(request, createReply(request.payload(), prober));
    }
    prober.finish();
  }

  @Override
  public void accept(Batch joined) {
    long[] indexes = Batches.getWords(joined, 0);
    Batch payload = payloadPacker.pack(Batches.skipColumns(joined, taggedColumns.columns().length));
    for (int word = 0; word < replyWords.length; word++) {
      long[] values = Batches.getWords(payload, word);
      long[] reply = replyWords[word];
      long emittedFlag = word == 0 ? 1 : 0;
      for (int row = 0; row < joined.rowCount(); row++) {
        reply[(int) indexes[row]] = values[row] | emittedFlag;
      }
    }
  }

  @Override
  public void finish() {}

  private byte[] createReply(byte[] request, BatchSink prober) {
    int keyCount = codec.decodeKeys(new ByteInput(request, 0));
    if (replyWords[0].length < keyCount) {
      replyWords = new long[replyWords.length][codec.getDecodedKeys().length];
    }
    for (long[] words : replyWords) {
      Arrays.fill(words, 0, keyCount, 0);
    }
    for (int start = 0; start < keyCount; start += packedKeys.length) {
      context.checkpoint();
      prober.accept(createProbeBatch(start, Math.min(packedKeys.length, keyCount - start)));
    }
    output.clear();
    BitRowCodec.encodeRows(spec.payloadLayout, replyWords, keyCount, output);
    return output.toByteArray();
  }

  private Batch createProbeBatch(int start, int rowCount) {
    System.arraycopy(codec.getDecodedKeys(), start, packedKeys, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      keyIndexes[row] = (long) start + row;
    }
    Batch keys = keyUnpacker.unpack(Batches.wrapWords(rowCount, packedKeys));
    return Batches.appendColumns(keys, taggedColumns);
  }
}

package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.KeySetCodec;
import dev.trivet.exchange.RequestExchange;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.SplitLookup;
import java.util.function.Function;

/** Answers requests on one lane of an owner, with the words of each key's build row. */
public final class LookupServer {
  private final LookupSpec spec;
  private final OperatorContext context;
  private final Function<Batch, long[][]> finder;
  private final KeySetCodec codec = new KeySetCodec();
  private final ReplyCodec replyCodec;
  private final RowUnpacker keyUnpacker;
  private final int[] keyIndexes;
  private final long[] packedKeys;
  private long[][] replyWords;

  public LookupServer(LookupSpec spec, BuildSide side, OperatorContext context) {
    this.spec = spec;
    this.context = context;
    finder = SplitLookup.openFinder(side);
    replyCodec = new ReplyCodec(spec);
    keyUnpacker = new RowUnpacker(spec.keyLayout);
    keyIndexes = spec.getOwnerKeyIndexes();
    packedKeys = new long[context.getBatchRowCount()];
    replyWords = new long[spec.buildRowCodec.layout().getWordCount()][0];
  }

  /** Answers the requests to {@code task} until all senders have finished. */
  public void serveRequests(RequestExchange exchange, int task) {
    RequestExchange.Request request;
    while ((request = exchange.takeRequest(task)) != null) {
      exchange.sendReply(request, createReply(request.payload()));
    }
  }

  private byte[] createReply(byte[] request) {
    int keyCount = codec.decodeKeys(new ByteInput(request, 0));
    if (replyWords[0].length < keyCount) {
      replyWords = new long[replyWords.length][codec.getDecodedKeys().length];
    }
    for (int start = 0; start < keyCount; start += packedKeys.length) {
      context.checkpoint();
      int rowCount = Math.min(packedKeys.length, keyCount - start);
      long[][] words = finder.apply(unpackKeys(start, rowCount));
      for (int word = 0; word < replyWords.length; word++) {
        System.arraycopy(words[word], 0, replyWords[word], start, rowCount);
      }
    }
    return replyCodec.encodeReply(replyWords, keyCount);
  }

  /** Returns probe rows that have only their key columns. */
  private Batch unpackKeys(int start, int rowCount) {
    System.arraycopy(codec.getDecodedKeys(), start, packedKeys, 0, rowCount);
    Batch packed = new Batch(rowCount, new LongVector(packedKeys, null));
    Vector[] columns = new Vector[spec.getOwnerJoin().left().outputs().size()];
    for (int key = 0; key < keyIndexes.length; key++) {
      columns[keyIndexes[key]] = keyUnpacker.unpackField(packed, key);
    }
    return new Batch(rowCount, columns);
  }
}

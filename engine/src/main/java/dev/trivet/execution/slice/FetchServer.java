package dev.trivet.execution.slice;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.FieldArrays;
import dev.trivet.exchange.PeerMessages;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.SplitLookup;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Holds the build rows that a task owns, in arrays by local index. A request is a set of local
 * indexes, and then a byte that says whether it is its task's last. A reply has each word of their
 * payloads. An empty request gets none.
 */
final class FetchServer implements AutoCloseable {
  private static final int STEP = WordBuffer.CHUNK_ROW_COUNT;

  private final FetchJoin fetch;
  private final int[] wordWidths;
  private final int codeCount;
  private final MemoryReservation memory;
  private final long[] indexBuffer = new long[STEP];
  private final long[] wordBuffer = new long[STEP];
  private long[][] table = {};

  FetchServer(FetchJoin fetch) {
    this.fetch = fetch;
    wordWidths = fetch.spec.wordWidths;
    codeCount = fetch.space.countLocalCodes(fetch.peers.getLocalTask());
    memory = fetch.context.createReservation();
  }

  /** Takes the rows of all tasks, and returns whether they fit and no key that matters repeats. */
  boolean receiveRows() {
    boolean canServe =
        memory.tryResize(
            (long) codeCount * wordWidths.length * Long.BYTES
                + CodeSet.getRetainedBytes(fetch.space));
    table = new long[wordWidths.length][canServe ? codeCount : 0];
    for (int count = 0; count < fetch.peers.getTaskCount(); count++) {
      byte[] message = fetch.peers.takeMessage(fetch.getTag(FetchJoin.Tag.BUILD_ROWS)).payload();
      canServe =
          canServe && (!storeRows(message) || SplitLookup.ignoresDuplicates(fetch.spec.joinSpec));
    }
    return canServe;
  }

  void serveRequests() {
    IndexSetCodec codec = new IndexSetCodec();
    for (int openCount = fetch.peers.getTaskCount(); openCount > 0; ) {
      PeerMessages.Message request = fetch.peers.takeMessage(fetch.getTag(FetchJoin.Tag.REQUEST));
      fetch.context.checkpoint();
      int count = codec.decodeSet(request.payload(), codeCount);
      if (count > 0) {
        fetch.peers.sendMessage(
            request.task(),
            fetch.getTag(FetchJoin.Tag.REPLY),
            createReply(codec.getIndexes(), count));
      }
      openCount -= request.payload()[request.payload().length - 1];
    }
  }

  /** Sends every task one reply for all local indexes. */
  void sendAllRows() {
    byte[] reply = allocateReply(codeCount);
    for (int word = 0, offset = 0; word < table.length; word++) {
      offset = FieldArrays.writeFields(table[word], 0, codeCount, wordWidths[word], reply, offset);
    }
    for (int step = 1; step <= fetch.peers.getTaskCount(); step++) {
      int task = (fetch.peers.getLocalTask() + step) % fetch.peers.getTaskCount();
      fetch.peers.sendMessage(task, fetch.getTag(FetchJoin.Tag.REPLY), reply);
    }
  }

  @Override
  public void close() {
    table = new long[0][];
    memory.close();
  }

  /** Returns whether a row has replaced another. */
  private boolean storeRows(byte[] message) {
    int rowCount = ByteBuffer.wrap(message).getInt();
    int indexWidth = FetchBuilder.getIndexWidth(fetch.space, fetch.peers.getLocalTask());
    long replacedBits = 0;
    for (int start = 0; start < rowCount; start += STEP) {
      fetch.context.checkpoint();
      int count = Math.min(STEP, rowCount - start);
      FieldArrays.readFields(message, Integer.BYTES, indexWidth, start, count, indexBuffer);
      int offset = Integer.BYTES + FieldArrays.countBytes(rowCount, indexWidth);
      for (int word = 0; word < table.length; word++) {
        FieldArrays.readFields(message, offset, wordWidths[word], start, count, wordBuffer);
        replacedBits |= replaceWords(table[word], indexBuffer, wordBuffer, count);
        offset += FieldArrays.countBytes(rowCount, wordWidths[word]);
      }
    }
    return replacedBits != 0;
  }

  private static long replaceWords(long[] cells, long[] indexes, long[] words, int count) {
    long replacedBits = 0;
    for (int row = 0; row < count; row++) {
      replacedBits |= cells[(int) indexes[row]];
      cells[(int) indexes[row]] = words[row];
    }
    return replacedBits;
  }

  private byte[] allocateReply(int count) {
    int length = Arrays.stream(wordWidths).map(width -> FieldArrays.countBytes(count, width)).sum();
    return new byte[length + ByteInput.PADDING_BYTES];
  }

  private byte[] createReply(int[] indexes, int count) {
    byte[] reply = allocateReply(count);
    int offset = 0;
    for (int word = 0; word < table.length; word++) {
      for (int start = 0; start < count; start += STEP) {
        int stepCount = Math.min(STEP, count - start);
        gatherWords(table[word], indexes, start, stepCount, wordBuffer);
        offset = FieldArrays.writeFields(wordBuffer, 0, stepCount, wordWidths[word], reply, offset);
      }
    }
    return reply;
  }

  private static void gatherWords(
      long[] cells, int[] indexes, int start, int count, long[] output) {
    for (int row = 0; row < count; row++) {
      output[row] = cells[indexes[start + row]];
    }
  }
}

package dev.trivet.execution.remote;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BitRowCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.execution.join.MatchSelector;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One lane's encoder and decoder of replies. A dense reply has a row for each key. A sparse one has
 * a bitmap of the keys with a match, their rows, and one row without a match for all others.
 */
final class ReplyCodec {
  private final BitRowCodec rowCodec;
  private final ByteOutput output = new ByteOutput();
  private final MatchSelector selector;
  private char[] keyRows = {};
  private ByteInput reply = new ByteInput(new byte[0], 0);
  private char[] rowIndexes = {};
  private long[][] buildWords;
  private int[] matches = {};
  private int readRowCount;

  ReplyCodec(LookupSpec spec) {
    rowCodec = spec.buildRowCodec;
    selector = new MatchSelector(spec.joinSpec);
    buildWords = new long[rowCodec.layout().getWordCount()][0];
  }

  /** Returns the reply with the {@code words} of {@code keyCount} keys, which it overwrites. */
  byte[] encodeReply(long[][] words, int keyCount) {
    int matchCount = selector.countMatches(words[0], keyCount);
    boolean isSparse =
        LookupSpec.usesSparseReply(rowCodec.getRowBitCount(), (double) matchCount / keyCount);
    output.clear();
    output.writeVarLong(isSparse ? keyCount : 0);
    if (isSparse) {
      matches = selector.selectRows(words[0], keyCount, /* selectsUnmatched= */ false, matches);
      writeBitmap(matches, matchCount, keyCount);
      for (long[] word : words) {
        compactWords(word, matches, matchCount);
        word[matchCount] = 0;
      }
    }
    rowCodec.encodeRows(words, isSparse ? matchCount + 1 : keyCount, output);
    return output.toByteArray();
  }

  /** Starts on a reply. {@code keyIndexes} has each probe row's key, and is overwritten. */
  void openReply(byte[] payload, char[] keyIndexes) {
    reply = new ByteInput(payload, 0);
    rowIndexes = keyIndexes;
    readRowCount = 0;
    int bitCount = reply.readVarInt();
    if (bitCount > 0) {
      findKeyRows(reply.readBytes(Math.ceilDiv(bitCount, Byte.SIZE)), bitCount);
      for (int i = 0; i < keyIndexes.length; i++) {
        keyIndexes[i] = keyRows[keyIndexes[i]];
      }
    }
  }

  /** Returns the request's next rows followed by their build words, until the next call. */
  Batch appendBuildWords(Batch pending) {
    int rowCount = pending.rowCount();
    if (buildWords[0].length < rowCount) {
      buildWords = new long[buildWords.length][Math.max(rowCount, 2 * buildWords[0].length)];
    }
    rowCodec.gatherRows(reply, rowIndexes, readRowCount, rowCount, buildWords);
    readRowCount += rowCount;
    int pendingCount = pending.columns().length;
    Vector[] columns = Arrays.copyOf(pending.columns(), pendingCount + buildWords.length);
    for (int word = 0; word < buildWords.length; word++) {
      columns[pendingCount + word] = new LongVector(buildWords[word], null);
    }
    return new Batch(rowCount, columns);
  }

  private void writeBitmap(int[] rows, int matchCount, int keyCount) {
    byte[] bitmap = new byte[Math.ceilDiv(keyCount, Byte.SIZE)];
    for (int i = 0; i < matchCount; i++) {
      bitmap[rows[i] >>> 3] |= (byte) (1 << (rows[i] & 7));
    }
    output.writeBytes(bitmap, 0, bitmap.length);
  }

  private void findKeyRows(byte[] bitmap, int keyCount) {
    int unmatchedRow = BitSet.valueOf(bitmap).cardinality();
    if (keyRows.length < keyCount) {
      keyRows = new char[keyCount + keyCount / 4];
    }
    for (int key = 0, row = 0; key < keyCount; key++) {
      int flag = (bitmap[key >>> 3] >>> (key & 7)) & 1;
      keyRows[key] = (char) (unmatchedRow + ((row - unmatchedRow) & -flag));
      row += flag;
    }
  }

  private static void compactWords(long[] words, int[] selection, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = words[selection[i]];
    }
  }
}

package dev.trivet.execution.remote;

import dev.trivet.columnar.encoding.BitRowCodec;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import java.util.BitSet;

/**
 * One lane's encoder and decoder of replies. A dense reply has a row for each key. A sparse one has
 * a bitmap of the keys with a match, their rows, and one row without a match for all others.
 */
final class ReplyCodec {
  private final BitRowCodec rowCodec;
  private final ByteOutput output = new ByteOutput();
  private int[] rows = new int[0];
  private ByteInput reply = new ByteInput(new byte[0], 0);
  private char[] rowIndexes = {};
  private int readRowCount;

  ReplyCodec(BitRowCodec rowCodec) {
    this.rowCodec = rowCodec;
  }

  /** Returns the reply with the {@code words} of {@code keyCount} keys, which it overwrites. */
  byte[] encodeReply(long[][] words, int keyCount) {
    int matchCount = countMatches(words[0], keyCount);
    boolean isSparse =
        LookupSpec.usesSparseReply(rowCodec.getRowBitCount(), (double) matchCount / keyCount);
    output.clear();
    output.writeVarLong(isSparse ? keyCount : 0);
    if (isSparse) {
      writeBitmap(retainMatches(words, keyCount), keyCount);
      for (long[] word : words) {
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
      int[] keyRows = findKeyRows(reply.readBytes(Math.ceilDiv(bitCount, Byte.SIZE)), bitCount);
      for (int i = 0; i < keyIndexes.length; i++) {
        keyIndexes[i] = (char) keyRows[keyIndexes[i]];
      }
    }
  }

  /** Outputs the words of the next {@code count} probe rows. */
  void readWords(int count, long[][] words) {
    rowCodec.gatherRows(reply, rowIndexes, readRowCount, count, words);
    readRowCount += count;
  }

  /** Keeps the rows of {@code words} that have a match, and returns their number. */
  int retainMatches(long[][] words, int rowCount) {
    if (countMatches(words[0], rowCount) == rowCount) {
      return rowCount;
    }
    int count = selectMatches(words[0], rowCount, reserveRows(rowCount));
    for (long[] word : words) {
      compactWords(word, rows, count);
    }
    return count;
  }

  /** Returns the indexes that {@link #retainMatches} kept, unless it kept all. */
  int[] getRetainedRows() {
    return rows;
  }

  private void writeBitmap(int matchCount, int keyCount) {
    byte[] bitmap = new byte[Math.ceilDiv(keyCount, Byte.SIZE)];
    for (int i = 0; i < matchCount; i++) {
      bitmap[rows[i] >>> 3] |= (byte) (1 << (rows[i] & 7));
    }
    output.writeBytes(bitmap, 0, bitmap.length);
  }

  private int[] findKeyRows(byte[] bitmap, int keyCount) {
    int unmatchedRow = BitSet.valueOf(bitmap).cardinality();
    int[] keyRows = reserveRows(keyCount);
    for (int key = 0, row = 0; key < keyCount; key++) {
      int flag = (bitmap[key >>> 3] >>> (key & 7)) & 1;
      keyRows[key] = unmatchedRow + ((row - unmatchedRow) & -flag);
      row += flag;
    }
    return keyRows;
  }

  private int[] reserveRows(int count) {
    if (rows.length < count) {
      rows = new int[count + count / 4];
    }
    return rows;
  }

  private int countMatches(long[] firstWords, int rowCount) {
    int matchBit = rowCodec.skippedBitCount();
    long count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += (firstWords[row] >>> matchBit) & 1;
    }
    return (int) count;
  }

  private int selectMatches(long[] firstWords, int rowCount, int[] selection) {
    int matchBit = rowCodec.skippedBitCount();
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[count] = row;
      count += (int) (firstWords[row] >>> matchBit) & 1;
    }
    return count;
  }

  private static void compactWords(long[] words, int[] selection, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = words[selection[i]];
    }
  }
}

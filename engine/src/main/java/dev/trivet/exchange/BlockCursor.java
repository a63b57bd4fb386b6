package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decodes successive {@link Blocks blocks} into full packed batches, however small the blocks. */
final class BlockCursor {
  /** Ends a batch of long strings early. */
  private static final int MAX_BATCH_STRING_BYTES = 256 << 10;

  private final RowLayout layout;
  private final int rowBytes;
  private final int batchRowCount;
  private final long[][] words;
  private final BytesVectorBuilder[] strings;
  private byte[] payloadBytes = new byte[0];
  private int rowOffset;
  private int stringEnd;
  private int blockRowCount;
  private int blockRow;
  private int batchStringBytes;

  BlockCursor(RowLayout layout, int batchRowCount) {
    this.layout = layout;
    this.batchRowCount = batchRowCount;
    rowBytes = Blocks.getRowBytes(layout);
    words = new long[layout.getWordCount()][0];
    strings = new BytesVectorBuilder[layout.getStringCount()];
    Arrays.setAll(strings, _ -> new BytesVectorBuilder());
  }

  /**
   * Returns the next rows, or null at the end. Whenever a block is exhausted, {@code blockOpener}
   * must call {@link #openBlock} or return false.
   */
  @Nullable Batch readPackedRows(BooleanSupplier blockOpener) {
    for (BytesVectorBuilder column : strings) {
      column.clear();
    }
    batchStringBytes = 0;
    int rowCount = 0;
    while (rowCount < batchRowCount
        && batchStringBytes < MAX_BATCH_STRING_BYTES
        && (blockRow < blockRowCount || blockOpener.getAsBoolean())) {
      int count = Math.min(batchRowCount - rowCount, blockRowCount - blockRow);
      decodeRows(rowCount, count);
      rowCount += count;
    }
    return rowCount == 0 ? null : buildPackedBatch(rowCount);
  }

  /** Starts on the block at {@code offset} of {@code message}, and returns its end. */
  int openBlock(byte[] message, int offset) {
    int end = offset + Blocks.getLength(message, offset);
    boolean isCompressed = Blocks.getRowCount(message, offset) < 0;
    payloadBytes =
        isCompressed ? BlockCompression.decompressBlock(message, offset, rowBytes) : message;
    blockRowCount = Math.abs(Blocks.getRowCount(message, offset));
    blockRow = 0;
    rowOffset = (isCompressed ? 0 : offset) + Blocks.HEADER_BYTES;
    stringEnd = isCompressed ? payloadBytes.length : end;
    return end;
  }

  private void decodeRows(int firstRow, int count) {
    int firstBit = 0;
    for (int word = 0; word < words.length; word++) {
      if (words[word].length < firstRow + count) {
        words[word] = Arrays.copyOf(words[word], Math.min(batchRowCount, 4 * (firstRow + count)));
      }
      int bitCount = layout.getWordBits(word);
      gatherWord(
          payloadBytes,
          rowOffset,
          firstBit,
          -1L >>> -bitCount,
          words[word],
          firstRow,
          firstRow + count);
      firstBit += bitCount;
    }
    if (strings.length > 0) {
      int nextStringEnd = StringSection.readRows(payloadBytes, stringEnd, count, strings);
      batchStringBytes += stringEnd - nextStringEnd;
      stringEnd = nextStringEnd;
    }
    blockRow += count;
    rowOffset += count * rowBytes;
  }

  /** Reads the word that starts {@code firstBit} bits into each row. It may span nine bytes. */
  void gatherWord(
      byte[] input,
      int firstRowOffset,
      int firstBit,
      long mask,
      long[] output,
      int start,
      int end) {
    int stride = rowBytes;
    int shift = firstBit % Byte.SIZE;
    int offset = firstRowOffset + firstBit / Byte.SIZE;
    if (Long.numberOfLeadingZeros(mask) >= shift) {
      for (int row = start; row < end; row++, offset += stride) {
        output[row] = ((long) Blocks.LONG_VIEW.get(input, offset) >>> shift) & mask;
      }
      return;
    }
    for (int row = start; row < end; row++, offset += stride) {
      long low = (long) Blocks.LONG_VIEW.get(input, offset);
      long high = (long) Blocks.LONG_VIEW.get(input, offset + 1);
      output[row] = ((low >>> shift) | (high << (Byte.SIZE - shift))) & mask;
    }
  }

  private Batch buildPackedBatch(int rowCount) {
    Vector[] columns = new Vector[words.length + strings.length];
    for (int word = 0; word < words.length; word++) {
      columns[word] = new LongVector(words[word], null);
    }
    for (int i = 0; i < strings.length; i++) {
      columns[words.length + i] = strings[i].build();
    }
    return new Batch(rowCount, columns);
  }
}

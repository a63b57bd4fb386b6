package dev.trivet.exchange;

import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.util.Arrays;

/**
 * Compresses {@link Blocks blocks} for a link that is much slower than the CPU.
 *
 * <p>Packed rows have almost no repeated sequences, but each byte position has its own skewed
 * distribution. So the rows are transposed, and each position's bytes become one zstd frame, as do
 * the strings. A compressed block has the usual header with a negated row count, its original
 * length, and then the frames.
 */
final class BlockCompression {
  /** With fewer rows, the frames' headers and tables take more than they save. */
  private static final int MIN_ROW_COUNT = 128;

  private static final int FRAMES_OFFSET = Blocks.HEADER_BYTES + Integer.BYTES;

  private BlockCompression() {}

  /** Returns {@code block} itself unless its compressed form is smaller. */
  static byte[] compressBlock(byte[] block, int rowBytes) {
    int rowCount = Blocks.getRowCount(block, 0);
    if (rowCount < MIN_ROW_COUNT) {
      return block;
    }
    ZstdJavaCompressor compressor = new ZstdJavaCompressor();
    int tailOffset = Blocks.HEADER_BYTES + rowCount * rowBytes;
    int tailBytes = block.length - tailOffset;
    byte[] output =
        new byte
            [FRAMES_OFFSET
                + rowBytes * compressor.maxCompressedLength(rowCount)
                + compressor.maxCompressedLength(tailBytes)];
    byte[] plane = new byte[rowCount];
    int length = FRAMES_OFFSET;
    for (int position = 0; position < rowBytes; position++) {
      copyBytes(block, Blocks.HEADER_BYTES + position, rowBytes, plane, 0, 1, rowCount);
      length += compressor.compress(plane, 0, rowCount, output, length, output.length - length);
    }
    length +=
        compressor.compress(block, tailOffset, tailBytes, output, length, output.length - length);
    if (length >= block.length) {
      return block;
    }
    Blocks.wrap(output)
        .putInt(length)
        .putInt(-rowCount)
        .putInt(Blocks.getAddress(block, 0))
        .putInt(block.length);
    return Arrays.copyOf(output, length);
  }

  /** Returns the original of the compressed block at {@code offset}. */
  static byte[] decompressBlock(byte[] message, int offset, int rowBytes) {
    int rowCount = -Blocks.getRowCount(message, offset);
    int blockBytes = Blocks.wrap(message).getInt(offset + Blocks.HEADER_BYTES);
    byte[] planes = new byte[blockBytes - Blocks.HEADER_BYTES];
    int frameBytes = Blocks.getLength(message, offset) - FRAMES_OFFSET;
    ZstdDecompressor.create()
        .decompress(message, offset + FRAMES_OFFSET, frameBytes, planes, 0, planes.length);
    byte[] block = new byte[blockBytes];
    Blocks.wrap(block)
        .putInt(blockBytes)
        .putInt(rowCount)
        .putInt(Blocks.getAddress(message, offset));
    for (int position = 0; position < rowBytes; position++) {
      copyBytes(
          planes,
          position * rowCount,
          1,
          block,
          Blocks.HEADER_BYTES + position,
          rowBytes,
          rowCount);
    }
    int tailOffset = rowCount * rowBytes;
    System.arraycopy(
        planes, tailOffset, block, Blocks.HEADER_BYTES + tailOffset, planes.length - tailOffset);
    return block;
  }

  private static void copyBytes(
      byte[] input,
      int inputStart,
      int inputStride,
      byte[] output,
      int outputStart,
      int outputStride,
      int count) {
    for (int i = 0; i < count; i++) {
      output[outputStart + i * outputStride] = input[inputStart + i * inputStride];
    }
  }
}

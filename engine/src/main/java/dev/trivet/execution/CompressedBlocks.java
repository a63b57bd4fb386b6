package dev.trivet.execution;

import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.util.Arrays;

/**
 * The compressed form of a {@link BlockEncoder}'s block: a zero byte, and a zstd frame. Any other
 * block starts with a positive row count.
 */
public final class CompressedBlocks {
  private static final int FRAME_OFFSET = 1;

  /** A larger block has an oversized row, of which no memory reservation covers a second copy. */
  private static final int MAX_BLOCK_BYTES = 512 << 10;

  private CompressedBlocks() {}

  /** Returns {@code block} itself unless its compressed form is smaller. */
  public static byte[] compressBlock(byte[] block) {
    if (block.length > MAX_BLOCK_BYTES) {
      return block;
    }
    ZstdJavaCompressor compressor = new ZstdJavaCompressor();
    byte[] output = new byte[FRAME_OFFSET + compressor.maxCompressedLength(block.length)];
    int length =
        FRAME_OFFSET
            + compressor.compress(
                block, 0, block.length, output, FRAME_OFFSET, output.length - FRAME_OFFSET);
    return length < block.length ? Arrays.copyOf(output, length) : block;
  }

  /** Undoes {@link #compressBlock}. */
  static byte[] decompressBlock(byte[] block) {
    if (!isCompressed(block)) {
      return block;
    }
    byte[] original = new byte[getOriginalLength(block)];
    ZstdDecompressor.create()
        .decompress(block, FRAME_OFFSET, block.length - FRAME_OFFSET, original, 0, original.length);
    return original;
  }

  static int getOriginalLength(byte[] block) {
    return isCompressed(block)
        ? (int)
            ZstdDecompressor.create()
                .getDecompressedSize(block, FRAME_OFFSET, block.length - FRAME_OFFSET)
        : block.length;
  }

  private static boolean isCompressed(byte[] block) {
    return block[0] == 0;
  }
}

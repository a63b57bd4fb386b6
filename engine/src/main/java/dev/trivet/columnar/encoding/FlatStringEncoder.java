package dev.trivet.columnar.encoding;

import dev.trivet.columnar.BytesVector;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes byte strings as their lengths, which also carry the NULLs, and their concatenated bytes.
 */
final class FlatStringEncoder implements PageEncoder {
  static final int MIN_COMPRESSED_BYTES = 192;
  private static final int MIN_ZSTD_AVERAGE_LENGTH = 14;
  private static final int ZSTD_TRIAL_BYTES = 32 << 10;
  private static final int SAMPLE_BYTES = 64 << 10;
  private static final int SAMPLE_BLOCK_BYTES = 512;
  private static final double REQUIRED_SIZE_RATIO = 0.85;

  private final LongEncoder lengthEncoder;
  private final BytesVector strings;
  private final int rowCount;
  private final int pageRowCount;
  private final int byteCount;
  private final StringCompression compression;
  private double sizeRatio = 1;
  private @Nullable SymbolEncoder byteEncoder;

  /** Creates an encoder of {@code strings}, whose NULL rows must be empty. */
  FlatStringEncoder(BytesVector strings, int rowCount, int pageRowCount, RadixSorter sorter) {
    this.strings = strings;
    this.rowCount = rowCount;
    this.pageRowCount = pageRowCount;
    long[] lengths = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      lengths[row] = (long) strings.getEnd(row) - strings.getStart(row);
    }
    lengthEncoder =
        new LongEncoder(PagedLongs.of(lengths, strings.nulls(), rowCount, pageRowCount), sorter);
    byteCount = strings.offsets()[rowCount] - strings.offsets()[0];
    compression = selectCompression();
  }

  int getByteCount() {
    return byteCount;
  }

  @Override
  public double estimateBitCount() {
    return lengthEncoder.estimateBitCount() + sizeRatio * byteCount * Byte.SIZE;
  }

  @Override
  public void writeModel(ByteOutput output) {
    lengthEncoder.writeModel(output);
    output.writeByte(compression.ordinal());
    if (compression == StringCompression.ENTROPY) {
      SymbolWeights weights = SymbolWeights.fromCounts(countBytes(1));
      weights.write(output);
      byteEncoder = new SymbolEncoder(weights);
    }
  }

  @Override
  public void writePage(int page, ByteOutput output) {
    lengthEncoder.writePage(page, output);
    int start = strings.offsets()[page * pageRowCount];
    int end = strings.offsets()[Math.min((page + 1) * pageRowCount, rowCount)];
    if (byteEncoder != null) {
      writeSymbols(byteEncoder, start, end, output);
    } else if (compression == StringCompression.ZSTD && start < end) {
      writeZstd(start, end, output);
    } else {
      output.writeBytes(strings.data(), start, end - start);
    }
  }

  /** Also sets {@link #sizeRatio}. */
  private StringCompression selectCompression() {
    if (byteCount < MIN_COMPRESSED_BYTES) {
      return StringCompression.NONE;
    }
    int[] byteCounts = countBytes(Math.ceilDiv(byteCount, SAMPLE_BYTES));
    int sampleBytes = Arrays.stream(byteCounts).sum();
    double entropyRatio = 0;
    for (int count : byteCounts) {
      double share = (double) count / sampleBytes;
      entropyRatio -=
          count == 0 ? 0 : share * StrictMath.log(share) / StrictMath.log(byteCounts.length);
    }
    if (byteCount / rowCount >= MIN_ZSTD_AVERAGE_LENGTH) {
      int trialBytes = Math.min(byteCount, ZSTD_TRIAL_BYTES);
      ByteOutput trial = new ByteOutput();
      writeZstd(strings.offsets()[0], strings.offsets()[0] + trialBytes, trial);
      if (trial.getSize() < trialBytes * entropyRatio * REQUIRED_SIZE_RATIO) {
        sizeRatio = (double) trial.getSize() / trialBytes;
        return StringCompression.ZSTD;
      }
    }
    sizeRatio = entropyRatio < REQUIRED_SIZE_RATIO ? entropyRatio : 1;
    return sizeRatio < 1 ? StringCompression.ENTROPY : StringCompression.NONE;
  }

  /** Counts the bytes of one in {@code blockStride} blocks. */
  private int[] countBytes(int blockStride) {
    int[] counts = new int[StringCompression.BYTE_SYMBOL_COUNT];
    byte[] data = strings.data();
    int end = strings.offsets()[rowCount];
    for (int start = strings.offsets()[0]; start < end; start += blockStride * SAMPLE_BLOCK_BYTES) {
      int blockEnd = Math.min(end, start + SAMPLE_BLOCK_BYTES);
      for (int i = start; i < blockEnd; i++) {
        counts[Byte.toUnsignedInt(data[i])]++;
      }
    }
    return counts;
  }

  private void writeSymbols(SymbolEncoder encoder, int start, int end, ByteOutput output) {
    byte[] data = strings.data();
    short[] symbols = new short[Math.min(end - start, StringCompression.SEGMENT_BYTES)];
    for (int offset = start; offset < end; offset += symbols.length) {
      int count = Math.min(symbols.length, end - offset);
      for (int i = 0; i < count; i++) {
        symbols[i] = (short) Byte.toUnsignedInt(data[offset + i]);
      }
      encoder.encode(symbols, 0, count, output);
    }
  }

  /** Uses the Java compressor, whose output is the same on every node. */
  private void writeZstd(int start, int end, ByteOutput output) {
    ZstdJavaCompressor compressor = new ZstdJavaCompressor();
    byte[] compressed = new byte[compressor.maxCompressedLength(end - start)];
    int length =
        compressor.compress(strings.data(), start, end - start, compressed, 0, compressed.length);
    output.writeVarLong(length);
    output.writeBytes(compressed, 0, length);
  }
}

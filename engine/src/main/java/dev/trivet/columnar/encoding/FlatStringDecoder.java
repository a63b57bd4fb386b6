package dev.trivet.columnar.encoding;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.LongVector;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link FlatStringEncoder} wrote, into reused arrays. */
final class FlatStringDecoder {
  private static final StringCompression[] COMPRESSIONS = StringCompression.values();

  private final LongDecoder lengthDecoder = new LongDecoder();
  private final SymbolDecoder byteDecoder = new SymbolDecoder();
  private StringCompression compression = StringCompression.NONE;
  private @Nullable ZstdDecompressor decompressor;
  private int[] offsets = new int[1];
  private byte[] data = new byte[0];

  void readModel(ByteInput input) {
    lengthDecoder.readModel(input);
    compression = COMPRESSIONS[input.readByte()];
    if (compression == StringCompression.ENTROPY) {
      byteDecoder.setModel(
          SymbolWeights.read(input, StringCompression.BYTE_SYMBOL_COUNT), symbol -> symbol);
    }
  }

  /** Returns a page of {@code count} rows, valid until the next call. */
  BytesVector readPage(ByteInput input, int count) {
    LongVector lengths = lengthDecoder.readPage(input, PageRows.ofAll(count));
    if (offsets.length <= count) {
      offsets = new int[count + 1];
    }
    int byteCount = 0;
    for (int row = 0; row < count; row++) {
      byteCount += lengths.isNull(row) ? 0 : (int) lengths.values()[row];
      offsets[row + 1] = byteCount;
    }
    if (data.length < byteCount) {
      data = HeapAccount.allocateBytes(byteCount + byteCount / 8);
    }
    if (compression == StringCompression.ENTROPY) {
      readSymbols(input, byteCount);
    } else if (compression == StringCompression.ZSTD && byteCount > 0) {
      readZstd(input, byteCount);
    } else {
      System.arraycopy(input.data, input.position, data, 0, byteCount);
      input.skipBytes(byteCount);
    }
    return new BytesVector(data, offsets, lengths.nulls());
  }

  private void readSymbols(ByteInput input, int byteCount) {
    byte[] output = data;
    for (int offset = 0; offset < byteCount; offset += StringCompression.SEGMENT_BYTES) {
      int count = Math.min(StringCompression.SEGMENT_BYTES, byteCount - offset);
      int[] entries = byteDecoder.decode(input, count);
      for (int i = 0; i < count; i++) {
        output[offset + i] = (byte) SymbolDecoder.getLabel(entries[i]);
      }
    }
  }

  private void readZstd(ByteInput input, int byteCount) {
    if (decompressor == null) {
      decompressor = ZstdDecompressor.create();
    }
    int length = input.readVarInt();
    decompressor.decompress(input.data, input.position, length, data, 0, byteCount);
    input.skipBytes(length);
  }
}

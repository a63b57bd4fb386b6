package dev.trivet.loader;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decompresses consecutive Zstandard frames, and throws if the input ends inside one. The stream of
 * zstd-jni 1.5.7 ends normally if a truncated frame is in the same buffer as its predecessor's end.
 */
final class ZstandardInputStream extends InputStream {
  private static final int BUFFER_BYTES = 128 << 10;

  private final InputStream input;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer compressed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private final ByteBuffer decompressed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private boolean isBetweenFrames = true;

  ZstandardInputStream(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(decompressed.get()) : -1;
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, decompressed.remaining());
    decompressed.get(destination, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    context.close();
    input.close();
  }

  /** Returns false at the end of the last frame. */
  private boolean fillBuffer() throws IOException {
    while (!decompressed.hasRemaining()) {
      if (!compressed.hasRemaining()) {
        compressed.clear().put(input.readNBytes(BUFFER_BYTES)).flip();
      }
      boolean isInputEnded = !compressed.hasRemaining();
      if (isInputEnded && isBetweenFrames) {
        return false;
      }
      try {
        isBetweenFrames =
            context.decompressDirectByteBufferStream(decompressed.clear(), compressed);
      } catch (ZstdException error) {
        throw new IOException("invalid Zstandard data: " + error.getMessage(), error);
      } finally {
        decompressed.flip();
      }
      if (isInputEnded && !isBetweenFrames && !decompressed.hasRemaining()) {
        throw new EOFException("the file ends inside a Zstandard frame, so it is truncated");
      }
    }
    return true;
  }
}

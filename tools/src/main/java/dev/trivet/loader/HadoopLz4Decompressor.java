package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.compression.lz4.Lz4RawDecompressor;
import dev.hardwood.metadata.CompressionCodec;
import java.lang.reflect.Field;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Parquet's LZ4 codec. Hardwood 1.1.0's own copies a chunk that is as long as its data instead of
 * decompressing it, and refuses a block of several chunks.
 */
final class HadoopLz4Decompressor implements Decompressor {
  /** Returns a context that uses this class. Hardwood has no API to replace a codec. */
  static HardwoodContext createContext(int threadCount) {
    HardwoodContextImpl context = HardwoodContextImpl.create(threadCount);
    DecompressorFactory defaults = context.decompressorFactory();
    DecompressorFactory factory =
        new DecompressorFactory(null) {
          @Override
          public Decompressor getDecompressor(CompressionCodec codec) {
            return codec == CompressionCodec.LZ4
                ? new HadoopLz4Decompressor()
                : defaults.getDecompressor(codec);
          }
        };
    try {
      Field field = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      field.setAccessible(true);
      field.set(context, factory);
    } catch (ReflectiveOperationException error) {
      throw new LinkageError("cannot replace Hardwood's LZ4 decompressor", error);
    }
    return context;
  }

  /** Early releases of parquet-cpp wrote this codec without Hadoop's framing. */
  @Override
  public byte[] decompress(ByteBuffer page, int sizeBytes, byte[] output, DecodeBuffers buffers) {
    return decompressBlocks(page.slice(), ByteBuffer.wrap(output, 0, sizeBytes))
        ? output
        : new Lz4RawDecompressor().decompress(page, sizeBytes, output, buffers);
  }

  @Override
  public String getName() {
    return "LZ4";
  }

  /**
   * Returns whether {@code input} consists of blocks that fill {@code output}. A block is its
   * uncompressed size and its chunks, and a chunk is its compressed size and raw LZ4 data.
   */
  private static boolean decompressBlocks(ByteBuffer input, ByteBuffer output) {
    try {
      while (input.hasRemaining()) {
        int blockBytes = input.getInt();
        ByteBuffer block = output.slice(output.position(), blockBytes);
        while (block.hasRemaining()) {
          int chunkBytes = input.getInt();
          LZ4Factory.fastestInstance()
              .safeDecompressor()
              .decompress(input.slice(input.position(), chunkBytes), block);
          input.position(input.position() + chunkBytes);
        }
        output.position(output.position() + blockBytes);
      }
      return !output.hasRemaining();
    } catch (LZ4Exception | IndexOutOfBoundsException | BufferUnderflowException _) {
      return false;
    }
  }
}

package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.message.Serialization;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import tools.jackson.databind.util.ByteBufferBackedOutputStream;

/**
 * The bytes of log entries, snapshots and manifests: a format version, a checksum, and the Smile
 * record.
 */
public final class StoredFormat {
  /** Increase it with any change to a record that an entry or a snapshot contains. */
  private static final int VERSION = 8;

  /** Later versions only add changes, and components that may be absent. */
  private static final int OLDEST_VERSION = 1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  /** Computes the checksum of a body, and its length with the header. */
  private static final class BodyMeter extends OutputStream {
    private final CRC32C checksum = new CRC32C();
    private final Class<?> type;
    private final long maxBytes;
    private long byteCount = HEADER_BYTES;

    BodyMeter(Class<?> type, long maxBytes) {
      this.type = type;
      this.maxBytes = maxBytes;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] data, int offset, int length) {
      byteCount += length;
      if (byteCount > maxBytes) {
        throw new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a stored %s exceeds the limit of %d bytes".formatted(type.getSimpleName(), maxBytes));
      }
      checksum.update(data, offset, length);
    }
  }

  private StoredFormat() {}

  /** Throws unless the result decodes, because every member would fail on the same bytes. */
  public static byte[] encode(Object value) {
    return encode(value, MAX_ARRAY_BYTES);
  }

  /** Throws PROGRAM_LIMIT_EXCEEDED, before it allocates, for more than {@code maxBytes}. */
  static byte[] encode(Object value, int maxBytes) {
    BodyMeter body = measureBody(value, maxBytes);
    ByteBuffer encoded = ByteBuffer.allocate((int) body.byteCount);
    write(value, body, new ByteBufferBackedOutputStream(encoded));
    verify(() -> new ByteArrayInputStream(encoded.array()), value.getClass());
    return encoded.array();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return read(() -> new ByteArrayInputStream(bytes), type);
  }

  /**
   * Writes the bytes of {@link #encode} without holding them, and closes {@code output}. The caller
   * must {@link #verify} them before it relies on them.
   */
  public static void write(Object value, OutputStream output) {
    write(value, measureBody(value, Long.MAX_VALUE), output);
  }

  private static void write(Object value, BodyMeter body, OutputStream output) {
    try {
      output.write(
          ByteBuffer.allocate(HEADER_BYTES)
              .putInt(VERSION)
              .putInt((int) body.checksum.getValue())
              .array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writeBody(value, output);
  }

  private static BodyMeter measureBody(Object value, long maxBytes) {
    BodyMeter body = new BodyMeter(value.getClass(), maxBytes);
    writeBody(value, body);
    return body;
  }

  private static void writeBody(Object value, OutputStream output) {
    try {
      Serialization.writeTo(output, value);
    } catch (RuntimeException e) {
      throw e.getCause() instanceof TrivetException cause ? cause : e;
    }
  }

  /** Each call of {@code openInput} must return the same bytes. The first stream is read whole. */
  public static <T> T read(Supplier<InputStream> openInput, Class<T> type) {
    return Serialization.readValue(openBody(openInput, type), type);
  }

  /** Throws as {@link #read} does, but holds no second copy of a large value. */
  public static void verify(Supplier<InputStream> openInput, Class<?> type) {
    Serialization.verifyValue(openBody(openInput, type), type);
  }

  /** The checksum comes first, because a corrupt length could exhaust the heap. */
  private static InputStream openBody(Supplier<InputStream> openInput, Class<?> type) {
    try (InputStream input = openInput.get()) {
      ByteBuffer header =
          ByteBuffer.wrap(Arrays.copyOf(input.readNBytes(HEADER_BYTES), HEADER_BYTES));
      CRC32C checksum = new CRC32C();
      input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
      if (header.getInt(Integer.BYTES) != (int) checksum.getValue()) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "the checksum of a stored " + type.getSimpleName() + " is wrong");
      }
      checkVersion(header.getInt(0));
      InputStream body = openInput.get();
      byte[] _ = body.readNBytes(HEADER_BYTES);
      return body;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the checksum in the header of {@code entry}, whose format this release must read. */
  static int readChecksum(LogEntryProto entry) {
    ByteBuffer header = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
    checkVersion(header.getInt());
    return header.getInt();
  }

  private static void checkVersion(int version) {
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the catalog has format version %d; this release reads versions %d to %d"
              .formatted(version, OLDEST_VERSION, VERSION));
    }
  }
}

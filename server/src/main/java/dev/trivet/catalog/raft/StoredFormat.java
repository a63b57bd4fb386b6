package dev.trivet.catalog.raft;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.message.Serialization;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The bytes of log entries, snapshots and manifests: a format version, a checksum, and the Smile
 * record.
 */
public final class StoredFormat {
  /** Increase it with any change to a record that an entry or a snapshot contains. */
  private static final int VERSION = 7;

  /** Later versions only add changes, and components that may be absent. */
  private static final int OLDEST_VERSION = 1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private StoredFormat() {}

  /** Throws unless the result decodes, because every member would fail on the same bytes. */
  public static byte[] encode(Object value) {
    byte[] body = Serialization.toBytes(value);
    Object _ = Serialization.fromBytes(body, value.getClass());
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(VERSION)
        .putInt(computeChecksum(body))
        .put(body)
        .array();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(bytes, HEADER_BYTES));
    byte[] body = Arrays.copyOfRange(bytes, Math.min(HEADER_BYTES, bytes.length), bytes.length);
    if (header.getInt(Integer.BYTES) != computeChecksum(body)) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the checksum of a stored " + type.getSimpleName() + " is wrong");
    }
    checkVersion(header.getInt(0));
    return Serialization.fromBytes(body, type);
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

  private static int computeChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }
}

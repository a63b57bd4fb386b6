package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.format.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files that hold one serialized record and its checksum. */
public final class RecordFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RecordFiles.class);

  private RecordFiles() {}

  /** Replaces the file atomically and durably. */
  public static void writeRecord(Disk disk, String name, Record value) {
    byte[] body = Serialization.toBytes(value);
    byte[] bytes =
        ByteBuffer.allocate(body.length + Integer.BYTES)
            .put(body)
            .putInt(Checksums.compute(body, 0, body.length))
            .array();
    disk.replaceFile(name, bytes, new IoAccount());
  }

  /** Replaces the file on all {@code disks} concurrently, and throws if none has stored it. */
  static void writeCopies(List<Disk> disks, String name, Record value) {
    if (!tryWriteCopies(disks, name, value)) {
      throw new TrivetException(SqlState.IO_ERROR, "no disk has stored the file " + name);
    }
  }

  /** Like {@link #writeCopies}, but returns whether any disk has stored the file. */
  public static boolean tryWriteCopies(List<Disk> disks, String name, Record value) {
    return Futures.awaitAll(
            disks.stream()
                .map(disk -> Futures.supplyAsync(() -> tryWriteRecord(disk, name, value)))
                .toList())
        .contains(true);
  }

  private static boolean tryWriteRecord(Disk disk, String name, Record value) {
    try {
      writeRecord(disk, name, value);
      return true;
    } catch (TrivetException e) {
      LOG.warn("could not write {}: {}", disk.getRoot().resolve(name), e.getMessage());
      return false;
    }
  }

  /** Returns nothing if the file is missing, or if it is unreadable, which is logged. */
  public static <T extends Record> Optional<T> readRecord(Disk disk, String name, Class<T> type) {
    try {
      if (disk.exists(name)) {
        byte[] bytes = disk.readFile(name, new IoAccount());
        int length = bytes.length - Integer.BYTES;
        if (length < 0
            || ByteBuffer.wrap(bytes).getInt(length) != Checksums.compute(bytes, 0, length)) {
          throw new TrivetException(SqlState.DATA_CORRUPTED, "its checksum is wrong");
        }
        return Optional.of(Serialization.fromBytes(Arrays.copyOf(bytes, length), type));
      }
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      LOG.error("ignoring {}: {}", disk.getRoot().resolve(name), e.getMessage());
    }
    return Optional.empty();
  }
}

package dev.trivet.catalog.raft;

import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.format.Checksums;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The index up to which the log is synced, which distinguishes corruption from a torn write.
 *
 * <p>The file is overwritten in place, within one sector, before an entry is acknowledged. A higher
 * index is not synced, because that would double the syncs of a commit. So after a power loss it is
 * a lower bound, and {@link HistoryGuard} has a durable one that is about a second old.
 */
final class SyncedIndexFile implements AutoCloseable {
  static final String FILE_NAME = RaftMember.GROUP_DIRECTORY_NAME + "/synced-index";
  private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

  private final Disk disk;

  /** Unlike a channel, it is not closed by an interrupt. */
  private @Nullable RandomAccessFile file;

  private @Nullable LongSupplier flushIndexSupplier;
  private long savedIndex;
  private volatile boolean hasFailed;

  SyncedIndexFile(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns nothing if the file is corrupt, or missing as in the directories of earlier releases.
   */
  OptionalLong readIndex() {
    byte[] bytes = disk.exists(FILE_NAME) ? disk.readFile(FILE_NAME, new IoAccount()) : new byte[0];
    if (bytes.length != FILE_BYTES) {
      return OptionalLong.empty();
    }
    long index = ByteBuffer.wrap(bytes).getLong();
    return Arrays.equals(bytes, encodeIndex(index)) ? OptionalLong.of(index) : OptionalLong.empty();
  }

  /** Replaces the file durably, before Ratis opens a log that is synced up to {@code index}. */
  synchronized void resetIndex(long index) {
    disk.replaceFile(FILE_NAME, encodeIndex(index), new IoAccount());
    savedIndex = index;
  }

  /** Takes the index from {@code supplier} from now on. Must follow {@link #resetIndex}. */
  synchronized void attachLog(LongSupplier supplier) throws IOException {
    file = new RandomAccessFile(disk.getRoot().resolve(FILE_NAME).toFile(), "rw");
    flushIndexSupplier = supplier;
  }

  /**
   * Writes the index if it has changed. A truncation of the log lowers it, and that is synced,
   * because the write of the replacing entries can be torn.
   */
  synchronized void saveIndex() throws IOException {
    if (hasFailed) {
      throw new IOException("an earlier write of " + FILE_NAME + " has failed");
    }
    if (file == null || flushIndexSupplier == null) {
      return;
    }
    long index = flushIndexSupplier.getAsLong();
    if (index == savedIndex) {
      return;
    }
    try {
      file.seek(0);
      file.write(encodeIndex(index));
      if (index < savedIndex) {
        file.getFD().sync();
      }
      savedIndex = index;
    } catch (IOException e) {
      hasFailed = true;
      throw e;
    }
  }

  boolean hasFailed() {
    return hasFailed;
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private static byte[] encodeIndex(long index) {
    ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES).putLong(index);
    return buffer.putInt(Checksums.compute(buffer.array(), 0, Long.BYTES)).array();
  }
}

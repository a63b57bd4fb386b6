package dev.trivet.execution;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.Checksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of opaque blocks. A chosen fraction stays in memory while memory lasts, and the rest
 * is striped over the node's disks. One thread appends; afterwards any thread may read.
 *
 * <p>Each file block's position, length and checksum stay in memory, so a read detects zeroed and
 * misdirected writes as well as changed bits.
 */
public final class BlockStore implements AutoCloseable {
  /** Unserved writes per disk; they keep it busy while the writer computes the next block. */
  private static final int PENDING_WRITES_PER_DISK = 4;

  private sealed interface Block {}

  private record ResidentBlock(byte[] data) implements Block {}

  private record FileBlock(TemporarySpace.File file, long position, int length, int checksum)
      implements Block {
    CompletableFuture<byte[]> readAsync(IoAccount account) {
      return Futures.mapCancelably(
          file.contents().readAsync(position, length, account), this::verifyBytes);
    }

    private byte[] verifyBytes(byte[] data) {
      if (Checksums.compute(data, 0, length) != checksum) {
        // Not DATA_CORRUPTED: no table is affected, and a query restarts after a disk's IO_ERROR.
        throw new TrivetException(
            SqlState.IO_ERROR,
            "wrong checksum in the %d bytes at offset %d of temporary file %s"
                .formatted(
                    length, position, file.disk().getRoot().resolve(file.contents().getName())));
      }
      return data;
    }
  }

  private final TemporarySpace space;
  private final MemoryReservation memory;
  private final double residentFraction;
  private final List<Block> blocks = new ArrayList<>();
  private final TemporarySpace.@Nullable File[] files;
  private final Queue<CompletableFuture<Void>> pendingWrites = new ArrayDeque<>();
  private int nextDiskIndex;
  private long totalBytes;
  private long fileBytes;
  private boolean closed;

  /** Creates a store that owns {@code memory}. */
  public BlockStore(TemporarySpace space, MemoryReservation memory, double residentFraction) {
    this.space = space;
    this.memory = memory;
    this.residentFraction = residentFraction;
    files = new TemporarySpace.File[space.getDiskCount()];
    nextDiskIndex = ThreadLocalRandom.current().nextInt(files.length);
  }

  public void append(byte[] block, IoAccount account) {
    addBlock(block, account);
    while (pendingWrites.size() > PENDING_WRITES_PER_DISK * files.length) {
      Futures.await(pendingWrites.remove());
    }
  }

  /** Waits until the disks have served every write. */
  public void flush() {
    while (!pendingWrites.isEmpty()) {
      Futures.await(pendingWrites.remove());
    }
  }

  public synchronized int getBlockCount() {
    return blocks.size();
  }

  public synchronized long getFileBytes() {
    return fileBytes;
  }

  /** Fails with IO_ERROR if the disk does not return the bytes that were appended. */
  public synchronized CompletableFuture<byte[]> readAsync(int index, IoAccount account) {
    checkOpen();
    return switch (blocks.get(index)) {
      case ResidentBlock block -> CompletableFuture.completedFuture(block.data());
      case FileBlock block -> block.readAsync(account);
    };
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      blocks.clear();
      memory.close();
      space.releaseBytes(fileBytes);
      for (TemporarySpace.File file : files) {
        space.deleteFile(file);
      }
    }
  }

  private synchronized void addBlock(byte[] block, IoAccount account) {
    checkOpen();
    totalBytes += block.length;
    long residentBytes = memory.getBytes() + block.length;
    if (residentBytes <= totalBytes * residentFraction && memory.tryResize(residentBytes)) {
      blocks.add(new ResidentBlock(block));
      return;
    }
    nextDiskIndex = (nextDiskIndex + 1) % files.length;
    TemporarySpace.File file = files[nextDiskIndex];
    if (file == null) {
      file = space.createFile(nextDiskIndex);
      files[nextDiskIndex] = file;
    }
    space.reserveBytes(block.length);
    fileBytes += block.length;
    int checksum = Checksums.compute(block, 0, block.length);
    blocks.add(new FileBlock(file, file.contents().getSize(), block.length, checksum));
    pendingWrites.add(file.contents().appendAsync(block, 0, block.length, account));
  }

  private void checkOpen() {
    if (closed) {
      throw new TrivetException(SqlState.QUERY_CANCELED, "the temporary data was released");
    }
  }
}

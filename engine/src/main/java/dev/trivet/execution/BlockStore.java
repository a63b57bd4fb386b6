package dev.trivet.execution;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.DiskFile;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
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
 */
public final class BlockStore implements AutoCloseable {
  /** Unserved writes per disk; they keep it busy while the writer computes the next block. */
  private static final int PENDING_WRITES_PER_DISK = 4;

  private sealed interface Block {}

  private record ResidentBlock(byte[] data) implements Block {}

  private record FileBlock(DiskFile file, long position, int length) implements Block {}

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

  public synchronized CompletableFuture<byte[]> readAsync(int index, IoAccount account) {
    checkOpen();
    return switch (blocks.get(index)) {
      case ResidentBlock block -> CompletableFuture.completedFuture(block.data());
      case FileBlock block -> block.file().readAsync(block.position(), block.length(), account);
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
    blocks.add(new FileBlock(file.contents(), file.contents().getSize(), block.length));
    pendingWrites.add(file.contents().appendAsync(block, 0, block.length, account));
  }

  private void checkOpen() {
    if (closed) {
      throw new TrivetException(SqlState.QUERY_CANCELED, "the temporary data was released");
    }
  }
}

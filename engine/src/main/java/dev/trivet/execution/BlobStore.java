package dev.trivet.execution;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.Checksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of opaque blobs. A chosen fraction stays in memory while memory lasts, and the rest is
 * written behind and read ahead in runs, which alternate among the node's disks and are long enough
 * for seeks not to matter. Any threads may append, and afterwards read.
 *
 * <p>Each file blob's position, length and checksum stay in memory, so a read detects zeroed and
 * misdirected writes as well as changed bits.
 */
public final class BlobStore implements AutoCloseable {
  /** A pass that its reader abandons is noticed only when later ones displace it. */
  private static final int MAX_DETECTED_PASS_COUNT = 8;

  private record PendingWrite(CompletableFuture<Void> completion, int length) {}

  private sealed interface Blob {}

  private record ResidentBlob(byte[] data) implements Blob {}

  private record FileBlob(TemporarySpace.File file, long position, int length, int checksum)
      implements Blob {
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

  @GuardedBy("this")
  private final List<Blob> blobs = new ArrayList<>();

  private final TemporarySpace.@Nullable File[] files;
  private final long[] diskBytes;

  @GuardedBy("this")
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();

  /** The indexes of the blobs of the next run, which are resident until it is complete. */
  @GuardedBy("this")
  private final Queue<Integer> unwrittenIndexes = new ArrayDeque<>();

  @GuardedBy("this")
  private final List<BlobReadAhead> openedPasses = new ArrayList<>();

  @GuardedBy("this")
  private final List<BlobReadAhead> detectedPasses = new ArrayList<>();

  @GuardedBy("this")
  private SpillBuffers.@Nullable Buffer writeBuffer;

  @GuardedBy("this")
  private @Nullable IoAccount writeAccount;

  @GuardedBy("this")
  private long writeLimitBytes;

  @GuardedBy("this")
  private long unwrittenBytes;

  @GuardedBy("this")
  private long pendingBytes;

  @GuardedBy("this")
  private long totalBytes;

  @GuardedBy("this")
  private long fileBytes;

  @GuardedBy("this")
  private boolean closed;

  /** Creates a store that owns {@code memory}. */
  public BlobStore(TemporarySpace space, MemoryReservation memory, double residentFraction) {
    this.space = space;
    this.memory = memory;
    this.residentFraction = residentFraction;
    files = new TemporarySpace.File[space.getDiskCount()];
    diskBytes = new long[files.length];
  }

  /** Adds {@code blob}, which must stay unchanged. Blocks while the write buffer is full. */
  public void append(byte[] blob, IoAccount account) {
    addBlob(blob, account);
    for (PendingWrite write; (write = pollExcessWrite()) != null; ) {
      Futures.await(write.completion);
    }
  }

  /** Waits until the disks have served every write. */
  public void flush() {
    Futures.await(flushAsync());
  }

  /**
   * Writes the last run. A read need not wait for the result: it follows the write, or its error.
   */
  synchronized CompletableFuture<Void> flushAsync() {
    writeRun();
    CompletableFuture<Void> written =
        Futures.combineAll(pendingWrites.stream().map(PendingWrite::completion).toList());
    SpillBuffers.Buffer buffer = writeBuffer;
    writeBuffer = null;
    return buffer == null ? written : written.whenComplete((_, _) -> buffer.close());
  }

  public synchronized int getBlobCount() {
    return blobs.size();
  }

  public synchronized long getFileBytes() {
    return fileBytes;
  }

  /**
   * Fails with IO_ERROR if the disk does not return the bytes that were appended. Reads ahead from
   * the second blob on, since the merge of a top-N result seldom gets past the first.
   */
  public synchronized CompletableFuture<byte[]> readAsync(int index, IoAccount account) {
    checkOpen();
    if (index == 0 || fileBytes == 0) {
      return readBlob(index, account);
    }
    BlobReadAhead pass = detectPass(index);
    CompletableFuture<byte[]> blob = pass.takeBlob(index, account);
    if (pass.isFinished()) {
      detectedPasses.remove(pass);
      pass.close();
    }
    return blob;
  }

  /** Starts to read ahead of a reader of all blobs, who must call {@link #closePass}. */
  synchronized BlobReadAhead openPass(IoAccount account) {
    BlobReadAhead pass = new BlobReadAhead(this, space, 0);
    openedPasses.add(pass);
    pass.requestRuns(account);
    return pass;
  }

  synchronized CompletableFuture<byte[]> continuePass(
      BlobReadAhead pass, int index, IoAccount account) {
    checkOpen();
    return pass.takeBlob(index, account);
  }

  synchronized void closePass(BlobReadAhead pass) {
    openedPasses.remove(pass);
    pass.close();
  }

  synchronized CompletableFuture<byte[]> readBlob(int index, IoAccount account) {
    return switch (blobs.get(index)) {
      case ResidentBlob blob -> CompletableFuture.completedFuture(blob.data());
      case FileBlob blob -> blob.readAsync(account);
    };
  }

  /** Returns the length of a blob, or 0 if it is resident. */
  synchronized int getDiskBytes(int index) {
    return blobs.get(index) instanceof FileBlob blob ? blob.length : 0;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      openedPasses.forEach(BlobReadAhead::close);
      detectedPasses.forEach(BlobReadAhead::close);
      if (writeBuffer != null) {
        writeBuffer.close();
      }
      unwrittenIndexes.clear();
      blobs.clear();
      memory.close();
      space.releaseBytes(fileBytes);
      for (TemporarySpace.File file : files) {
        space.deleteFile(file);
      }
    }
  }

  private synchronized void addBlob(byte[] blob, IoAccount account) {
    checkOpen();
    totalBytes += blob.length;
    long residentBytes = memory.getBytes() + blob.length;
    if (residentBytes <= totalBytes * residentFraction && memory.tryResize(residentBytes)) {
      blobs.add(new ResidentBlob(blob));
      return;
    }
    space.reserveBytes(blob.length);
    fileBytes += blob.length;
    unwrittenBytes += blob.length;
    unwrittenIndexes.add(blobs.size());
    blobs.add(new ResidentBlob(blob));
    writeAccount = account;
    writeBuffer = writeBuffer == null ? space.buffers.openBuffer() : writeBuffer;
    writeLimitBytes = writeBuffer.reserveBytes(unwrittenBytes + pendingBytes);
    if (unwrittenBytes >= Math.min(space.buffers.getRequestBytes(), writeLimitBytes * 2 / 3)) {
      writeRun();
    }
  }

  private synchronized @Nullable PendingWrite pollExcessWrite() {
    PendingWrite write =
        unwrittenBytes + pendingBytes > writeLimitBytes ? pendingWrites.poll() : null;
    pendingBytes -= write == null ? 0 : write.length;
    return write;
  }

  @GuardedBy("this")
  @SuppressWarnings("GuardedBy") // The callback runs before the lock is released.
  private void writeRun() {
    if (unwrittenIndexes.isEmpty()) {
      return;
    }
    int diskIndex = space.chooseDisk(diskBytes, unwrittenBytes);
    if (files[diskIndex] == null) {
      files[diskIndex] = space.createFile(diskIndex);
    }
    TemporarySpace.File file = requireNonNull(files[diskIndex]);
    space.submitRun(
        () -> {
          while (!unwrittenIndexes.isEmpty()) {
            writeBlob(unwrittenIndexes.remove(), file);
          }
        });
  }

  @GuardedBy("this")
  private void writeBlob(int index, TemporarySpace.File file) {
    byte[] data = ((ResidentBlob) blobs.get(index)).data;
    long position = file.contents().getSize();
    CompletableFuture<Void> write =
        file.contents().appendAsync(data, 0, data.length, requireNonNull(writeAccount));
    pendingWrites.add(new PendingWrite(write, data.length));
    blobs.set(
        index, new FileBlob(file, position, data.length, Checksums.compute(data, 0, data.length)));
    unwrittenBytes -= data.length;
    pendingBytes += data.length;
  }

  /** Returns the pass that blob {@code index} continues or begins, and marks it as the newest. */
  @GuardedBy("this")
  private BlobReadAhead detectPass(int index) {
    BlobReadAhead pass =
        detectedPasses.stream()
            .filter(candidate -> candidate.expectsBlob(index))
            .findFirst()
            .orElseGet(() -> BlobReadAhead.beginNear(this, space, index));
    detectedPasses.remove(pass);
    detectedPasses.add(pass);
    if (detectedPasses.size() > MAX_DETECTED_PASS_COUNT) {
      detectedPasses.removeFirst().close();
    }
    return pass;
  }

  @GuardedBy("this")
  private void checkOpen() {
    if (closed) {
      throw new TrivetException(SqlState.QUERY_CANCELED, "the temporary data was released");
    }
  }
}

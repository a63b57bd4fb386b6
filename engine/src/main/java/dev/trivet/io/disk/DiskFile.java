package dev.trivet.io.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An open file of a {@link Disk}. Any threads may read and append at once, and interrupting one of
 * them does not close it.
 *
 * <p>An asynchronous method queues a request for the disk's thread; issue the next request before
 * waiting, to keep the disk busy. The request owns its array until its future has completed
 * normally, and for good if the future is canceled. Reads and syncs follow the queued appends, and
 * fail if one of those has. If all appends were synchronous, reads do not fail, because the callers
 * know which bytes are missing.
 */
public final class DiskFile implements AutoCloseable {
  /** Positions and lengths in a file of {@link Disk#createUncached} are multiples of this. */
  public static final int ALIGNMENT_BYTES = 4096;

  /** The largest logical block of a Linux device. A misaligned read would look like damage. */
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  private record OpenChannel(FileChannel channel, long size) {}

  private final Disk disk;
  private final String name;
  private final boolean isUncached;

  /** An interrupt would close it, so once it is open, only the disk's own threads use it. */
  private final FileChannel channel;

  private final UnsyncedWrites.@Nullable FileState writeState;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** The owner and the unfinished requests; the last of them closes the channel. */
  private final AtomicInteger userCount = new AtomicInteger(1);

  private volatile CompletableFuture<Void> appends = CompletableFuture.completedFuture(null);
  private volatile boolean hasAsyncAppends;
  private volatile long size;

  /** Creates a file if {@code writeState} is given, and otherwise opens one for reading. */
  DiskFile(
      Disk disk,
      String name,
      Path path,
      UnsyncedWrites.@Nullable FileState writeState,
      boolean isUncached)
      throws IOException {
    this.disk = disk;
    this.name = name;
    this.writeState = writeState;
    this.isUncached = isUncached;
    boolean isNew = writeState != null;
    // The calibration of a throttled disk measures the throttle, which charges for cached bytes
    // too.
    boolean isDirect = isUncached && !(isNew && disk.getThrottle().isActive());
    OpenChannel opened = openUninterruptibly(path, isNew, isDirect);
    channel = opened.channel;
    size = opened.size;
  }

  /** Returns the name by which the file was opened. */
  public String getName() {
    return name;
  }

  public long getSize() {
    return size;
  }

  public void append(byte[] data, IoAccount account) {
    append(data, 0, data.length, account);
  }

  public void append(byte[] data, int offset, int length, IoAccount account) {
    Futures.await(submitAppend(data, offset, length, account));
  }

  /** Appends at {@link #getSize}. */
  public synchronized CompletableFuture<Void> appendAsync(
      byte[] data, int offset, int length, IoAccount account) {
    hasAsyncAppends = true;
    return submitAppend(data, offset, length, account);
  }

  private synchronized CompletableFuture<Void> submitAppend(
      byte[] data, int offset, int length, IoAccount account) {
    disk.checkWritable(name);
    DiskRequest request =
        createRequest(true, List.of(new FileSpan(size, offset, length)), data, account);
    disk.reserveSpace(name, length, request.completion);
    appends = CompletableFuture.allOf(appends, request.completion);
    size = getSize() + length;
    disk.getQueue().submit(request);
    return request.completion;
  }

  public byte[] read(long position, int length, IoAccount account) {
    return Futures.await(readAsync(position, length, account));
  }

  /** Reads exactly {@code length} bytes. A file that is too short throws DATA_CORRUPTED. */
  public CompletableFuture<byte[]> readAsync(long position, int length, IoAccount account) {
    checkRange(position, length);
    return readAsync(position, new byte[length], length, account);
  }

  /** Like {@link #readAsync(long, int, IoAccount)}, into the start of {@code destination}. */
  public CompletableFuture<byte[]> readAsync(
      long position, byte[] destination, int length, IoAccount account) {
    CompletableFuture<Void> read =
        readAsync(List.of(new FileSpan(position, 0, length)), destination, account);
    return Futures.mapCancelably(read, _ -> destination);
  }

  /**
   * Reads at least one span, in the given order. The disk reads through the gaps that take less
   * time than a seek, also between consecutive requests.
   */
  public CompletableFuture<Void> readAsync(
      List<FileSpan> spans, byte[] destination, IoAccount account) {
    return readAsync(spans, destination, account, /* order= */ 0);
  }

  /** Like the other overload, but waits behind the account's requests of a lower {@code order}. */
  public CompletableFuture<Void> readAsync(
      List<FileSpan> spans, byte[] destination, IoAccount account, int order) {
    WorkMeter meter = WorkMeter.getCurrent();
    for (FileSpan span : spans) {
      checkRange(span.position(), span.length());
      meter.addReadBytes(span.length());
    }
    DiskRequest request = createRequest(false, spans, destination, account);
    request.order = order;
    var _ =
        appends.whenComplete(
            (_, error) -> {
              Futures.failIfPresent(request.completion, hasAsyncAppends ? error : null);
              disk.submitRead(request);
            });
    return request.completion;
  }

  /** Makes the contents durable. A new name also needs {@link Disk#syncDirectory}. */
  public void sync() {
    long syncedSize = size;
    Futures.await(appends, Wait.DISK);
    disk.runSync(
        name,
        syncedSize,
        () -> {
          channel.force(true);
          if (writeState != null) {
            disk.getUnsyncedWrites().onSync(writeState, syncedSize);
          }
          return channel;
        });
  }

  /** Closes the file once its queued requests have ended. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      if (writeState != null) {
        disk.getUnsyncedWrites().onClose(writeState, size);
      }
      removeUser();
    }
  }

  boolean isUncached() {
    return isUncached;
  }

  /** Reads or writes all of {@code buffer}, on the disk's thread. */
  void transfer(ByteBuffer buffer, long position, boolean isWrite) {
    if (isUncached && writeState == null) {
      readEnclosingBlocks(buffer, position);
      return;
    }
    while (buffer.hasRemaining()) {
      long filePosition = position + buffer.position();
      disk.runOperation(
          isWrite ? "write" : "read",
          name,
          () ->
              checkByteCount(
                  isWrite
                      ? channel.write(buffer, filePosition)
                      : channel.read(buffer, filePosition)));
    }
  }

  /** O_DIRECT needs an aligned position, length and address. The file's last block is short. */
  private void readEnclosingBlocks(ByteBuffer destination, long position) {
    int skippedBytes = (int) (position % MAX_BLOCK_BYTES);
    int requiredBytes = skippedBytes + destination.remaining();
    long alignedBytes = (long) Math.ceilDiv(requiredBytes, MAX_BLOCK_BYTES) * MAX_BLOCK_BYTES;
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer blocks = arena.allocate(alignedBytes, MAX_BLOCK_BYTES).asByteBuffer();
      while (blocks.position() < requiredBytes) {
        long filePosition = position - skippedBytes + blocks.position();
        disk.runOperation("read", name, () -> checkByteCount(channel.read(blocks, filePosition)));
      }
      destination.put(blocks.slice(skippedBytes, destination.remaining()));
    }
  }

  private static OpenChannel openUninterruptibly(Path path, boolean isNew, boolean isDirect)
      throws IOException {
    boolean wasInterrupted = false;
    try {
      while (true) {
        FileChannel opened = openChannel(path, isNew, isDirect);
        wasInterrupted |= Thread.interrupted();
        try {
          return new OpenChannel(opened, isNew ? 0 : opened.size());
        } catch (ClosedByInterruptException _) {
          wasInterrupted |= Thread.interrupted();
        } catch (IOException e) {
          opened.close();
          throw e;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static FileChannel openChannel(Path path, boolean isNew, boolean isDirect)
      throws IOException {
    Set<OpenOption> options = isNew ? Set.of(CREATE, READ, WRITE) : Set.of(READ);
    try {
      // The JDK refuses direct transfers that are not aligned to the file system's block size.
      if (isDirect
          && (isNew ? ALIGNMENT_BYTES : MAX_BLOCK_BYTES)
                  % Files.getFileStore(Objects.requireNonNull(path.getParent())).getBlockSize()
              == 0) {
        Set<OpenOption> directOptions = new HashSet<>(options);
        directOptions.add(findDirectOption());
        return FileChannel.open(path, directOptions);
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // Some file systems refuse O_DIRECT. Any other failure repeats below.
    }
    return FileChannel.open(path, options);
  }

  /** Returns O_DIRECT, which is in the optional module jdk.unsupported. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private DiskRequest createRequest(
      boolean isWrite, List<FileSpan> spans, byte[] data, IoAccount account) {
    Futures.checkInterrupted();
    DiskRequest request =
        new DiskRequest(this, isWrite, spans, data, account, disk.getClock().getNanoTime());
    userCount.incrementAndGet();
    var _ =
        request.completion.whenComplete(
            (_, _) -> {
              if (request.completion.isCancelled()) {
                disk.getQueue().remove(request);
              }
              removeUser();
            });
    return request;
  }

  private void removeUser() {
    try {
      if (userCount.decrementAndGet() == 0) {
        disk.trackOperation(
            0,
            () -> {
              channel.close();
              return channel;
            });
      }
    } catch (IOException e) {
      throw disk.translateError("close", name, e);
    }
  }

  private void checkRange(long position, int length) {
    if (position < 0 || length < 0 || position > size - length) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "cannot read %d bytes at offset %d of %s, which has %d bytes"
              .formatted(length, position, disk.resolve(name), size));
    }
  }

  private static int checkByteCount(int byteCount) throws IOException {
    if (byteCount < 0) {
      throw new IOException("the file was truncated while open");
    }
    return byteCount;
  }
}

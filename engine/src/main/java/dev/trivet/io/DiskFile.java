package dev.trivet.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * An open file of a {@link Disk}. Any threads may read and append at once, and interrupting one of
 * them does not close it.
 *
 * <p>An asynchronous method moves the bytes and queues its disk time before it returns. Its future
 * completes once the disk has served that time; issue the next request first to keep the disk busy.
 * Canceling a read's future removes it from the queue.
 */
public final class DiskFile implements AutoCloseable {
  /** Bounds the direct buffer that the JDK keeps per thread for transfers of heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Disk disk;
  private final String name;
  private final AsynchronousFileChannel channel;
  private final UnsyncedWrites.@Nullable FileState writeState;
  private volatile long size;

  /** Creates a file if {@code writeState} is given, and otherwise opens one for reading. */
  DiskFile(Disk disk, String name, UnsyncedWrites.@Nullable FileState writeState)
      throws IOException {
    this.writeState = writeState;
    Set<OpenOption> options = writeState == null ? Set.of(READ) : Set.of(CREATE, READ, WRITE);
    this.disk = disk;
    this.name = name;
    // With a same-thread executor this is pread and pwrite, without FileChannel's close on
    // interrupt.
    channel =
        AsynchronousFileChannel.open(disk.resolve(name), options, ImmediateEventExecutor.INSTANCE);
    size = channel.size();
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
    Futures.await(appendAsync(data, offset, length, account));
  }

  /** Appends at {@link #getSize}. The caller may reuse {@code data} as soon as this returns. */
  public synchronized CompletableFuture<Void> appendAsync(
      byte[] data, int offset, int length, IoAccount account) {
    disk.checkSpace(name);
    long position = size;
    transfer(ByteBuffer.wrap(data, offset, length).slice(), position, true, account);
    size = position + length;
    CompletableFuture<Void> served = new CompletableFuture<>();
    charge(position, length, account, () -> served.complete(null));
    return served;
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
    checkRange(position, length);
    transfer(ByteBuffer.wrap(destination, 0, length).slice(), position, false, account);
    CompletableFuture<byte[]> served = new CompletableFuture<>();
    Runnable onCompletion = () -> served.complete(destination);
    charge(position, length, account, onCompletion);
    var _ =
        served.exceptionally(
            _ -> {
              disk.getBucket().cancel(account, onCompletion);
              return destination;
            });
    return served;
  }

  /** Makes the contents durable. A new name also needs {@link Disk#syncDirectory}. */
  public void sync() {
    long syncedSize = size;
    disk.runSync(
        name,
        () -> {
          channel.force(true);
          if (writeState != null) {
            disk.getUnsyncedWrites().onSync(writeState, syncedSize);
          }
          return channel;
        });
  }

  @Override
  public void close() {
    if (writeState != null) {
      disk.getUnsyncedWrites().onClose(writeState, size);
    }
    try {
      channel.close();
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

  private void charge(long position, int length, IoAccount account, Runnable onCompletion) {
    disk.getBucket()
        .submit(account, length, new TokenBucket.Position(name, position), onCompletion);
  }

  private void transfer(ByteBuffer buffer, long position, boolean isWrite, IoAccount account) {
    Futures.checkInterrupted();
    long startNanos = disk.getClock().getNanoTime();
    while (buffer.position() < buffer.capacity()) {
      buffer.limit(Math.min(buffer.capacity(), buffer.position() + MAX_TRANSFER_BYTES));
      long filePosition = position + buffer.position();
      disk.runOperation(
          isWrite ? "write" : "read",
          name,
          () ->
              getByteCount(
                  isWrite
                      ? channel.write(buffer, filePosition)
                      : channel.read(buffer, filePosition)));
    }
    disk.getBucket()
        .addRealTime(account, buffer.capacity(), disk.getClock().getSecondsSince(startNanos));
  }

  private static int getByteCount(Future<Integer> transfer) throws IOException {
    if (transfer.state() == Future.State.FAILED) {
      throw new IOException(transfer.exceptionNow());
    }
    int byteCount = transfer.resultNow();
    if (byteCount < 0) {
      throw new IOException("the file was truncated while open");
    }
    return byteCount;
  }
}

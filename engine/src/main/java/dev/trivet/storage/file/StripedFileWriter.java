package dev.trivet.storage.file;

import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Writes a {@link StripedFile}. Its parts have temporary names until all of them are durable. */
final class StripedFileWriter implements AutoCloseable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** A scan's longest requests then cover every disk about equally, at one seek each. */
  private static final int MAX_STRIPE_BYTES = 4 << 20;

  /** With this many stripes, a few columns of a buffer still cover every disk about equally. */
  private static final int MIN_STRIPES_PER_BUFFER = 64;

  private static final int QUEUED_WRITES_PER_DISK = 2;

  private record QueuedWrite(Disk disk, ByteOutput buffer, CompletableFuture<Void> completion) {}

  private final DiskSet diskSet;
  private final List<Disk> disks;
  private final IoAccount account;
  private final int requestBytes;
  private final StripedFile file;
  private final Map<Integer, DiskFile> partFiles = new HashMap<>();
  private final ByteOutput[] partBuffers;
  private final List<QueuedWrite> queuedWrites = new ArrayList<>();
  private long size;
  private boolean isCommitted;

  StripedFileWriter(
      long loadId,
      long fileId,
      int stripeBytes,
      DiskSet diskSet,
      List<Disk> disks,
      IoAccount account) {
    this.diskSet = diskSet;
    this.disks = disks;
    this.account = account;
    requestBytes = diskSet.getRequestBytes();
    file = new StripedFile(loadId, fileId, disks.size(), stripeBytes, new HashMap<>());
    partBuffers = disks.stream().map(_ -> new ByteOutput()).toArray(ByteOutput[]::new);
  }

  /**
   * Returns the stripe size for columns that are contiguous within {@code bufferBytes}. Longer
   * stripes keep a range on one disk, which saves seeks; shorter ones balance the disks.
   */
  static int chooseStripeBytes(long bufferBytes) {
    return Math.clamp(
        Long.highestOneBit(bufferBytes / MIN_STRIPES_PER_BUFFER),
        StripedFile.MIN_STRIPE_BYTES,
        MAX_STRIPE_BYTES);
  }

  /** Returns the file, which can be read after {@link #commit}. */
  StripedFile getFile() {
    return file;
  }

  long getSize() {
    return size;
  }

  void append(byte[] data, int length) {
    int stripeBytes = file.stripeBytes();
    for (int offset = 0; offset < length; ) {
      int part = (int) (size / stripeBytes % disks.size());
      ByteOutput buffer = partBuffers[part];
      int freeBytes =
          Math.min(stripeBytes - (int) (size % stripeBytes), requestBytes - buffer.getSize());
      int count = Math.min(length - offset, freeBytes);
      buffer.writeBytes(data, offset, count);
      offset += count;
      size += count;
      if (buffer.getSize() == requestBytes) {
        flushPart(part);
      }
    }
  }

  /** Makes the contents and the final names durable, on the recorded disks. */
  void commit() {
    IntStream.range(0, disks.size())
        .filter(part -> partBuffers[part].getSize() > 0)
        .forEach(this::flushPart);
    queuedWrites.forEach(this::awaitWrite);
    file.parts().forEach((part, disk) -> diskSet.runWrite(disk, openPart(part)::sync));
    file.parts()
        .forEach(
            (part, disk) ->
                diskSet.runWrite(
                    disk,
                    () -> {
                      disk.rename(getTemporaryName(part), file.getPartName(part));
                      disk.syncDirectory(StripedFile.DIRECTORY);
                    }));
    file.parts().values().forEach(diskSet::checkFileSystem);
    isCommitted = true;
  }

  /** Deletes the parts unless they were committed. */
  @Override
  public void close() {
    partFiles.values().forEach(partFile -> DiskSet.runCleanup(partFile::close));
    if (!isCommitted) {
      file.parts().forEach((part, disk) -> disk.discardFile(getTemporaryName(part)));
      file.delete();
    }
  }

  private void flushPart(int part) {
    Disk disk = disks.get(part);
    ByteOutput buffer = partBuffers[part];
    diskSet.runWrite(
        disk,
        () -> {
          var completion =
              openPart(part).appendAsync(buffer.getData(), 0, buffer.getSize(), account);
          queuedWrites.add(new QueuedWrite(disk, buffer, completion));
        });
    boolean isQueueFull = queuedWrites.size() > QUEUED_WRITES_PER_DISK * disks.size();
    partBuffers[part] = isQueueFull ? awaitWrite(queuedWrites.removeFirst()) : new ByteOutput();
  }

  /** Returns the buffer of {@code write}, cleared. */
  private ByteOutput awaitWrite(QueuedWrite write) {
    diskSet.runWrite(write.disk, () -> Futures.await(write.completion));
    write.buffer.clear();
    return write.buffer;
  }

  private DiskFile openPart(int part) {
    file.parts().putIfAbsent(part, disks.get(part));
    return partFiles.computeIfAbsent(part, _ -> disks.get(part).create(getTemporaryName(part)));
  }

  private String getTemporaryName(int part) {
    return file.getPartName(part) + TEMPORARY_SUFFIX;
  }
}

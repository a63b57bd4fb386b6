package dev.trivet.storage;

import dev.trivet.io.Disk;
import dev.trivet.io.DiskFile;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes a {@link StripedFile}. Its parts have temporary names until all of them are durable. */
final class StripedFileWriter implements AutoCloseable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** Limits the disk time that is queued ahead of queries. */
  private static final int MAX_QUEUED_STRIPE_COUNT = 16;

  private final DiskSet diskSet;
  private final List<Disk> disks;
  private final IoAccount account;
  private final Map<Integer, Disk> parts = new HashMap<>();
  private final List<DiskFile> partFiles = new ArrayList<>();
  private final List<CompletableFuture<Void>> queuedWrites = new ArrayList<>();
  private final StripedFile file;
  private final byte[] stripe = new byte[StripedFile.STRIPE_BYTES];
  private long size;
  private boolean isCommitted;

  StripedFileWriter(
      long loadId, long fileId, DiskSet diskSet, List<Disk> disks, IoAccount account) {
    this.diskSet = diskSet;
    this.disks = disks;
    this.account = account;
    file = new StripedFile(loadId, fileId, disks.size(), parts);
  }

  long getSize() {
    return size;
  }

  void append(byte[] data, int length) {
    int offset = 0;
    while (offset < length) {
      int stripeOffset = (int) (size % stripe.length);
      int count = Math.min(length - offset, stripe.length - stripeOffset);
      System.arraycopy(data, offset, stripe, stripeOffset, count);
      offset += count;
      size += count;
      if (stripeOffset + count == stripe.length) {
        writeStripe(stripe.length);
      }
    }
  }

  /** Makes the contents and the final names durable. */
  StripedFile commit() {
    if (size % stripe.length != 0) {
      writeStripe((int) (size % stripe.length));
    }
    Futures.awaitAll(queuedWrites);
    parts.forEach((part, disk) -> diskSet.runWrite(disk, partFiles.get(part)::sync));
    parts.forEach(
        (part, disk) ->
            diskSet.runWrite(
                disk,
                () -> {
                  disk.rename(getTemporaryName(part), file.getPartName(part));
                  disk.syncDirectory(StripedFile.DIRECTORY);
                }));
    isCommitted = true;
    return file;
  }

  /** Deletes the parts unless they were committed. */
  @Override
  public void close() {
    partFiles.forEach(partFile -> DiskSet.runCleanup(partFile::close));
    if (!isCommitted) {
      parts.forEach((part, disk) -> DiskSet.runCleanup(() -> disk.delete(getTemporaryName(part))));
      file.delete();
    }
  }

  private void writeStripe(int length) {
    int part = (int) ((size - 1) / stripe.length % disks.size());
    Disk disk = disks.get(part);
    if (queuedWrites.size() == MAX_QUEUED_STRIPE_COUNT) {
      Futures.await(queuedWrites.removeFirst());
    }
    diskSet.runWrite(
        disk,
        () -> {
          if (parts.putIfAbsent(part, disk) == null) {
            partFiles.add(disk.create(getTemporaryName(part)));
          }
          queuedWrites.add(partFiles.get(part).appendAsync(stripe, 0, length, account));
        });
  }

  private String getTemporaryName(int part) {
    return file.getPartName(part) + TEMPORARY_SUFFIX;
  }
}

package dev.trivet.storage.file;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.FileSpan;
import dev.trivet.storage.format.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A file whose stripes alternate between one part file on each disk. Any long range is one
 * sequential read on every disk, so every scan loads the disks equally, whatever it skips.
 *
 * @param parts the disk of each part that exists; a short file has fewer than {@code partCount}
 */
public record StripedFile(
    long loadId, long fileId, int partCount, int stripeBytes, Map<Integer, Disk> parts) {
  public static final String DIRECTORY = "loads";

  /** The stripe size of a file whose name states none. */
  public static final int MIN_STRIPE_BYTES = 16 << 10;

  /** Queued disk requests, and the array that they fill. */
  public record PendingRead(CompletableFuture<Void> completion, byte[] data) {
    /** Returns the concatenated ranges, followed by a decoder's padding. */
    public byte[] get() {
      Futures.await(completion, Wait.DISK);
      return data;
    }
  }

  public String getPartName(int part) {
    String stripe = stripeBytes == MIN_STRIPE_BYTES ? "" : "-" + stripeBytes;
    return DIRECTORY + "/" + loadId + "-" + fileId + "-" + part + "of" + partCount + stripe
        + ".data";
  }

  /** Returns the part that has the byte at {@code offset}. */
  public int getPart(long offset) {
    return (int) (offset / stripeBytes % partCount);
  }

  public long readSize() {
    return parts.entrySet().stream()
        .mapToLong(part -> part.getValue().getFileSize(getPartName(part.getKey())))
        .sum();
  }

  /** Throws unless the first byte of every part can be read. */
  public void probeParts(IoAccount account) {
    List<ByteRange> ranges =
        parts.keySet().stream()
            .map(part -> new ByteRange((long) part * stripeBytes, (long) part * stripeBytes + 1))
            .toList();
    var _ = startRead(ranges, account).get();
  }

  public void delete() {
    parts.forEach((part, disk) -> disk.discardFile(getPartName(part)));
  }

  /** Queues the disk requests for {@code ranges}. */
  public PendingRead startRead(List<ByteRange> ranges, IoAccount account) {
    int length = ranges.stream().mapToInt(ByteRange::getLength).sum();
    byte[] data = new byte[length + ByteInput.PADDING_BYTES];
    try (StripedFileReader reader = new StripedFileReader()) {
      return new PendingRead(
          reader.readAsync(this, ranges, data, account, /* readOrder= */ 0), data);
    }
  }

  /**
   * Returns the bytes of {@code ranges} that are in {@code part}, at their concatenated offsets.
   */
  public List<FileSpan> findSpans(List<ByteRange> ranges, int part) {
    List<FileSpan> spans = new ArrayList<>();
    int resultOffset = 0;
    for (ByteRange range : ranges) {
      long offset = range.start();
      while (offset < range.end()) {
        long stripe = offset / stripeBytes;
        int length = (int) (Math.min((stripe + 1) * stripeBytes, range.end()) - offset);
        if (getPart(offset) == part) {
          long partOffset = stripe / partCount * stripeBytes + offset % stripeBytes;
          spans.add(new FileSpan(partOffset, resultOffset, length));
        }
        offset += length;
        resultOffset += length;
      }
    }
    return spans;
  }
}

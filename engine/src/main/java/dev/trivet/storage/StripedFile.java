package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Disk;
import dev.trivet.io.DiskFile;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * An immutable file whose stripes alternate between one part file on each disk. Any long range is
 * one sequential read on every disk, so every scan loads the disks equally, whatever it skips.
 *
 * @param parts the disk of each part that exists; a short file has fewer than {@code partCount}
 */
record StripedFile(
    long loadId, long fileId, int partCount, int stripeBytes, Map<Integer, Disk> parts) {
  static final String DIRECTORY = "loads";

  /** The stripe size of a file whose name states none. */
  static final int MIN_STRIPE_BYTES = 16 << 10;

  /** Reading across a gap up to this size is cheaper than a seek. */
  private static final int MAX_GAP_BYTES = 1536;

  /** Bytes of one part, and their position in the result of a read. */
  private record Piece(long partOffset, int length, int resultOffset) {}

  /** One disk request, and the pieces that it covers. */
  private record DiskRead(CompletableFuture<byte[]> bytes, List<Piece> pieces) {}

  /** Queued disk requests. Unless they were canceled, {@link #get} waits for their bytes. */
  static final class PendingRead {
    private final List<DiskRead> reads;
    private final int length;

    /** One wait for all requests costs one wakeup. */
    final CompletableFuture<Void> completion;

    private PendingRead(List<DiskRead> reads, int length) {
      this.reads = reads;
      this.length = length;
      completion =
          CompletableFuture.allOf(
              reads.stream().map(DiskRead::bytes).toArray(CompletableFuture[]::new));
    }

    /** Returns the concatenated ranges, followed by a decoder's padding. */
    byte[] get() {
      Futures.await(completion);
      return assemble(reads, length);
    }

    void cancel() {
      reads.forEach(read -> read.bytes.cancel(false));
    }
  }

  String getPartName(int part) {
    String stripe = stripeBytes == MIN_STRIPE_BYTES ? "" : "-" + stripeBytes;
    return DIRECTORY + "/" + loadId + "-" + fileId + "-" + part + "of" + partCount + stripe
        + ".data";
  }

  long readSize() {
    return parts.entrySet().stream()
        .mapToLong(part -> part.getValue().getFileSize(getPartName(part.getKey())))
        .sum();
  }

  /** Throws unless the first byte of every part can be read. */
  void probeParts(IoAccount account) {
    List<ByteRange> ranges =
        parts.keySet().stream()
            .map(part -> new ByteRange((long) part * stripeBytes, (long) part * stripeBytes + 1))
            .toList();
    var _ = startRead(ranges, account).get();
  }

  void delete() {
    parts.forEach((part, disk) -> DiskSet.runCleanup(() -> disk.delete(getPartName(part))));
  }

  /** Queues the disk requests for {@code ranges}. */
  PendingRead startRead(List<ByteRange> ranges, IoAccount account) {
    List<DiskRead> reads = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      List<Piece> pieces = findPieces(ranges, part);
      if (!pieces.isEmpty()) {
        startPartReads(part, pieces, account, reads);
      }
    }
    int length = ranges.stream().mapToInt(ByteRange::getLength).sum();
    return new PendingRead(reads, length);
  }

  private List<Piece> findPieces(List<ByteRange> ranges, int part) {
    List<Piece> pieces = new ArrayList<>();
    int resultOffset = 0;
    for (ByteRange range : ranges) {
      long offset = range.start();
      while (offset < range.end()) {
        long stripe = offset / stripeBytes;
        int length = (int) (Math.min((stripe + 1) * stripeBytes, range.end()) - offset);
        if (stripe % partCount == part) {
          long partOffset = stripe / partCount * stripeBytes + offset % stripeBytes;
          pieces.add(new Piece(partOffset, length, resultOffset));
        }
        offset += length;
        resultOffset += length;
      }
    }
    return pieces;
  }

  /** Opens the part for each read, so that a worker holds no descriptors for its many files. */
  private void startPartReads(
      int part, List<Piece> pieces, IoAccount account, List<DiskRead> reads) {
    Disk disk = parts.get(part);
    if (disk == null) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, getPartName(part) + " is on no disk");
    }
    try (DiskFile file = disk.open(getPartName(part))) {
      int first = 0;
      for (int next = 1; next <= pieces.size(); next++) {
        long end = pieces.get(next - 1).partOffset + pieces.get(next - 1).length;
        long gap = next == pieces.size() ? -1 : pieces.get(next).partOffset - end;
        if (gap < 0 || gap > MAX_GAP_BYTES) {
          long start = pieces.get(first).partOffset;
          CompletableFuture<byte[]> bytes = file.readAsync(start, (int) (end - start), account);
          reads.add(new DiskRead(bytes, pieces.subList(first, next)));
          first = next;
        }
      }
    }
  }

  private static byte[] assemble(List<DiskRead> reads, int length) {

    byte[] result = new byte[length + ByteInput.PADDING_BYTES];
    for (DiskRead read : reads) {
      byte[] bytes = read.bytes.join();
      long start = read.pieces.getFirst().partOffset;
      for (Piece piece : read.pieces) {
        System.arraycopy(
            bytes, (int) (piece.partOffset - start), result, piece.resultOffset, piece.length);
      }
    }
    return result;
  }
}

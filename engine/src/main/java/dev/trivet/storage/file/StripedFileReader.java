package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.disk.FileSpan;
import dev.trivet.storage.format.ByteRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Queues reads of {@link StripedFile}s. A part stays open only until this is closed and its reads
 * have ended, so that a worker holds no descriptors for its many files.
 */
public final class StripedFileReader implements AutoCloseable {
  private record PartKey(long fileId, int part, boolean isUncached) {}

  private final Map<PartKey, DiskFile> openParts = new HashMap<>();

  /**
   * Reads {@code ranges} one after another into {@code destination}. The future reports a disk's
   * failure; after that or its cancellation, a disk may still write to {@code destination}.
   */
  public CompletableFuture<Void> readAsync(
      StripedFile file,
      List<ByteRange> ranges,
      byte[] destination,
      IoAccount account,
      int readOrder) {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    try {
      for (int part = 0; part < file.partCount(); part++) {
        List<FileSpan> spans = file.findSpans(ranges, part);
        if (!spans.isEmpty()) {
          reads.add(
              openPart(file, part, account.isUncached())
                  .readAsync(spans, destination, account, readOrder));
        }
      }
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      reads.add(CompletableFuture.failedFuture(e));
    }
    CompletableFuture<Void> all = Futures.combineAll(reads);
    var _ = all.whenComplete((_, _) -> reads.forEach(read -> read.cancel(false)));
    return all;
  }

  @Override
  public void close() {
    openParts.values().forEach(DiskFile::close);
  }

  private DiskFile openPart(StripedFile file, int part, boolean isUncached) {
    Disk disk = file.parts().get(part);
    if (disk == null) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, file.getPartName(part) + " is on no disk");
    }
    // Verification is uncached, so a section that a mount hides stays suspect until it is copied.
    return openParts.computeIfAbsent(
        new PartKey(file.fileId(), part, isUncached),
        _ ->
            isUncached
                ? disk.openUncached(file.getPartName(part))
                : disk.openIncludingHidden(file.getPartName(part)));
  }
}

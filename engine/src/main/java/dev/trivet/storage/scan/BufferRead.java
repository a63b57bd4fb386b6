package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.ByteRange;
import dev.trivet.storage.file.StripedFileReader;
import dev.trivet.storage.format.ChunkExtents;
import dev.trivet.storage.format.ChunkRange;
import dev.trivet.storage.format.Rowset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads chunk ranges into one buffer: from one local file, or from other replicas if the worker
 * lacks the rowsets, its read fails or its disks lag. Only the source of the bytes differs, so
 * every row is still scanned once.
 */
final class BufferRead {
  final int length;

  private final ScanResources resources;
  private final List<ChunkRangeRead> chunkRanges;
  private final IoAccount account;
  private final CompletableFuture<byte[]> buffer = new CompletableFuture<>();
  private @Nullable CompletableFuture<Void> localRead;
  private int usedChunkRangeCount;

  BufferRead(ScanResources resources, List<ChunkRangeRead> chunkRanges, IoAccount account) {
    this.resources = resources;
    this.chunkRanges = chunkRanges;
    this.account = account;
    usedChunkRangeCount = chunkRanges.size();
    int offset = 0;
    for (ChunkRangeRead chunkRange : chunkRanges) {
      chunkRange.setSource(this, offset);
      offset += chunkRange.length;
    }
    length = offset;
  }

  /** Without {@code files}, it avoids the local disks. */
  void startRead(@Nullable StripedFileReader files) {
    Rowset first = chunkRanges.getFirst().rowset.local();
    if (first == null || files == null) {
      startRemoteRead(null);
      return;
    }
    List<ByteRange> ranges = new ArrayList<>();
    chunkRanges.forEach(
        read -> read.chunkRange.addRanges(requireNonNull(read.rowset.local()), ranges));
    byte[] destination = resources.buffers().takeBuffer(length);
    CompletableFuture<Void> read = files.readAsync(first.file(), ranges, destination, account);
    localRead = read;
    var _ =
        read.whenComplete(
            (_, error) -> {
              if (error == null) {
                buffer.complete(destination);
              } else if (!buffer.isDone()) {
                startRemoteRead(read.isCancelled() ? null : error);
              }
            });
  }

  /** Takes the bytes from other replicas, unless the local disks have delivered them. */
  void cancelLocalRead() {
    if (localRead != null) {
      localRead.cancel(false);
    }
  }

  /** Returns the verified extents of {@code read}, from another replica if these are corrupt. */
  ChunkExtents awaitExtents(ChunkRangeRead read) {
    byte[] data = Futures.await(buffer);
    try {
      return read.chunkRange.verifyExtents(data, read.getSourceOffset());
    } catch (TrivetException e) {
      markCorrupt(read, e);
      return read.chunkRange.verifyExtents(readFromReplica(List.of(read)), 0);
    }
  }

  /** Ends the use of one chunk range, and returns whether it was the last. */
  boolean releaseChunkRange() {
    return --usedChunkRangeCount == 0;
  }

  /** Recycles the buffer, or cancels the read, which would delay the next attempt or query. */
  void close() {
    buffer.cancel(false);
    cancelLocalRead();
    if (buffer.state() == CompletableFuture.State.SUCCESS) {
      resources.buffers().recycleBuffer(buffer.resultNow());
    }
  }

  private void startRemoteRead(@Nullable Throwable localError) {
    var _ =
        buffer.completeAsync(
            () -> {
              if (localError != null) {
                chunkRanges.forEach(read -> markCorrupt(read, TrivetException.from(localError)));
              }
              return readFromReplicas();
            },
            Thread::startVirtualThread);
  }

  /** Uses a new buffer, because a canceled disk request may still write to the first. */
  private byte[] readFromReplicas() {
    byte[] destination = resources.buffers().takeBuffer(length);
    Futures.awaitAll(
        chunkRanges.stream()
            .collect(Collectors.groupingBy(read -> read.rowset.location()))
            .values()
            .stream()
            .map(reads -> Futures.supplyAsync(() -> copyFromReplica(reads, destination)))
            .toList());
    return destination;
  }

  private byte[] copyFromReplica(List<ChunkRangeRead> reads, byte[] destination) {
    byte[] data = readFromReplica(reads);
    int offset = 0;
    for (ChunkRangeRead read : reads) {
      System.arraycopy(data, offset, destination, read.getSourceOffset(), read.length);
      offset += read.length;
    }
    return destination;
  }

  private byte[] readFromReplica(List<ChunkRangeRead> reads) {
    List<ChunkRange> rowsetChunkRanges = reads.stream().map(read -> read.chunkRange).toList();
    return resources
        .replicas()
        .readChunkRanges(
            reads.getFirst().rowset.location(), rowsetChunkRanges, account, buffer::isCancelled);
  }

  private void markCorrupt(ChunkRangeRead read, TrivetException error) {
    resources.store().markCorrupt(requireNonNull(read.rowset.local()), error.getMessage());
  }
}

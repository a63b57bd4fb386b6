package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StripedFileReader;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.ChunkBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads slices into one buffer: from one local file, or from other replicas if the worker lacks the
 * sections, its read fails or its disks lag. Only the source of the bytes differs, so every row is
 * still scanned once.
 */
final class BufferRead {
  final int length;

  private final ScanResources resources;
  private final List<SliceRead> slices;
  private final IoAccount account;
  private final CompletableFuture<byte[]> buffer = new CompletableFuture<>();
  private @Nullable CompletableFuture<Void> localRead;
  private volatile boolean isRemote;
  private int usedSliceCount;

  BufferRead(ScanResources resources, List<SliceRead> slices, IoAccount account) {
    this.resources = resources;
    this.slices = slices;
    this.account = account;
    usedSliceCount = slices.size();
    int offset = 0;
    for (SliceRead slice : slices) {
      slice.setSource(this, offset);
      offset += slice.length;
    }
    length = offset;
  }

  /** Without {@code files}, it avoids the local disks. Only local reads are shared. */
  void startRead(
      @Nullable StripedFileReader files, int readOrder, @Nullable SharedReads sharedReads) {
    resources.buffers().addQueuedBytes(length);
    var _ = buffer.whenComplete((_, _) -> resources.buffers().addQueuedBytes(-length));
    Section first = slices.getFirst().section.local();
    if (first == null || files == null) {
      startRemoteRead(null);
      return;
    }
    List<ByteRange> ranges = new ArrayList<>();
    slices.forEach(read -> read.slice.addRanges(requireNonNull(read.section.local()), ranges));
    byte[] destination = resources.buffers().takeBuffer(length);
    CompletableFuture<Void> read =
        files.readAsync(first.file(), ranges, destination, account, readOrder);
    localRead = read;
    // The copies come first, because the scan recycles the buffer once it has been decoded.
    CompletableFuture<Void> copied =
        sharedReads == null ? read : shareSlices(sharedReads, read, destination);
    var _ =
        copied.whenComplete(
            (_, error) -> {
              if (error == null) {
                buffer.complete(destination);
              } else if (!buffer.isDone()) {
                startRemoteRead(
                    read.isCancelled() || !read.isCompletedExceptionally()
                        ? null
                        : read.exceptionNow());
              }
            });
  }

  /** Takes the bytes from other replicas, unless the local disks have delivered them. */
  void cancelLocalRead() {
    if (localRead != null) {
      localRead.cancel(false);
    }
  }

  /** Returns the verified blocks of {@code read}, from another replica if these are corrupt. */
  ChunkBlocks awaitBlocks(SliceRead read) {
    byte[] data = Futures.await(buffer, isRemote ? Wait.REPLY : Wait.DISK);
    try {
      return read.slice.verifyBlocks(data, read.getSourceOffset());
    } catch (TrivetException e) {
      markCorrupt(read, e);
      return read.slice.verifyBlocks(readFromReplica(List.of(read)), 0);
    }
  }

  boolean hasArrived() {
    return buffer.isDone();
  }

  /** Ends the use of one slice, and returns whether it was the last. */
  boolean releaseSlice() {
    return --usedSliceCount == 0;
  }

  /** Recycles the buffer, or cancels the read, which would delay the next attempt or query. */
  void close() {
    buffer.cancel(false);
    cancelLocalRead();
    if (buffer.state() == CompletableFuture.State.SUCCESS) {
      resources.buffers().recycleBuffer(buffer.resultNow());
    }
  }

  /** Returns a future that completes like {@code read}, after each copy has its outcome. */
  private CompletableFuture<Void> shareSlices(
      SharedReads sharedReads, CompletableFuture<Void> read, byte[] destination) {
    List<CompletableFuture<Void>> outcomes = new ArrayList<>(List.of(read));
    for (SliceRead slice : slices) {
      SharedReads.Copy copy = sharedReads.offerCopy(slice);
      if (copy != null) {
        outcomes.add(
            read.thenRun(() -> copy.publishBytes(destination, slice.getSourceOffset()))
                .whenComplete((_, _) -> copy.abandonCopy()));
      }
    }
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new));
  }

  private void startRemoteRead(@Nullable Throwable localError) {
    isRemote = true;
    var _ =
        buffer.completeAsync(
            () -> {
              if (localError != null) {
                slices.forEach(read -> markCorrupt(read, TrivetException.from(localError)));
              }
              return readFromReplicas();
            },
            Thread::startVirtualThread);
  }

  /** Uses a new buffer, because a canceled disk request may still write to the first. */
  private byte[] readFromReplicas() {
    byte[] destination = resources.buffers().takeBuffer(length);
    Futures.awaitAll(
        slices.stream()
            .collect(Collectors.groupingBy(read -> read.section.location()))
            .values()
            .stream()
            .map(reads -> Futures.supplyAsync(() -> copyFromReplica(reads, destination)))
            .toList());
    return destination;
  }

  private byte[] copyFromReplica(List<SliceRead> reads, byte[] destination) {
    byte[] data = readFromReplica(reads);
    int offset = 0;
    for (SliceRead read : reads) {
      System.arraycopy(data, offset, destination, read.getSourceOffset(), read.length);
      offset += read.length;
    }
    return destination;
  }

  private byte[] readFromReplica(List<SliceRead> reads) {
    List<Slice> sectionSlices = reads.stream().map(read -> read.slice).toList();
    return resources
        .replicas()
        .readSlices(
            reads.getFirst().section.location(), sectionSlices, account, buffer::isCancelled);
  }

  private void markCorrupt(SliceRead read, TrivetException error) {
    resources.store().markCorrupt(requireNonNull(read.section.local()), error.getMessage());
  }
}

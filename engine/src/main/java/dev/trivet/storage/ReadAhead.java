package dev.trivet.storage;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.StripedFile.PendingRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scan's next reads queued on the disks, and returns their verified bytes in order.
 *
 * <p>All scans of a worker share one buffer budget. The read that a scan needs next never waits for
 * it, so scans cannot block each other.
 *
 * <p>Once the worker's disks are reported to lag, the slices that they have not delivered come from
 * the other replicas. Only the source of the bytes changes, so every row is still scanned once.
 */
final class ReadAhead implements AutoCloseable {
  private static final int WORKER_BUFFER_BYTES = 6 << 20;
  private static final int SCAN_BUFFER_BYTES = 3 << 20;

  /** Slices of one file join a window, and so can share disk requests, until it has this size. */
  private static final int MIN_WINDOW_BYTES = 64 << 10;

  /** Charged for each slice, which bounds the read-ahead of slices that have few or no bytes. */
  private static final int SLICE_OVERHEAD_BYTES = 1024;

  /** What all scans of a worker share. */
  record Resources(
      SectionStore store, ReplicaReader replicas, BufferCache cache, AtomicLong bufferedBytes) {}

  /**
   * Slices that are read together; {@code completion} waits for their bytes and adds them.
   *
   * @param localRead the requests on this worker's disks, if there are any
   */
  private record Window(
      List<SliceRead> reads,
      int bufferBytes,
      @Nullable PendingRead localRead,
      Runnable completion) {}

  private final Resources resources;
  private final SlicePlanner planner;
  private final IoAccount account;
  private final CompletableFuture<Void> diskLag;
  private final List<Window> windows = new ArrayList<>();
  private final Deque<SliceRead> completedReads = new ArrayDeque<>();
  private long bufferedBytes;
  private int currentWindowBytes;

  ReadAhead(
      Resources resources,
      SlicePlanner planner,
      IoAccount account,
      CompletableFuture<Void> diskLag) {
    this.diskLag = diskLag;
    this.resources = resources;
    this.planner = planner;
    this.account = account;
    try {
      startReads();
    } catch (RuntimeException e) {
      close(); // The caller has no reader to close, and the budget is shared.
      throw e;
    }
  }

  /** Returns the next slice, which replaces the previous one, or null at the end. */
  @Nullable SliceRead takeSlice() {
    if (completedReads.isEmpty()) {
      addBufferedBytes(-currentWindowBytes);
      currentWindowBytes = 0;
      SliceRead required = windows.isEmpty() ? planner.peekNext(true) : null;
      if (required != null) {
        startWindow(required);
      }
      startReads();
      if (!windows.isEmpty()) {
        awaitFirstWindow();
        Window window = windows.removeFirst();
        currentWindowBytes = window.bufferBytes;
        window.completion.run();
        completedReads.addAll(window.reads);
      }
    }
    return completedReads.poll();
  }

  @Override
  public void close() {
    // Reads that nobody waits for would delay the next attempt or query.
    windows.stream().map(Window::localRead).filter(Objects::nonNull).forEach(PendingRead::cancel);
    windows.clear();
    completedReads.clear();
    addBufferedBytes(-bufferedBytes);
    currentWindowBytes = 0;
  }

  private void awaitFirstWindow() {
    PendingRead first = windows.getFirst().localRead;
    if (first != null && !first.completion.isDone()) {
      Futures.await(CompletableFuture.anyOf(first.completion, diskLag));
    }
    if (diskLag.isDone()) {
      windows.replaceAll(this::moveToReplicas);
    }
  }

  private Window moveToReplicas(Window window) {
    if (window.localRead == null || window.localRead.completion.isDone()) {
      return window;
    }
    window.localRead.cancel();
    return startRemoteReads(window.reads, window.bufferBytes);
  }

  private void startReads() {
    SliceRead next;
    while ((next = planner.peekNext(false)) != null && hasRoom(next.getUncached().getLength())) {
      startWindow(next);
    }
  }

  private boolean hasRoom(int length) {
    return bufferedBytes + length <= SCAN_BUFFER_BYTES
        && resources.bufferedBytes.get() + length <= WORKER_BUFFER_BYTES;
  }

  private void startWindow(SliceRead first) {
    Section local = first.getSection().local();
    List<SliceRead> reads = new ArrayList<>();
    int bufferBytes = 0;
    SliceRead next = first;
    do {
      planner.removeNext();
      reads.add(next);
      bufferBytes += next.getUncached().getLength() + SLICE_OVERHEAD_BYTES;
      next = bufferBytes < MIN_WINDOW_BYTES ? planner.peekNext(false) : null;
    } while (next != null && isInSameFile(local, next.getSection().local()));
    windows.add(
        local == null || diskLag.isDone()
            ? startRemoteReads(reads, bufferBytes)
            : startLocalRead(local, reads, bufferBytes));
    addBufferedBytes(bufferBytes);
  }

  private static boolean isInSameFile(@Nullable Section first, @Nullable Section second) {
    return first != null && second != null && first.file().fileId() == second.file().fileId();
  }

  private Window startRemoteReads(List<SliceRead> reads, int bufferBytes) {
    // The chunks' index entries are parsed by now, so the other threads only read them.
    List<CompletableFuture<byte[]>> data =
        reads.stream().map(read -> Futures.supplyAsync(() -> readFromReplica(read))).toList();
    return new Window(
        reads,
        bufferBytes,
        null,
        () -> {
          for (int index = 0; index < reads.size(); index++) {
            reads.get(index).complete(Futures.await(data.get(index)), 0);
          }
        });
  }

  private Window startLocalRead(Section first, List<SliceRead> reads, int bufferBytes) {
    List<ByteRange> ranges = new ArrayList<>();
    for (SliceRead read : reads) {
      read.getUncached().addRanges(getLocalSection(read), ranges);
    }
    try {
      PendingRead data = first.file().startRead(ranges, account);
      return new Window(reads, bufferBytes, data, () -> completeReads(reads, data.get()));
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      return new Window(
          reads, bufferBytes, null, () -> reads.forEach(read -> recoverRead(read, e)));
    }
  }

  private void completeReads(List<SliceRead> reads, byte[] data) {
    int offset = 0;
    for (SliceRead read : reads) {
      try {
        read.getUncached().verify(data, offset);
        read.complete(data, offset);
      } catch (TrivetException e) {
        recoverRead(read, e);
      }
      offset += read.getUncached().getLength();
    }
  }

  private void recoverRead(SliceRead read, TrivetException error) {
    resources.store.markCorrupt(getLocalSection(read), error.getMessage());
    read.complete(readFromReplica(read), 0);
  }

  private byte[] readFromReplica(SliceRead read) {
    Slice slice = read.getUncached();
    return slice.columns().length == 0
        ? new byte[0]
        : resources.replicas.readSliceElsewhere(read.getSection().location(), slice, account);
  }

  private static Section getLocalSection(SliceRead read) {
    return requireNonNull(read.getSection().local());
  }

  private void addBufferedBytes(long bytes) {
    bufferedBytes += bytes;
    resources.bufferedBytes.addAndGet(bytes);
  }
}

package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.ScanSections.ScanSection;
import dev.trivet.storage.SlicePlanner.PlannedSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scan's next reads queued on the disks, and returns their verified bytes in order.
 *
 * <p>All scans of a worker share one buffer budget. The read that a scan needs next never waits for
 * it, so scans cannot block each other.
 */
final class ReadAhead implements AutoCloseable {
  private static final int WORKER_BUFFER_BYTES = 6 << 20;
  private static final int SCAN_BUFFER_BYTES = 3 << 20;

  /** Slices of one file join a window, and so can share disk requests, until it has this size. */
  private static final int MIN_WINDOW_BYTES = 64 << 10;

  /** Charged for each slice, which bounds the read-ahead of slices that have few or no bytes. */
  private static final int SLICE_OVERHEAD_BYTES = 1024;

  /** What all scans of a worker share. */
  record Resources(SectionStore store, ReplicaReader replicas, AtomicLong bufferedBytes) {}

  /** A slice whose bytes start at {@code data[offset]}. */
  record LoadedSlice(Slice slice, byte[] data, int offset) {}

  /** Slices that are read together; {@code data} waits for their concatenated bytes. */
  private record Window(List<PlannedSlice> slices, int bufferBytes, Supplier<byte[]> data) {}

  private final Resources resources;
  private final SlicePlanner planner;
  private final IoAccount account;
  private final Deque<Window> windows = new ArrayDeque<>();
  private final Deque<LoadedSlice> loadedSlices = new ArrayDeque<>();
  private long bufferedBytes;
  private int currentWindowBytes;

  ReadAhead(Resources resources, SlicePlanner planner, IoAccount account) {
    this.resources = resources;
    this.planner = planner;
    this.account = account;
    startReads();
  }

  /** Returns the next slice, which replaces the previous one, or null at the end. */
  @Nullable LoadedSlice takeSlice() {
    if (loadedSlices.isEmpty()) {
      addBufferedBytes(-currentWindowBytes);
      currentWindowBytes = 0;
      PlannedSlice required = windows.isEmpty() ? planner.peekNext(true) : null;
      if (required != null) {
        startWindow(required);
      }
      startReads();
      Window window = windows.poll();
      if (window != null) {
        currentWindowBytes = window.bufferBytes;
        loadWindow(window);
      }
    }
    return loadedSlices.poll();
  }

  @Override
  public void close() {
    windows.clear();
    loadedSlices.clear();
    addBufferedBytes(-bufferedBytes);
    currentWindowBytes = 0;
  }

  private void startReads() {
    PlannedSlice next;
    while ((next = planner.peekNext(false)) != null && hasRoom(next.slice().getLength())) {
      startWindow(next);
    }
  }

  private boolean hasRoom(int length) {
    return bufferedBytes + length <= SCAN_BUFFER_BYTES
        && resources.bufferedBytes.get() + length <= WORKER_BUFFER_BYTES;
  }

  private void startWindow(PlannedSlice first) {
    Section local = first.section().local();
    List<PlannedSlice> slices = new ArrayList<>();
    int bufferBytes = 0;
    PlannedSlice next = first;
    do {
      planner.removeNext();
      slices.add(next);
      bufferBytes += next.slice().getLength() + SLICE_OVERHEAD_BYTES;
      next = bufferBytes < MIN_WINDOW_BYTES ? planner.peekNext(false) : null;
    } while (next != null && isInSameFile(local, next.section().local()));
    Supplier<byte[]> data = local == null ? startRemoteRead(first) : startLocalRead(local, slices);
    addBufferedBytes(bufferBytes);
    windows.add(new Window(slices, bufferBytes, data));
  }

  private static boolean isInSameFile(@Nullable Section first, @Nullable Section second) {
    return first != null && second != null && first.file().fileId() == second.file().fileId();
  }

  private Supplier<byte[]> startRemoteRead(PlannedSlice planned) {
    // The row group's entries are parsed by now, so the other thread only reads them.
    CompletableFuture<byte[]> data = Futures.supplyAsync(() -> readFromReplica(planned));
    return () -> Futures.await(data);
  }

  /** A failed read yields zeros, which {@link #loadWindow} then handles as wrong checksums. */
  private Supplier<byte[]> startLocalRead(Section first, List<PlannedSlice> slices) {
    List<ByteRange> ranges = new ArrayList<>();
    for (PlannedSlice planned : slices) {
      Section local = planned.section().local();
      if (local != null) {
        planned.slice().addRanges(local.offset(), ranges);
      }
    }
    try {
      return first.file().startRead(ranges, account);
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      slices.forEach(planned -> markCorrupt(planned.section(), e));
      int length = ranges.stream().mapToInt(ByteRange::getLength).sum();
      return () -> new byte[length + ByteInput.PADDING_BYTES];
    }
  }

  private void loadWindow(Window window) {
    byte[] data = window.data.get();
    int offset = 0;
    for (PlannedSlice planned : window.slices) {
      try {
        planned.slice().verify(data, offset);
        loadedSlices.add(new LoadedSlice(planned.slice(), data, offset));
      } catch (TrivetException e) {
        markCorrupt(planned.section(), e);
        loadedSlices.add(new LoadedSlice(planned.slice(), readFromReplica(planned), 0));
      }
      offset += planned.slice().getLength();
    }
  }

  private byte[] readFromReplica(PlannedSlice planned) {
    return resources.replicas.readSlice(planned.section().location(), planned.slice(), account);
  }

  private void markCorrupt(ScanSection section, TrivetException error) {
    if (section.local() != null) {
      resources.store.markCorrupt(section.local(), error.getMessage());
    }
  }

  private void addBufferedBytes(long bytes) {
    bufferedBytes += bytes;
    resources.bufferedBytes.addAndGet(bytes);
  }
}

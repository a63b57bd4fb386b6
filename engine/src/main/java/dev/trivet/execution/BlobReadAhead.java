package dev.trivet.execution;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.scheduling.IoAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads ahead of one pass over a {@link BlobStore}, in runs. The store's lock guards it. */
final class BlobReadAhead {
  /** Concurrent requests of one pass may arrive this many blobs out of order. */
  private static final int MAX_SKIPPED_BLOB_COUNT = 64;

  private final BlobStore store;
  private final TemporarySpace space;
  private final SpillBuffers.Buffer buffer;
  private final Map<Integer, CompletableFuture<byte[]>> requested = new HashMap<>();
  private long requestedBytes;
  private int nextIndex;

  BlobReadAhead(BlobStore store, TemporarySpace space, int firstIndex) {
    this.store = store;
    this.space = space;
    buffer = space.buffers.openBuffer();
    nextIndex = firstIndex;
  }

  /** Returns a pass that expects blob {@code index}, and those that it may have overtaken. */
  static BlobReadAhead beginNear(BlobStore store, TemporarySpace space, int index) {
    return new BlobReadAhead(store, space, index <= MAX_SKIPPED_BLOB_COUNT ? 1 : index);
  }

  /** Returns whether blob {@code index} continues this pass. */
  boolean expectsBlob(int index) {
    return requested.containsKey(index)
        || (index >= nextIndex && index <= nextIndex + MAX_SKIPPED_BLOB_COUNT);
  }

  boolean isFinished() {
    return requested.isEmpty() && nextIndex >= store.getBlobCount();
  }

  /** Returns a blob for which {@link #expectsBlob} holds. */
  CompletableFuture<byte[]> takeBlob(int index, IoAccount account) {
    while (nextIndex <= index) {
      requestBlob(account);
    }
    requestedBytes -= store.getDiskBytes(index);
    requestRuns(account);
    return requireNonNull(requested.remove(index));
  }

  /** Fills the buffer once it has room for a run on each disk. */
  void requestRuns(IoAccount account) {
    if (nextIndex >= store.getBlobCount()) {
      return;
    }
    long limitBytes = buffer.reserveBytes(store.getFileBytes());
    long runBytes = (long) space.getDiskCount() * space.buffers.getRequestBytes();
    if (requestedBytes + Math.min(runBytes, limitBytes * 2 / 3) <= limitBytes) {
      space.submitRun(
          () -> {
            while (requestedBytes < limitBytes && nextIndex < store.getBlobCount()) {
              requestBlob(account);
            }
          });
    }
  }

  void close() {
    requested.values().forEach(read -> read.cancel(false));
    requested.clear();
    buffer.close();
  }

  private void requestBlob(IoAccount account) {
    requested.put(nextIndex, store.readBlob(nextIndex, account));
    requestedBytes += store.getDiskBytes(nextIndex++);
  }
}

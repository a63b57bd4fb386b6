package dev.trivet.catalog.raft;

import dev.trivet.catalog.raft.SnapshotStore.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One write of a snapshot, on its own thread. The image is immutable, so entries need not wait. */
final class SnapshotWrite {
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final long purgeIndex;
  private final Thread thread;

  /** Starts the write, after which the log may be purged up to {@code purgeIndex}. */
  SnapshotWrite(SnapshotStore storage, Snapshot snapshot, long purgeIndex) {
    this.purgeIndex = purgeIndex;
    thread =
        Thread.ofPlatform()
            .name("catalog-snapshot")
            .daemon()
            .start(
                () -> {
                  try {
                    storage.writeSnapshot(snapshot);
                    result.complete(null);
                  } catch (RuntimeException | Error e) {
                    result.completeExceptionally(e);
                  }
                });
  }

  boolean isDone() {
    return result.isDone();
  }

  /** Waits for the end of the write, and throws {@link CompletionException} if it has failed. */
  long awaitPurgeIndex() {
    result.join();
    return purgeIndex;
  }

  /** Returns once the write changes no more files. */
  void cancel() {
    thread.interrupt();
    result.exceptionally(_ -> null).join();
  }
}

package dev.trivet.catalog.raft;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.SnapshotStore.Snapshot;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Serialization;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies committed entries, and saves and restores the image so that the log can be purged. */
final class CatalogStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogStateMachine.class);
  private static final int SNAPSHOT_RETRY_ENTRIES = 64;

  /** The bytes of a snapshot that take about as long to write as a small entry takes to commit. */
  private static final long SNAPSHOT_BYTES_PER_ENTRY = 32 << 10;

  /** Entries wait for the snapshot of a smaller catalog. */
  private static final long MIN_BACKGROUND_SNAPSHOT_BYTES = 16 << 20;

  private final Disk disk;
  private final LogDirectory logDirectory;
  private final MemberStateFile stateFile;
  private final SnapshotStore storage;
  private final Runnable onApplied;
  private volatile CatalogImage image = CatalogImage.EMPTY;
  private volatile boolean hasStorageFailed;
  private volatile boolean needsRewrite;
  private volatile @Nullable SnapshotWrite runningWrite;
  private volatile long lastChangeIndex = RaftLog.INVALID_LOG_INDEX;
  private long snapshotRetryIndex;
  private long logBytesSinceSnapshot;

  /** Starts from the newest readable snapshot. */
  CatalogStateMachine(
      Disk disk, LogDirectory logDirectory, MemberStateFile stateFile, Runnable onApplied) {
    this.disk = disk;
    this.logDirectory = logDirectory;
    this.stateFile = stateFile;
    this.onApplied = onApplied;
    storage = new SnapshotStore(disk);
    storage.readNewestSnapshot().ifPresent(this::restoreImage);
  }

  CatalogState getState() {
    return image.state();
  }

  CatalogImage getImage() {
    return image;
  }

  /** Returns the log index of the last catalog entry that this process has applied, or -1. */
  long getLastChangeIndex() {
    return lastChangeIndex;
  }

  boolean hasStorageFailed() {
    return hasStorageFailed || logDirectory.hasSyncFailed();
  }

  /**
   * Has a snapshot of the image replace the earlier snapshots and closed log segments, after the
   * next entry. A restart would discard the image, which may be the only complete copy. Returns
   * false if that was already requested.
   */
  boolean requestRewrite(String damagedPart) {
    if (needsRewrite) {
      return false;
    }
    LOG.error("{} of the catalog in {} is unreadable; replacing it", damagedPart, disk.getRoot());
    needsRewrite = true;
    return true;
  }

  /** Must precede every acknowledgment of an entry, a term or a vote. */
  void syncMetadata() throws IOException {
    logDirectory.syncChanges();
    stateFile.saveState();
    if (hasStorageFailed) {
      throw new IOException("the catalog log in " + disk.getRoot() + " has failed");
    }
  }

  /** Ratis replaces the snapshots' directory by the one that it has received, and syncs nothing. */
  void syncReceivedSnapshot() {
    logDirectory.syncOtherDirectories();
  }

  /** Must follow each append of a leader's entries, before the next one starts. */
  void endAppend() {
    logDirectory.setTruncating(false);
  }

  /** Returns false if {@code version} has not been applied within {@code timeout}. */
  boolean awaitVersion(long version, Duration timeout) {
    return awaitCondition(() -> image.state().version() >= version, timeout);
  }

  boolean awaitLogIndex(long index, Duration timeout) {
    return awaitCondition(() -> getLastAppliedTermIndex().getIndex() >= index, timeout);
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    stateFile.attachStorage(raftStorage);
    getLifeCycle().startAndTransition(() -> storage.init(raftStorage), IOException.class);
  }

  /** Ratis pauses once for each chunk of a snapshot that the leader sends. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    cancelSnapshot();
    getLifeCycle()
        .startAndTransition(
            () ->
                restoreImage(
                    storage
                        .readNewestSnapshot()
                        .orElseThrow(
                            () -> new IOException("the received catalog snapshot is corrupt"))),
            IOException.class);
  }

  @Override
  public SnapshotStore getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    byte[] bytes = logEntry.getStateMachineLogEntry().getLogData().toByteArray();
    CatalogImage.Transition transition =
        image.applyEntry(StoredFormat.decode(bytes, CatalogEntry.class));
    image = transition.image();
    lastChangeIndex = logEntry.getIndex();
    logBytesSinceSnapshot += bytes.length;
    notifyTermIndexUpdated(logEntry.getTerm(), logEntry.getIndex());
    return CompletableFuture.completedFuture(
        Message.valueOf(ByteString.copyFrom(Serialization.toBytes(transition.outcome()))));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    updateLastAppliedTermIndex(term, index);
    wakeWaiters();
    onApplied.run();
  }

  /** Ratis writes its files itself. It calls this with each sync, and fails if this does. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      disk.checkWritable(RaftMember.DIRECTORY_NAME);
      syncMetadata();
      return CompletableFuture.completedFuture(null);
    } catch (IOException | TrivetException e) {
      return CompletableFuture.failedFuture(new IOException(e.getMessage(), e));
    }
  }

  /** Ratis calls this during an append, when it queues the truncation of its files. */
  @Override
  public CompletableFuture<Void> truncate(long logIndex) {
    logDirectory.setTruncating(true);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    if (!hasStorageFailed) {
      LOG.error("the catalog log in {} has failed: {}", disk.getRoot(), cause.toString());
    }
    hasStorageFailed = true;
  }

  /**
   * Starts a snapshot if one is due, or ends one that is written. Ratis calls this on the thread
   * that applies entries, and purges the log up to the returned index. That is the
   * <em>previous</em> snapshot's, so that the catalog does not depend on the new file, unless the
   * older files are damaged.
   */
  @Override
  public long takeSnapshot() throws IOException {
    TermIndex lastEntry = getLastAppliedTermIndex();
    SnapshotWrite write = runningWrite;
    boolean isRewrite = write == null && needsRewrite;
    boolean waits = false;
    if (write == null && isSnapshotDue(lastEntry.getIndex(), isRewrite)) {
      long purgeIndex = isRewrite ? lastEntry.getIndex() : storage.getLatestIndex();
      write = new SnapshotWrite(storage, new Snapshot(lastEntry, image), purgeIndex);
      runningWrite = write;
      logBytesSinceSnapshot = 0;
      waits = isRewrite || getState().estimateHeapBytes() < MIN_BACKGROUND_SNAPSHOT_BYTES;
    }
    if (write == null || !(waits || write.isDone())) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      long purgeIndex = write.awaitPurgeIndex();
      if (isRewrite) {
        needsRewrite = false;
      }
      return purgeIndex;
    } catch (CompletionException e) {
      snapshotRetryIndex = lastEntry.getIndex() + SNAPSHOT_RETRY_ENTRIES;
      throw new IOException("cannot write the catalog snapshot up to " + lastEntry, e.getCause());
    } finally {
      runningWrite = null;
    }
  }

  @Override
  public void close() throws IOException {
    cancelSnapshot();
    super.close();
  }

  /** A larger catalog has fewer snapshots, so their cost for each entry is constant. */
  private boolean isSnapshotDue(long index, boolean isRewrite) {
    long entryCount = index - storage.getLatestIndex();
    if (index < snapshotRetryIndex) {
      return false;
    }
    return isRewrite
        ? entryCount > 0
        : entryCount >= RaftSettings.SNAPSHOT_INTERVAL_ENTRIES
            && logBytesSinceSnapshot + entryCount * SNAPSHOT_BYTES_PER_ENTRY
                >= getState().estimateHeapBytes();
  }

  private void cancelSnapshot() {
    SnapshotWrite write = runningWrite;
    if (write != null) {
      write.cancel();
      runningWrite = null;
    }
  }

  private void restoreImage(Snapshot snapshot) {
    image = snapshot.image();
    setLastAppliedTermIndex(snapshot.lastEntry());
    wakeWaiters();
  }

  private synchronized void wakeWaiters() {
    notifyAll();
  }

  private synchronized boolean awaitCondition(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    return condition.getAsBoolean();
  }
}

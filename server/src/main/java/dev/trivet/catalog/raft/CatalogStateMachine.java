package dev.trivet.catalog.raft;

import dev.trivet.catalog.CatalogState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.io.Serialization;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies committed entries, and saves and restores the image so that the log can be purged. */
final class CatalogStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogStateMachine.class);

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Disk disk;
  private final Runnable onApplied;
  private volatile CatalogImage image = CatalogImage.EMPTY;
  private volatile boolean hasLogFailed;

  CatalogStateMachine(Disk disk, Runnable onApplied) {
    this.disk = disk;
    this.onApplied = onApplied;
  }

  CatalogState getState() {
    return image.state();
  }

  boolean hasLogFailed() {
    return hasLogFailed;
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
    storage.init(raftStorage);
    getLifeCycle()
        .startAndTransition(() -> restoreImage(storage.getLatestSnapshot()), IOException.class);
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
    getLifeCycle()
        .startAndTransition(() -> restoreImage(storage.loadLatestSnapshot()), IOException.class);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    byte[] bytes = logEntry.getStateMachineLogEntry().getLogData().toByteArray();
    CatalogImage.Transition transition =
        image.applyEntry(StoredFormat.decode(bytes, CatalogEntry.class));
    image = transition.image();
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

  /** Ratis writes its files itself. It calls this before each sync, so injected faults fail it. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      disk.checkWritable(RaftMember.DIRECTORY_NAME);
      return CompletableFuture.completedFuture(null);
    } catch (TrivetException e) {
      return CompletableFuture.failedFuture(new IOException(e.getMessage(), e));
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    if (!hasLogFailed) {
      LOG.error("the catalog log in {} has failed: {}", disk.getRoot(), cause.toString());
    }
    hasLogFailed = true;
  }

  /** Runs on the thread that applies entries, so the image matches the log position. */
  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    try (OutputStream output = new AtomicFileOutputStream(file)) {
      output.write(StoredFormat.encode(image));
    }
    FileInfo info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, position));
    return position.getIndex();
  }

  private void restoreImage(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
    if (snapshot != null) {
      byte[] bytes = Files.readAllBytes(snapshot.getFile().getPath());
      image = StoredFormat.decode(bytes, CatalogImage.class);
      setLastAppliedTermIndex(snapshot.getTermIndex());
      wakeWaiters();
    }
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

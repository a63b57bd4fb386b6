package dev.trivet.session;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.coordinator.query.ResultLoad;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.TemporaryTableLimit;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A load that still takes rows. Drivers send a batch as one INSERT for each row, and a load for
 * each would cost two catalog entries and a flush on two workers.
 */
public final class OpenLoad implements ResultLoad, AutoCloseable {
  /** A smaller buffer only sends smaller messages, so it shrinks as more loads are open. */
  private static final int MAX_BUFFER_BYTES = 16 << 20;

  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int SPARE_BYTES_PER_BUFFER_BYTE = 24;

  private final String label;
  private final @Nullable TemporaryTableLimit temporaryTableLimit;
  private final Transaction transaction;
  private final Function<LoadTarget, LoadWriter> createWriter;
  private final Predicate<String> isStalled;
  private final MemoryReservation memory;
  private Load load;
  private LoadWriter writer;
  private boolean hasCoordinatorRows;
  private boolean hasWorkerWrite;
  private long lastCheckNanos = System.nanoTime();
  private MultisetHash.@Nullable Scheme hashScheme;
  private @Nullable LoadedRows workerRows;
  private @Nullable FutureTask<WriteSummary> earlySeal;

  public OpenLoad(SessionState session, String label, Load load, boolean isTemporaryTable) {
    this.label = label;
    temporaryTableLimit =
        isTemporaryTable ? session.getServices().transactions().getTemporaryTableLimit() : null;
    this.load = load;
    long bufferBytes =
        Math.clamp(
            session.memory().getSpareBytes() / SPARE_BYTES_PER_BUFFER_BYTE,
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    transaction = session.transaction().getTransaction();
    createWriter =
        target ->
            LoadWriter.createOnCoordinator(session.getServices().transport(), target, bufferBytes);
    isStalled = session.getServices().queryRunner()::isStalled;
    writer = openWriter(load);
    memory = session.memory().reserveBytes(writer.getRetainedBytes(), "a load");
  }

  /** A statement that scans a table has a load of its own, so {@link #writer} has sent no rows. */
  @Override
  public LoadTarget beginWrite() {
    discardWrite();
    replaceFailedReplicas();
    hasWorkerWrite = true;
    return load.getTarget();
  }

  @Override
  public void discardWrite() {
    if (hasWorkerWrite) {
      load = transaction.restartLoad(load);
      writer = openWriter(load);
      hasWorkerWrite = false;
      workerRows = null;
    }
  }

  @Override
  public void checkLimit() {
    if (temporaryTableLimit != null) {
      temporaryTableLimit.checkLoad(load);
      lastCheckNanos = System.nanoTime();
    }
  }

  /** Sets how the workers hash the rows of the current statement. */
  public void setHashScheme(MultisetHash.@Nullable Scheme scheme) {
    hashScheme = scheme;
  }

  @Override
  public MultisetHash.@Nullable Scheme getHashScheme() {
    return hashScheme;
  }

  @Override
  public void completeWrite(LoadedRows rows) {
    workerRows = rows;
  }

  /** Returns null unless the workers have sent the rows. */
  public @Nullable LoadedRows getWorkerRows() {
    return workerRows;
  }

  boolean matchesTarget(long tableId, String otherLabel) {
    return earlySeal == null && load.getTarget().tableId() == tableId && label.equals(otherLabel);
  }

  boolean hasEnforcedConstraints() {
    return transaction.hasEnforcedConstraints(load.getTarget().tableId());
  }

  public void writeRows(Batch batch) {
    replaceFailedReplicas();
    hasCoordinatorRows = true;
    memory.resize(Math.max(memory.getBytes(), writer.getPeakBytes(batch)));
    writer.accept(batch);
    if (System.nanoTime() - lastCheckNanos > CHECK_INTERVAL.toNanos()) {
      checkLimit();
    }
  }

  /**
   * Starts to seal the rows if a returned failure domain waits for their copies. The load then
   * takes no more rows, and {@link #finish} reports a failure. Only between statements.
   */
  void sealIfAwaited() {
    if (earlySeal == null && load.isAwaitedByDomain()) {
      earlySeal = new FutureTask<>(this::sealRows);
      Thread.startVirtualThread(earlySeal);
    }
  }

  /** Makes the rows durable, and visible to the transaction. */
  public void finish() {
    if (earlySeal == null) {
      load.finish(finishWrite());
    } else {
      load.stageRows(Futures.await(earlySeal));
    }
    checkLimit();
  }

  void abortLoad() {
    transaction.abortLoad(load);
  }

  private LoadWriter openWriter(Load target) {
    LoadWriter opened = createWriter.apply(target.getTarget());
    opened.setFailureCheck(target::tryAbandonFailedWorker);
    return opened;
  }

  /** A load begins before its statement's query, during which workers may have failed. */
  private void replaceFailedReplicas() {
    if (!hasCoordinatorRows && !hasWorkerWrite && load.replaceFailedReplicas(isStalled)) {
      writer = openWriter(load);
    }
  }

  private WriteSummary finishWrite() {
    writer.finish();
    return workerRows == null ? writer.getSummary() : workerRows.summary();
  }

  private WriteSummary sealRows() {
    try {
      WriteSummary summary = finishWrite();
      load.sealRows(summary);
      return summary;
    } catch (RuntimeException error) {
      load.abortRows();
      throw error;
    }
  }

  @Override
  public void close() {
    if (earlySeal != null) {
      earlySeal.cancel(true);
    }
    memory.close();
  }
}

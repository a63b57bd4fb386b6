package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.io.Futures;
import dev.trivet.storage.LoadTarget;
import dev.trivet.storage.WriteSummary;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One load of a {@link Transaction}: write to {@link #getTarget}, then call {@link #finish}. */
public final class Load {
  /** How long a rollback waits, so that {@code system.loads} normally shows the abort at once. */
  private static final long ABORT_WAIT_MILLIS = 250;

  private enum State {
    WRITING,
    STAGED,
    COMMITTED,
    RELEASED
  }

  private final Transactions transactions;
  private final Placement placement;
  private final Consumer<Supplier<Change>> stageChange;
  private final LoadRecord record;
  private final LoadReplicas replicas;
  private State state = State.WRITING;

  Load(
      Transactions transactions,
      Table table,
      Placement placement,
      @Nullable String label,
      Consumer<Supplier<Change>> stageChange) {
    this.transactions = transactions;
    this.placement = placement;
    this.stageChange = stageChange;
    List<List<String>> nodeIds =
        LoadReplicas.chooseNodes(transactions.getMembership(), placement, table.name());
    record = transactions.registerLoad(table, label, false);
    replicas =
        new LoadReplicas(
            transactions.getTransport(),
            transactions.getMembership(),
            table,
            record.loadId(),
            nodeIds);
  }

  public LoadTarget getTarget() {
    return replicas.getTarget();
  }

  /**
   * Makes the rows of all writers durable on two workers, and visible to this transaction.
   *
   * @param summary merged over all writers, each of which has finished
   */
  public void finish(WriteSummary summary) {
    if (state != State.WRITING) {
      throw new IllegalStateException("load " + record.loadId() + " is " + state);
    }
    replicas.sealRows(summary);
    replicas.restoreCopies(placement);
    state = State.STAGED;
    stageChange.accept(
        () ->
            new Change.CommitLoad(
                record,
                replicas.getStoredLoad(),
                replicas.getReplicaMap(),
                summary.statistics().withStoredBytes(replicas.getColumnBytes())));
  }

  /** Gives up a load that has not finished; otherwise does nothing. Never throws. */
  public void abort() {
    if (state == State.WRITING) {
      release();
    }
  }

  /** Replaces the copies on workers that failed since the seal, and returns the commit's fences. */
  List<Change> prepareCommit(Placement currentPlacement) {
    if (state != State.STAGED) {
      return List.of();
    }
    replicas.restoreCopies(currentPlacement);
    return List.of(
        new Change.RequireEpoch(currentPlacement.epoch()),
        new Change.RequireRunning(record.loadId()));
  }

  void markCommitted() {
    if (state == State.STAGED) {
      state = State.COMMITTED;
    }
  }

  /**
   * Aborts the load unless it is known to have committed. The abort is an entry like the commit, so
   * after an unknown outcome the log's order decides, and only the collector deletes files.
   */
  void release() {
    if (state != State.COMMITTED && state != State.RELEASED) {
      List<Change> abort = List.of(new Change.AbortLoads(List.of(record.loadId())));
      var _ =
          Futures.supplyAsync(() -> transactions.getCatalog().commitChanges(abort))
              .exceptionally(_ -> 0L)
              .completeOnTimeout(0L, ABORT_WAIT_MILLIS, TimeUnit.MILLISECONDS)
              .join();
    }
    state = State.RELEASED;
    transactions.releaseLoad(record.loadId());
  }
}

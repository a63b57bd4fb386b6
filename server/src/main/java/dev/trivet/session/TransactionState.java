package dev.trivet.session;

import static dev.trivet.session.setting.SettingDefinitions.DEFAULT_ISOLATION;
import static dev.trivet.session.setting.SettingDefinitions.DEFAULT_READ_ONLY;
import static dev.trivet.session.setting.SettingDefinitions.ISOLATION;
import static dev.trivet.session.setting.SettingDefinitions.READ_ONLY;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.ConstraintQueries;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.session.definition.TemporarySchema;
import dev.trivet.session.monitoring.BlockHistory;
import dev.trivet.session.setting.Setting;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's transaction states. Outside a block, the statements of one Query message, or those
 * up to a Sync message, form an implicit transaction; BEGIN turns it into a block.
 */
public final class TransactionState {
  /** {@code totalBytes} is the memory of this savepoint and of all earlier ones. */
  private record Savepoint(
      String name, Settings.State settings, int writeCount, long portalCount, long totalBytes) {}

  /** What an open transaction, implicit or explicit, holds. */
  private static final class Open {
    final Instant startTime = Instant.now();
    final Settings.State initialSettings;
    final List<Savepoint> savepoints = new ArrayList<>();

    /** Begun at first use, so that SET TRANSACTION can still choose the isolation level. */
    @Nullable Transaction transaction;

    @Nullable BlockHistory block;
    @Nullable OpenLoad openLoad;
    @Nullable TrivetException savepointError;
    int writeCount;
    long statementCount;
    int earlyValidationCount;

    Open(Settings.State initialSettings) {
      this.initialSettings = initialSettings;
    }
  }

  /**
   * How often a transaction finishes its open load to validate it. Each time costs a load, which a
   * client that sends many rows with one request for each could not afford.
   */
  private static final int MAX_EARLY_VALIDATION_COUNT = 16;

  private final Transactions transactions;
  private final Settings settings;
  private final NamedObjects objects;
  private final LoadLabelGuard labelGuard;
  private final TemporarySchema temporarySchema;
  private final MemoryReservation stagedMemory;
  private final MemoryReservation savepointMemory;
  private TransactionStatus status = TransactionStatus.IDLE;
  private volatile @Nullable Open open;
  private @Nullable ConstraintQueries constraintQueries;

  TransactionState(
      Transactions transactions,
      Settings settings,
      SessionMemory memory,
      NamedObjects objects,
      LoadLabelGuard labelGuard,
      TemporarySchema temporarySchema) {
    this.transactions = transactions;
    this.settings = settings;
    this.objects = objects;
    this.labelGuard = labelGuard;
    this.temporarySchema = temporarySchema;
    stagedMemory = memory.reserveBytes(0, "the transaction");
    savepointMemory = memory.reserveBytes(0, "the list of savepoints");
  }

  /** Returns whether {@code setting} describes the current transaction, and ends with it. */
  public static boolean isCharacteristic(Setting setting) {
    return setting.equals(ISOLATION) || setting.equals(READ_ONLY);
  }

  public void setConstraintQueries(ConstraintQueries queries) {
    constraintQueries = queries;
  }

  public TransactionStatus getStatus() {
    return status;
  }

  /** Returns whether an implicit or explicit transaction is open. Any thread may call it. */
  public boolean isOpen() {
    return open != null;
  }

  /** Returns whether a transaction outside a block is open and has written. */
  boolean hasImplicitWrites() {
    return status == TransactionStatus.IDLE && open != null && open.writeCount > 0;
  }

  /** Returns how often the open transaction has begun a write. */
  int getWriteCount() {
    return open == null ? 0 : open.writeCount;
  }

  /** Opens an implicit transaction if none is open. */
  public void beginStatement() {
    getOpen().statementCount++;
  }

  /** Returns nothing unless a transaction is open. */
  public Optional<Instant> findStartTime() {
    return Optional.ofNullable(open).map(current -> current.startTime);
  }

  Instant getStartTime() {
    return getOpen().startTime;
  }

  boolean isRepeatableRead() {
    return settings.getValue(ISOLATION).equals(SettingDefinitions.REPEATABLE_READ);
  }

  /** Returns nothing until a statement has used the catalog. */
  public Optional<Transaction> findTransaction() {
    return Optional.ofNullable(open).map(current -> current.transaction);
  }

  public Transaction getTransaction() {
    Open current = getOpen();
    if (current.transaction == null) {
      current.transaction = transactions.begin(isRepeatableRead(), constraintQueries);
    }
    current.transaction.includeConcurrentRows(
        status == TransactionStatus.IDLE && current.statementCount == 1);
    return current.transaction;
  }

  /** Returns the transaction for the write that {@code command} names. */
  Transaction beginWrite(String command) {
    if (settings.isOn(READ_ONLY)) {
      throw new TrivetException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
    return beginTemporaryWrite();
  }

  /** Returns the transaction for a write that a read-only one may make too. */
  public Transaction beginTemporaryWrite() {
    getOpen().writeCount++;
    return getTransaction();
  }

  /** Reserves memory for a change that the transaction keeps until it ends. */
  public void addStagedBytes(long bytes) {
    stagedMemory.resize(stagedMemory.getBytes() + bytes);
  }

  /** Returns the open load if it is of this table and label, and otherwise finishes it. */
  public Optional<OpenLoad> continueLoad(long tableId, String label) {
    OpenLoad load = getOpen().openLoad;
    if (load != null && !load.matchesTarget(tableId, label)) {
      finishOpenLoad();
    }
    return Optional.ofNullable(getOpen().openLoad);
  }

  Optional<OpenLoad> findOpenLoad() {
    return Optional.ofNullable(open).map(current -> current.openLoad);
  }

  /** Keeps {@code load} until {@link #finishOpenLoad} or the end of the transaction. */
  public void setOpenLoad(OpenLoad load) {
    getOpen().openLoad = load;
  }

  /** Must precede every statement that could observe the open load's rows. */
  public void finishOpenLoad() {
    if (open != null && open.openLoad != null) {
      try (OpenLoad load = open.openLoad) {
        open.openLoad = null;
        load.finish();
      }
    }
  }

  /** Throws if the finished loads violate a constraint that is not deferred. */
  public void validateConstraints() {
    findTransaction().ifPresent(Transaction::validateConstraints);
  }

  /** Returns whether the block's open load is to be validated before the client's next request. */
  boolean needsEarlyValidation() {
    return status == TransactionStatus.IN_BLOCK
        && getOpen().earlyValidationCount < MAX_EARLY_VALIDATION_COUNT
        && findOpenLoad().filter(OpenLoad::hasEnforcedConstraints).isPresent();
  }

  /** Ends a client's request: commits outside a block, and otherwise reports rejected rows. */
  void endRequest() {
    if (status == TransactionStatus.IDLE) {
      commit();
    } else if (needsEarlyValidation()) {
      getOpen().earlyValidationCount++;
      finishOpenLoad();
      validateConstraints();
    }
  }

  /** Discards the rows of the open load, all of which the current statement must have written. */
  public void abortOpenLoad() {
    if (open != null && open.openLoad != null) {
      try (OpenLoad load = open.openLoad) {
        open.openLoad = null;
        load.abortLoad();
      }
    }
  }

  public void setCharacteristic(Setting setting, @Nullable String value) {
    String previous = settings.getValue(setting);
    settings.setValue(setting, value, true);
    if ((setting.equals(ISOLATION) || !settings.isOn(READ_ONLY))
        && getOpen().transaction != null
        && !previous.equals(settings.getValue(setting))) {
      throw new TrivetException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          setting.equals(ISOLATION)
              ? "SET TRANSACTION ISOLATION LEVEL must be called before any query"
              : "transaction read-write mode must be set before any query");
    }
  }

  /** Returns null outside a block. */
  @Nullable BlockHistory getBlockHistory() {
    return open == null ? null : open.block;
  }

  public void beginBlock() {
    getOpen().block = Objects.requireNonNullElseGet(getOpen().block, BlockHistory::new);
    status = TransactionStatus.IN_BLOCK;
  }

  public void requireBlock(String command) {
    if (status == TransactionStatus.IDLE) {
      throw new TrivetException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  /** Returns once the writes are durable. If it throws, the transaction has ended too. */
  public void commit() {
    try {
      finishOpenLoad();
      if (open != null && open.transaction != null) {
        if (open.writeCount > 0) {
          temporarySchema.stageCommitActions(open.transaction);
        }
        labelGuard.commitTransaction(getTransaction());
      }
    } catch (RuntimeException error) {
      if (error instanceof TrivetException failure
          && failure.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        temporarySchema.recordUnknownOutcome();
      }
      rollback();
      throw error;
    }
    endTransaction(true);
  }

  public void rollback() {
    releaseWrites();
    if (open != null) {
      settings.restoreState(open.initialSettings);
    }
    endTransaction(false);
  }

  /**
   * Handles COMMIT in a failed block. Like PostgreSQL it just rolls back, unless a savepoint
   * command has failed. Drivers send those themselves, and psycopg hides their errors from the
   * application.
   */
  public void rollbackForCommit() {
    TrivetException error = getOpen().savepointError;
    rollback();
    if (error != null) {
      throw new TrivetException(
          error.getSqlState(),
          "the transaction was rolled back, because a savepoint command failed: "
              + error.getMessage(),
          error);
    }
  }

  /** Keeps a savepoint command's {@code error} for COMMIT, unless PostgreSQL raises it too. */
  public void recordSavepointError(TrivetException error) {
    if (status != TransactionStatus.IDLE
        && error.getSqlState() != SqlState.IN_FAILED_SQL_TRANSACTION
        && error.getSqlState() != SqlState.INVALID_SAVEPOINT_SPECIFICATION) {
      getOpen().savepointError = error;
    }
  }

  /** Handles an error: it ends an implicit transaction, and marks a block as failed. */
  void abort() {
    if (status == TransactionStatus.IDLE) {
      rollback();
      return;
    }
    status = TransactionStatus.FAILED;
    if (getOpen().savepoints.isEmpty()) {
      releaseWrites();
    }
  }

  public void createSavepoint(String name) {
    requireBlock("SAVEPOINT");
    Settings.State state = settings.saveState();
    savepointMemory.resize(savepointMemory.getBytes() + state.estimateBytes());
    getOpen()
        .savepoints
        .add(
            new Savepoint(
                name,
                state,
                getOpen().writeCount,
                objects.getAddedPortalCount(),
                savepointMemory.getBytes()));
  }

  public void releaseSavepoint(String name) {
    requireBlock("RELEASE SAVEPOINT");
    dropSavepointsFrom(findSavepoint(name));
  }

  /** Recovers from an error in a read. A transaction's writes can only be undone together. */
  public void rollbackToSavepoint(String name) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    Savepoint savepoint = getOpen().savepoints.get(index);
    if (savepoint.writeCount() != getOpen().writeCount) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ROLLBACK TO SAVEPOINT across a write is not supported: use ROLLBACK");
    }
    dropSavepointsFrom(index + 1);
    objects.closePortalsFrom(savepoint.portalCount());
    settings.restoreState(savepoint.settings());
    getOpen().savepointError = null;
    status = TransactionStatus.IN_BLOCK;
  }

  private Open getOpen() {
    if (open == null) {
      open = new Open(settings.saveState());
      settings.setValue(ISOLATION, settings.getValue(DEFAULT_ISOLATION), true);
      settings.setValue(READ_ONLY, settings.getValue(DEFAULT_READ_ONLY), true);
    }
    return open;
  }

  private int findSavepoint(String name) {
    int index = getOpen().savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw new TrivetException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }
    return index;
  }

  private void dropSavepointsFrom(int index) {
    List<Savepoint> savepoints = getOpen().savepoints;
    savepoints.subList(index, savepoints.size()).clear();
    savepointMemory.resize(index == 0 ? 0 : savepoints.getLast().totalBytes());
  }

  private void releaseWrites() {
    if (open != null && open.transaction != null) {
      open.transaction.rollback();
      open.transaction = null;
      if (open.openLoad != null) {
        open.openLoad.close();
        open.openLoad = null;
      }
    }
  }

  private void endTransaction(boolean committed) {
    open = null;
    status = TransactionStatus.IDLE;
    stagedMemory.close();
    savepointMemory.close();
    settings.clearLocalValues();
    objects.endTransaction(committed);
    labelGuard.endTransaction(committed);
    temporarySchema.endTransaction(committed);
  }
}

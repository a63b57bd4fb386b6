package dev.trivet.session;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.pgcatalog.PgCatalog;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.SessionContext;
import dev.trivet.sql.binder.VirtualTables;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one statement sees: its parameters and one snapshot, which is opened at first use. */
final class StatementContext implements SessionContext, AutoCloseable {
  private final SessionState session;
  private final Parameters parameters;
  private final SettingAssignments assignments = new SettingAssignments();
  private final MemoryReservation workingMemory;
  private @Nullable CatalogSnapshot snapshot;
  private @Nullable User user;
  private boolean hasUnversionedRead;
  private boolean needsWorkers;

  StatementContext(SessionState session, Parameters parameters) {
    this(
        session,
        parameters,
        session.memory().reserveBytes(0, "binding views, arrays and system tables"));
  }

  private StatementContext(
      SessionState session, Parameters parameters, MemoryReservation workingMemory) {
    this.workingMemory = workingMemory;
    this.session = session;
    this.parameters = parameters;
  }

  Parameters getParameters() {
    return parameters;
  }

  SessionState getSession() {
    return session;
  }

  /** Makes each snapshot wait until the coordinator knows which workers are up. */
  void requireWorkers() {
    needsWorkers = true;
  }

  /** Returns the committed catalog plus the transaction's own writes. */
  CatalogSnapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = session.transaction().getTransaction().openSnapshot();
      getUser();
      if (needsWorkers) {
        session.getServices().membership().awaitStableView();
      }
    }
    return snapshot;
  }

  /** Has the statement take a new snapshot, unless the transaction has only one. */
  void renewSnapshot() {
    close();
    snapshot = null;
  }

  /**
   * Returns this statement's context with another catalog, whose files an open snapshot must
   * retain.
   */
  StatementContext withState(CatalogState state) {
    StatementContext copy = new StatementContext(session, parameters, workingMemory);
    copy.snapshot = new CatalogSnapshot(state, () -> {});
    copy.user = user;
    return copy;
  }

  /** Returns the rights at the start of the statement. An older snapshot retains no revoked one. */
  User getUser() {
    CatalogState state = getSnapshot().getState();
    if (user == null) {
      user = intersectWithLatestRights(session.login().getUser(state));
    }
    return user;
  }

  private User intersectWithLatestRights(User snapshotUser) {
    if (!session.transaction().isRepeatableRead()) {
      return snapshotUser;
    }
    try (CatalogSnapshot latest = session.getServices().catalog().openSnapshot()) {
      return snapshotUser.intersectRights(session.login().getUser(latest.getState()));
    }
  }

  SettingAssignments getAssignments() {
    return assignments;
  }

  Binder createBinder() {
    return new Binder(getSnapshot(), this, parameters);
  }

  /** Returns the transaction, if the user may change tables with {@code command}. */
  Transaction beginWrite(String command) {
    if (getUser().readOnly()) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: user \"%s\" is read-only".formatted(command, getUserName()));
    }
    return beginAuthorizedWrite(command);
  }

  /** Returns the transaction, which commits only if the user keeps the rights that were checked. */
  Transaction beginAuthorizedWrite(String command) {
    Transaction transaction = session.transaction().beginWrite(command);
    transaction.requireRights(getUser().name());
    return transaction;
  }

  @Override
  public String getUserName() {
    return session.getUserName();
  }

  @Override
  public String getDatabaseName() {
    return SessionManager.DATABASE_NAME;
  }

  @Override
  public String getVersion() {
    return "PostgreSQL " + SettingDefinitions.SERVER_VERSION + " (Trivet)";
  }

  @Override
  public int getProcessId() {
    return session.processId();
  }

  @Override
  public Instant getTransactionStartTime() {
    return session.transaction().getStartTime();
  }

  @Override
  public ZoneId getTimeZone() {
    return session.settings().getZone();
  }

  @Override
  public Optional<String> findSetting(String name) {
    markUnversionedRead();
    return SettingDefinitions.findSetting(name).map(session.settings()::getValue);
  }

  @Override
  public void markUnversionedRead() {
    hasUnversionedRead = true;
  }

  boolean hasUnversionedRead() {
    return hasUnversionedRead;
  }

  @Override
  public String assignSetting(Statement.SetSetting assignment, int position) {
    assignments.addAssignment(assignment, position);
    return session
        .settings()
        .resolveValue(SettingDefinitions.getSetting(assignment.name()), assignment.value());
  }

  @Override
  public void limitAssigningRows(long maxRowCount) {
    assignments.limitRowCount(maxRowCount);
  }

  @Override
  public ZoneId parseTimeZone(String value) {
    return SettingValues.parseZone(value);
  }

  @Override
  public VirtualTables getVirtualTables() {
    return new PgCatalog(new SystemTables(this));
  }

  @Override
  public void reserveWorkingBytes(long bytes) {
    workingMemory.resize(workingMemory.getBytes() + bytes);
  }

  /** Returns nothing if the view's text no longer binds, as after an upgrade. */
  Optional<List<DataType>> findViewTypes(View view) {
    long reservedBytes = workingMemory.getBytes();
    try {
      return Optional.of(createBinder().getViewTypes(view));
    } catch (TrivetException error) {
      if (!error.getSqlState().isCausedByStatementText()) {
        throw error;
      }
      return Optional.empty();
    } finally {
      workingMemory.resize(reservedBytes);
    }
  }

  @Override
  public void close() {
    workingMemory.close();
    if (snapshot != null) {
      snapshot.close();
    }
  }

  void requireSuperuser(String command) {
    if (!getUser().superuser()) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for " + command + ": it needs a superuser");
    }
  }
}

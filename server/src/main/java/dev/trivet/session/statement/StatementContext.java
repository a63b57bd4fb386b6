package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Permission;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Roles;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.AccessChanges;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.pgcatalog.PgCatalog;
import dev.trivet.session.settings.SettingDefinitions;
import dev.trivet.session.settings.SettingValues;
import dev.trivet.session.state.SessionState;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.SessionContext;
import dev.trivet.sql.binder.VirtualTables;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one statement sees: its parameters and one snapshot, which is opened at first use. */
final class StatementContext implements SessionContext, AutoCloseable {
  private final SessionState session;
  private final Parameters parameters;
  private final SettingAssignments assignments = new SettingAssignments();
  private @Nullable CatalogSnapshot snapshot;
  private @Nullable User user;

  /** Set if the snapshot is the transaction's, and so may be older than the statement. */
  private @Nullable CatalogState latestState;

  private boolean checksRelations = true;
  private boolean isWrite;
  private final Set<Integer> signalPositions = new HashSet<>();

  StatementContext(SessionState session, Parameters parameters) {
    this.session = session;
    this.parameters = parameters;
  }

  SessionState getSession() {
    return session;
  }

  /** Returns the committed catalog plus the transaction's own writes. */
  CatalogSnapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = session.transaction().getTransaction().openSnapshot();
      getUser();
    }
    return snapshot;
  }

  /** Returns a context that keeps the snapshot open after this statement, until it is closed. */
  StatementContext transferSnapshot() {
    StatementContext owner = new StatementContext(session, parameters);
    owner.snapshot = getSnapshot();
    owner.user = user;
    snapshot = new CatalogSnapshot(owner.snapshot.getState(), () -> {});
    return owner;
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
    StatementContext copy = new StatementContext(session, parameters);
    copy.snapshot = new CatalogSnapshot(state, () -> {});
    copy.user = user;
    copy.latestState = latestState;
    copy.checksRelations = checksRelations;
    copy.isWrite = isWrite;
    return copy;
  }

  /** Stops the checks of privileges on relations, for a statement that is bound but not run. */
  void skipRelationChecks() {
    checksRelations = false;
  }

  /** Returns a context for binding definitions, which reads no row and so needs no privilege. */
  StatementContext withoutRelationChecks() {
    StatementContext copy = withState(getState());
    copy.skipRelationChecks();
    return copy;
  }

  CatalogState getState() {
    return getSnapshot().getState();
  }

  NameResolver getNames() {
    return new NameResolver(getState(), this);
  }

  AccessChanges getAccessChanges() {
    return new AccessChanges(session.transaction().getTransaction());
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
      latestState = latest.getState();
      return snapshotUser.intersectRights(session.login().getUser(latest.getState()));
    }
  }

  SettingAssignments getAssignments() {
    return assignments;
  }

  Binder createBinder() {
    return new Binder(getSnapshot(), this, parameters);
  }

  /** Returns the transaction, unless the user is read-only. */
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
    isWrite = true;
    return transaction;
  }

  /** Returns the user's permission of {@code privilege}, or for null of the owner's rights. */
  Permission createPermission(CatalogObject object, @Nullable Privilege privilege) {
    return new Permission(getUserName(), object, privilege);
  }

  void requirePrivilege(CatalogObject object, Privilege privilege) {
    requirePermission(createPermission(object, privilege));
  }

  void requireOwner(CatalogObject object) {
    requirePermission(createPermission(object, null));
  }

  boolean isOwner(CatalogObject object) {
    return hasPermission(createPermission(object, null));
  }

  boolean isMember(String roleName) {
    return getUser().superuser()
        || Stream.of(getState(), Objects.requireNonNullElse(latestState, getState()))
            .allMatch(
                state -> Roles.getEffectiveRoles(state.users(), getUserName()).contains(roleName));
  }

  boolean hasPermission(Permission permission) {
    return permission.isGranted(getState())
        && (latestState == null || !getAccessChanges().isRevoked(permission, latestState));
  }

  boolean hasAnyPrivilege(CatalogObject object) {
    return isOwner(object)
        || object.kind().getPrivileges().stream()
            .anyMatch(privilege -> hasPermission(createPermission(object, privilege)));
  }

  /** A statement that writes also needs {@code permission} when its transaction commits. */
  @Override
  public void requirePermission(Permission permission) {
    if (!checksRelations && permission.object().kind() == CatalogObject.Kind.RELATION) {
      return;
    }
    if (!hasPermission(permission)) {
      throw permission.createDeniedError(getState());
    }
    if (isWrite) {
      getAccessChanges().requirePermission(permission);
    }
  }

  @Override
  public String getTemporarySchema() {
    return session.temporarySchema().getName(getState());
  }

  @Override
  public List<String> getSearchPath() {
    return SettingValues.parseSearchPath(
        session.settings().getValue(SettingDefinitions.SEARCH_PATH));
  }

  @Override
  public String getUserName() {
    return session.getUserName();
  }

  @Override
  public String getDatabaseName() {
    return SettingDefinitions.DATABASE_NAME;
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
    return SettingDefinitions.findSetting(name).map(session.settings()::getValue);
  }

  @Override
  public String assignSetting(Statement.SetSetting assignment, int position) {
    assignments.addAssignment(assignment, position);
    return session
        .settings()
        .resolveValue(SettingDefinitions.getSetting(assignment.name()), assignment.value());
  }

  void allowSignal(int position) {
    signalPositions.add(position);
  }

  @Override
  public boolean isSignalAllowed(int position) {
    return signalPositions.contains(position);
  }

  @Override
  public VirtualTables getVirtualTables() {
    return new PgCatalog(new SystemTables(this));
  }

  @Override
  public void close() {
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

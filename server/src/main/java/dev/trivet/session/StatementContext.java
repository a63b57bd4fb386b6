package dev.trivet.session;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.NameLookup;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.PastTables;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.pgcatalog.PgCatalog;
import dev.trivet.session.definition.DefinitionContext;
import dev.trivet.session.definition.TemporarySchema;
import dev.trivet.session.monitoring.HistoryService;
import dev.trivet.session.monitoring.SystemTables;
import dev.trivet.session.setting.SettingAssignments;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.session.setting.SettingValues;
import dev.trivet.session.setting.SystemSettingValues;
import dev.trivet.sql.SearchPath;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.ViewAnalyzer;
import dev.trivet.sql.binder.VirtualTables;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one statement sees: its parameters and one snapshot, which is opened at first use. */
public final class StatementContext implements DefinitionContext, AutoCloseable {
  private final SessionState session;
  private final Parameters parameters;
  private final SettingAssignments assignments = new SettingAssignments();
  private final MemoryReservation workingMemory;
  private final PastTables pastTables;
  private Set<Long> hiddenReadTableIds = new HashSet<>();
  private @Nullable CatalogSnapshot snapshot;
  private @Nullable AccessControl access;
  private boolean hasUnversionedRead;
  private boolean hasHistoryRead;
  private Set<Integer> signalPositions = Set.of();
  private boolean needsWorkers;
  private boolean actsAsOwner;

  public StatementContext(SessionState session, Parameters parameters) {
    this(
        session,
        parameters,
        session.memory().reserveBytes(0, "binding views, arrays and system tables"),
        session.getServices().transactions().createPastTables());
  }

  private StatementContext(
      SessionState session,
      Parameters parameters,
      MemoryReservation workingMemory,
      PastTables pastTables) {
    this.pastTables = pastTables;
    this.workingMemory = workingMemory;
    this.session = session;
    this.parameters = parameters;
  }

  public Parameters getParameters() {
    return parameters;
  }

  public SessionState getSession() {
    return session;
  }

  /** Makes each snapshot wait until the coordinator knows which workers are up. */
  public void requireWorkers() {
    needsWorkers = true;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = session.transaction().getTransaction().openSnapshot();
      getAccess();
      if (needsWorkers) {
        session.getServices().membership().awaitStableView();
      }
    }
    return snapshot;
  }

  @Override
  public Table openPastTable(Table table, long micros) {
    return pastTables.openTable(table, micros, session.transaction().getTransaction());
  }

  @Override
  public CatalogState readLatestState(long micros) {
    return pastTables.readLatestState(micros);
  }

  @Override
  public void markHiddenColumnRead(long tableId) {
    hiddenReadTableIds.add(tableId);
  }

  /** Returns {@link #getSnapshot} with the past tables and hidden columns that its queries scan. */
  public CatalogSnapshot getQuerySnapshot() {
    CatalogSnapshot extended = pastTables.extendSnapshot(getSnapshot());
    if (hiddenReadTableIds.isEmpty()) {
      return extended;
    }
    List<Table> tables =
        extended.getTables().stream()
            .filter(table -> hiddenReadTableIds.contains(table.id()))
            .map(Table::withHiddenStatistics)
            .map(table -> table.withLoads(table.loads(), table.statistics().withSampleAddresses()))
            .toList();
    return extended.withState(extended.getState().replaceTables(tables, List.of()), () -> {});
  }

  /** Has the statement take a new snapshot, unless the transaction has only one. */
  public void renewSnapshot() {
    close();
    snapshot = null;
  }

  @Override
  public StatementContext withState(CatalogState state) {
    return copyContext(state, getAccess());
  }

  /**
   * Returns this context with the owner of {@code view} as the user, and the default search path.
   */
  public StatementContext withOwnerOf(Table view) {
    StatementContext owner = copyContext(getSnapshot().getState(), getAccess().actAsOwner(view));
    owner.actsAsOwner = true;
    return owner;
  }

  /** Returns a context for a query of {@code state} that the coordinator itself has written. */
  public static StatementContext createInternal(SessionState session, CatalogState state) {
    return new StatementContext(session, Parameters.ofValues(List.of()))
        .copyContext(state, AccessControl.createUnrestricted(state));
  }

  /** Like {@link #createInternal}, with the session's role, which an expression may read. */
  public static StatementContext createForRole(SessionState session, CatalogState state) {
    return new StatementContext(session, Parameters.NONE)
        .copyContext(
            state,
            session.createAccess(state, session.settings().getValue(SettingDefinitions.ROLE)));
  }

  private StatementContext copyContext(CatalogState state, AccessControl newAccess) {
    StatementContext copy = new StatementContext(session, parameters, workingMemory, pastTables);
    copy.snapshot = new CatalogSnapshot(state, () -> {});
    copy.access = newAccess;
    copy.actsAsOwner = actsAsOwner;
    copy.hiddenReadTableIds = hiddenReadTableIds;
    return copy;
  }

  /** Returns the rights at the start of the statement. */
  @Override
  public AccessControl getAccess() {
    CatalogState state = getSnapshot().getState();
    if (access == null) {
      access = session.createAccess(state, session.settings().getValue(SettingDefinitions.ROLE));
    }
    return access;
  }

  /**
   * Returns {@link AccessControl#getSessionUser}, as a superuser exactly if the current role is
   * one.
   */
  public User getRequester() {
    return getAccess().getSessionUser().withAttributes(getAccess().isSuperuser(), false);
  }

  public SettingAssignments getAssignments() {
    return assignments;
  }

  public Binder createBinder() {
    return new Binder(getSnapshot(), this, parameters);
  }

  /** Returns the transaction, if the user may change tables with {@code command}. */
  public Transaction beginWrite(String command) {
    getAccess().checkWritable(command);
    return beginAuthorizedWrite(command);
  }

  /**
   * Like {@link #beginWrite}, but a READ ONLY user passes if one of {@code targets} is temporary.
   * The privilege check of each target still applies.
   */
  public Transaction beginDefinition(String command, List<QualifiedName> targets) {
    return targets.stream().anyMatch(name -> getResolver().isTemporary(name))
        ? beginAuthorizedWrite(command)
        : beginWrite(command);
  }

  /** Like {@link #beginWrite}, but no read-only mode applies if {@code table} is temporary. */
  public Transaction beginRowWrite(String command, QualifiedName table) {
    return getResolver().isTemporary(table)
        ? session.transaction().beginTemporaryWrite()
        : beginWrite(command);
  }

  /**
   * Returns the empty label for a temporary table, a materialized view or its state, because a
   * label must not outlive its rows.
   */
  public String getLoadLabel(Table table) {
    return getAccess().isSessionObject(table)
            || table.materialization() != null
            || table.isInternal()
        ? ""
        : session.settings().getLoadLabel();
  }

  /** Returns the transaction, which commits only if the user keeps the rights that were checked. */
  public Transaction beginAuthorizedWrite(String command) {
    getAccess().requireRoleUntilCommit();
    Transaction transaction = session.transaction().beginWrite(command);
    transaction.requireRights(getUserName());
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
  public SearchPath getSearchPath() {
    if (actsAsOwner) {
      return SearchPath.parse(SearchPath.DEFAULT_TEXT);
    }
    session.temporarySchema().checkNotDropped(getSnapshot().getState());
    return SearchPath.parse(session.settings().getValue(SettingDefinitions.SEARCH_PATH));
  }

  @Override
  public void recordLookup(NameLookup lookup) {
    session.transaction().findTransaction().ifPresent(open -> open.recordLookup(lookup));
  }

  @Override
  public TemporarySchema getTemporarySchema() {
    return session.temporarySchema();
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
    return SettingDefinitions.findSetting(name)
        .map(session.settings()::getValue)
        .or(
            () ->
                SystemSetting.findSetting(name)
                    .map(
                        setting ->
                            SystemSettingValues.formatValue(setting, getSnapshot().getState())));
  }

  @Override
  public void markUnversionedRead() {
    hasUnversionedRead = true;
  }

  public void markHistoryRead() {
    hasHistoryRead = true;
  }

  /** Binds a client's query. One of the history first has the coordinators store their entries. */
  public BoundQuery bindCurrentQuery(Query query) {
    BoundQuery bound = createBinder().bindQuery(query);
    if (!hasHistoryRead || session.transaction().isRepeatableRead()) {
      return bound;
    }
    HistoryService.flushCoordinators(session.getServices());
    renewSnapshot();
    access = null;
    return createBinder().bindQuery(query);
  }

  public boolean hasUnversionedRead() {
    return hasUnversionedRead;
  }

  @Override
  public String assignSetting(Statement.SetSetting assignment, int position) {
    assignments.addAssignment(assignment, position);
    return session
        .settings()
        .resolveValue(SettingDefinitions.getSetting(assignment.name()), assignment.value());
  }

  public void allowSignalCalls(Set<Integer> positions) {
    signalPositions = positions;
  }

  @Override
  public void checkSignalCall(String functionName, int position) {
    markUnversionedRead();
    if (!signalPositions.contains(position)) {
      DefinitionContext.super.checkSignalCall(functionName, position);
    }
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
  public void reserveStagedBytes(long bytes) {
    session.transaction().addStagedBytes(bytes);
  }

  @Override
  public void reserveWorkingBytes(long bytes) {
    workingMemory.resize(workingMemory.getBytes() + bytes);
  }

  @Override
  public Optional<List<DataType>> findViewTypes(View view) {
    return analyzeView(() -> createBinder().getViewTypes(view));
  }

  /**
   * Checks no privilege, and has no effect on this statement's settings. Returns nothing unless the
   * versions of the tables in the plan determine its rows.
   */
  public Optional<BoundQuery> bindMaterializedQuery(Table view) {
    StatementContext owner = withOwnerOf(view);
    return analyzeView(() -> owner.createBinder().forDescription().bindRefresh(view))
        .filter(_ -> !owner.hasUnversionedRead);
  }

  public String formatViewDefinition(View view) {
    return analyzeView(new ViewAnalyzer(getSnapshot(), this, view)::formatDefinition)
        .orElse(view.sql());
  }

  private <T> Optional<T> analyzeView(Supplier<T> analysis) {
    long reservedBytes = workingMemory.getBytes();
    try {
      return Optional.of(analysis.get());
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
    pastTables.close();
    if (snapshot != null) {
      snapshot.close();
    }
  }

  @Override
  public void sendNotice(String message) {
    session.client().sendNotice(message);
  }

  @Override
  public void sendWarning(SqlState sqlState, String message) {
    session.client().sendWarning(sqlState, message);
  }
}

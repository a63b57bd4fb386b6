package dev.trivet.session.statement;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Materialization.Method;
import dev.trivet.catalog.Materialization.Refresh;
import dev.trivet.catalog.Materialization.State;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.coordinator.membership.IntactSectionCheck;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.optimizer.incremental.AppendedRows;
import dev.trivet.optimizer.incremental.DerivedPlans;
import dev.trivet.optimizer.incremental.MergeablePlan;
import dev.trivet.optimizer.incremental.PlanFingerprint;
import dev.trivet.optimizer.incremental.StoredState;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Plans;
import dev.trivet.session.Services;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.planner.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Brings the rows of a materialized view to the statement's snapshot, in the cheapest way that
 * gives exactly the rows of its query.
 */
final class ViewRefresh {
  private final StatementContext context;
  private final QueryRecord record;
  private final Transaction transaction;
  private final Table view;
  private final List<State> states = new ArrayList<>();
  private final List<Long> newStateTableIds = new ArrayList<>();
  private long previousRefreshId;
  private Method method = Method.FULL;

  ViewRefresh(StatementContext context, QueryRecord record, Transaction transaction, Table view) {
    this.context = context.withOwnerOf(view);
    this.record = record;
    this.transaction = transaction;
    this.view = view;
    previousRefreshId = view.getLastRefresh().id();
  }

  /** Returns the count of rows written to the view. */
  long refreshRows() {
    BoundQuery query = context.createBinder().bindRefresh(view);
    transaction.recordReads(query.relationIds(), context.getSnapshot());
    if (context.getSession().settings().isOn(SettingDefinitions.RESULT_CACHE)
        && !context.hasUnversionedRead()) {
      try {
        return refreshFromStates(query);
      } catch (RuntimeException error) {
        DerivedPlans.checkRecoverable(error);
        discardStates();
      }
    }
    return loadView(query, context.getSnapshot().getState());
  }

  void removeRows() {
    method = Method.NO_DATA;
    stageRefresh();
  }

  private long refreshFromStates(BoundQuery query) {
    CatalogSnapshot snapshot = context.getSnapshot();
    PlanNode plan = DerivedPlans.normalizePlan(query, snapshot);
    String fingerprint = "rows " + PlanFingerprint.compute(plan, query.resultColumns());
    List<TableWatermark> watermarks = AppendedRows.listWatermarks(plan, snapshot);
    Optional<List<TableWatermark>> oldWatermarks =
        view.getLastRefresh().findState(fingerprint).map(State::watermarks);
    boolean isUnchanged = oldWatermarks.equals(Optional.of(watermarks));
    if (isUnchanged && hasIntactRows()) {
      confirmRefresh();
      return 0;
    }
    if (Plans.findNodes(plan, PlanNode.class).stream()
        .allMatch(PlanProperties::isOperatorRepeatable)) {
      states.add(new State(fingerprint, watermarks, view.id()));
    }
    if (query.isConfidential()) {
      // The method and the size of a state would depend on rows that a view hides.
      return loadView(query, snapshot.getState());
    }
    List<MergeablePlan> subplans =
        MergeablePlan.findAll(
            plan,
            query.allocator(),
            snapshot,
            subplan ->
                isAppendable(subplan, plan)
                    || StoredState.isWorthStoring(subplan, query.allocator(), snapshot));
    if (subplans.isEmpty()) {
      return loadView(query, snapshot.getState());
    }
    if (!isAppendable(subplans.getFirst(), plan)) {
      return loadFromStates(query, plan, subplans);
    }
    return oldWatermarks
        .filter(_ -> !isUnchanged)
        .flatMap(old -> subplans.getFirst().planDelta(old, snapshot))
        .filter(_ -> hasIntactRows())
        .map(delta -> appendRows(query, plan, delta))
        .orElseGet(() -> loadView(query, snapshot.getState()));
  }

  /** Keeping rows that are lost would leave the view unreadable after the refresh. */
  private boolean hasIntactRows() {
    Services services = context.getSession().getServices();
    return new IntactSectionCheck(services.transport(), services.membership())
        .hasAllSections(context.getSnapshot().getState(), view);
  }

  private static boolean isAppendable(MergeablePlan subplan, PlanNode plan) {
    return subplan.keepsAllRows() && subplan.getNode().equals(plan);
  }

  private long appendRows(BoundQuery query, PlanNode plan, MergeablePlan.Delta delta) {
    method = Method.APPEND;
    PlanNode rows = delta.statePlan();
    List<Column> columns =
        query.resultColumns().stream()
            .map(plan.outputs()::indexOf)
            .map(rows.outputs()::get)
            .toList();
    return loadView(query.withPlan(rows, columns), delta.snapshot().getState());
  }

  private long loadFromStates(BoundQuery query, PlanNode plan, List<MergeablePlan> subplans) {
    List<Long> tableIds = subplans.stream().map(subplan -> storeState(query, subplan)).toList();
    CatalogSnapshot snapshot = context.getSnapshot();
    CatalogState state;
    try (CatalogSnapshot staged = transaction.openStagedSnapshot()) {
      if (staged.getPlacement().epoch() != snapshot.getPlacement().epoch()) {
        // The new loads may have buckets or workers that the statement's snapshot lacks.
        method = Method.FULL;
        return loadView(query, snapshot.getState());
      }
      List<Table> tables = newStateTableIds.stream().map(staged::getTable).toList();
      state =
          snapshot
              .getState()
              .replaceTables(
                  tables,
                  tables.stream()
                      .flatMap(Table::streamStoredLoads)
                      .map(staged.getState()::getReplicaMap)
                      .toList());
    }
    Map<MergeablePlan, PlanNode> scans = new HashMap<>();
    for (MergeablePlan subplan : subplans) {
      Table table = (Table) state.findRelation(tableIds.get(scans.size())).orElseThrow();
      scans.put(subplan, StoredState.createScan(subplan, table, view));
    }
    return loadView(
        query.withPlan(MergeablePlan.replaceNodes(plan, scans), query.resultColumns()), state);
  }

  /** Returns the id of a table with the state of {@code subplan} in the statement's snapshot. */
  private long storeState(BoundQuery query, MergeablePlan subplan) {
    CatalogSnapshot snapshot = context.getSnapshot();
    String fingerprint = StoredState.computeFingerprint(subplan);
    List<TableWatermark> watermarks = AppendedRows.listWatermarks(subplan.getNode(), snapshot);
    Optional<StoredState> old = StoredState.findState(view, fingerprint, snapshot);
    Table table =
        old.filter(stored -> stored.watermarks().equals(watermarks))
            .map(StoredState::table)
            .orElse(null);
    if (table != null) {
      method = Method.MERGE;
    } else {
      MergeablePlan.Delta source =
          old.flatMap(stored -> stored.planCurrentState(subplan, snapshot)).orElse(null);
      if (source == null) {
        source = new MergeablePlan.Delta(subplan.getStatePlan(), snapshot);
      } else {
        method = Method.MERGE;
      }
      table =
          transaction.createTable(
              "view_state_" + ObjectIds.createId(),
              StoredState.createLayout(subplan),
              ObjectProperties.INTERNAL);
      newStateTableIds.add(table.id());
      loadRows(
          table,
          query.withPlan(source.statePlan(), source.statePlan().outputs()),
          source.snapshot().getState());
    }
    states.add(new State(fingerprint, watermarks, table.id()));
    return table.id();
  }

  private void discardStates() {
    context.getSession().transaction().abortOpenLoad();
    states.clear();
    method = Method.FULL;
    // Otherwise the next refresh drops them as the states of the staged one.
    if (previousRefreshId == view.getLastRefresh().id()) {
      newStateTableIds.forEach(tableId -> transaction.dropTable(tableId, false));
    }
  }

  private long loadView(BoundQuery query, CatalogState state) {
    stageRefresh();
    return loadRows(view, query, state);
  }

  private long loadRows(Table table, BoundQuery query, CatalogState state) {
    long rowCount =
        new LoadCommands(context.withState(state), record)
            .loadQuery(transaction, table, query, UnaryOperator.identity());
    context.getSession().transaction().finishOpenLoad();
    return rowCount;
  }

  /**
   * Records that the view has the rows of this snapshot, so that no older refresh replaces them.
   */
  private void confirmRefresh() {
    CatalogState committed = transaction.getCommittedState();
    if (committed.findRelation(view.id()).orElse(null) instanceof Table stored
        && stored.getLastRefresh().id() == previousRefreshId) {
      Refresh confirmed = stored.getLastRefresh().withSnapshotVersion(committed.version());
      transaction
          .getObjectChanges()
          .refreshView(new Change.RefreshView(view.id(), previousRefreshId, confirmed));
    }
  }

  private void stageRefresh() {
    long snapshotVersion = transaction.getCommittedState().version();
    Refresh refresh =
        new Refresh(
            ObjectIds.createId(),
            method,
            snapshotVersion,
            context.getSnapshot().getState().version() > snapshotVersion,
            List.copyOf(states));
    transaction
        .getObjectChanges()
        .refreshView(new Change.RefreshView(view.id(), previousRefreshId, refresh));
    previousRefreshId = refresh.id();
  }
}

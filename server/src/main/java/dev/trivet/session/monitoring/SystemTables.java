package dev.trivet.session.monitoring;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.maintenance.Maintenance.GetSpaceWarnings;
import dev.trivet.coordinator.maintenance.RetiringWorkers;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeMessages.GetStatus;
import dev.trivet.node.NodeMessages.PlacementWarnings;
import dev.trivet.node.NodeState;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.pgcatalog.CatalogSource;
import dev.trivet.session.Services;
import dev.trivet.session.SessionState;
import dev.trivet.session.StatementContext;
import dev.trivet.session.setting.Setting;
import dev.trivet.session.setting.SettingDefinitions;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.VirtualTables;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Supplies the system tables with one statement's view of the session and the cluster. */
public record SystemTables(StatementContext context) implements CatalogSource {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  @Override
  public CatalogSnapshot getSnapshot() {
    return context.getSnapshot();
  }

  @Override
  public AccessControl getAccess() {
    return context.getAccess();
  }

  @Override
  public NameResolver getResolver() {
    return context.getResolver();
  }

  @Override
  public String formatViewDefinition(View view) {
    return context.formatViewDefinition(view);
  }

  @Override
  public String getDatabaseName() {
    return context.getDatabaseName();
  }

  @Override
  public Stream<CatalogRow> getSettingRows() {
    return SettingDefinitions.getAll().stream().map(this::describeSetting);
  }

  @Override
  public Stream<CatalogRow> getActivityRows(LongFunction<Optional<Integer>> oidFinder) {
    return context
        .getSession()
        .manager()
        .getClusterSessions()
        .listSessions()
        .map(session -> session.createRow(getAccess(), oidFinder));
  }

  @Override
  public List<DataType> getViewTypes(View view) {
    return context
        .findViewTypes(view)
        .orElseGet(() -> Collections.nCopies(view.columnNames().size(), DataType.TEXT));
  }

  @Override
  public VirtualTables.StoredRows getHistoryRows() {
    context.markHistoryRead();
    return HistoryTables.of(
            getSnapshot().getState(), context.getSession().getServices().catalog().getClock())
        .selectRows(getAccess());
  }

  @Override
  public Stream<CatalogRow> getSystemRows(String tableName) {
    SessionState session = context.getSession();
    User user = context.getRequester();
    return switch (tableName) {
      case "nodes" ->
          Stream.concat(
              describeCoordinators(session.getServices()), describeWorkers(session.getServices()));
      case "placement_warnings" -> describePlacementWarnings(session.getServices());
      case "worker_usage" -> WorkerUsageTable.readRows(session.getServices());
      case "queries" ->
          session
              .manager()
              .getClusterQueries()
              .listQueries(user, QueryRecord.MAX_TEXT_LENGTH)
              .stream()
              .map(QueryStatus::createRow);
      case "query_operators" ->
          session
              .manager()
              .getClusterQueries()
              .listOperators(user)
              .flatMap(QueryOperators::streamRows);
      case "query_history" -> Stream.empty(); // It has no stored table yet.
      case "retention" ->
          new RetentionTable(
                  getSnapshot().getState(),
                  getAccess(),
                  context.getStatementStartTime(),
                  createMissingCopyCheck())
              .streamRows();
      case "loads" -> describeVisibleLoads(getSnapshot());
      case "tables" ->
          getSnapshot().getTables().stream()
              .filter(getAccess()::hasAnyPrivilege)
              .map(this::describeTable);
      case "columns" ->
          getSnapshot().getTables().stream()
              .filter(table -> getAccess().hasPrivilege(table, Privilege.SELECT))
              .flatMap(this::describeColumns);
      default -> throw new IllegalArgumentException("no system table " + tableName);
    };
  }

  @Override
  public Stream<CatalogRow> getLoadRows(String label) {
    return describeVisibleLoads(
        getSnapshot().withState(getSnapshot().getState().selectLabel(label), () -> {}));
  }

  private Stream<CatalogRow> describeVisibleLoads(CatalogSnapshot loads) {
    boolean seesDroppedTables = getAccess().canReadAllTables();
    List<Table> tables = getSnapshot().getTables();
    Set<Long> tableIds = tables.stream().map(Table::id).collect(Collectors.toSet());
    Map<Long, String> visibleSchemaNames =
        tables.stream()
            .filter(getAccess()::hasAnyPrivilege)
            .collect(Collectors.toMap(Table::id, this::getSchemaName));
    return loads.getLoadRecords().stream()
        .filter(
            load ->
                tableIds.contains(load.tableId())
                    ? visibleSchemaNames.containsKey(load.tableId())
                    : seesDroppedTables)
        .map(
            load ->
                describeLoad(load).setValue("schema_name", visibleSchemaNames.get(load.tableId())));
  }

  private String getSchemaName(Table table) {
    return getSnapshot().getState().getSchema(table).name();
  }

  private CatalogRow describeSetting(Setting setting) {
    String value = context.getSession().settings().getValue(setting);
    return new CatalogRow()
        .setValue("name", setting.name())
        .setValue("setting", value)
        .setValue("boot_val", setting.defaultValue())
        .setValue("source", value.equals(setting.defaultValue()) ? "default" : "session");
  }

  private static Stream<CatalogRow> describePlacementWarnings(Services services) {
    Map<String, ClusterStatus> statuses = fetchStatuses(services);
    List<NodeAddress> addresses =
        services.coordinators().stream()
            .filter(address -> statuses.containsKey(address.nodeId()))
            .map(
                address ->
                    address.withRack(Objects.requireNonNull(statuses.get(address.nodeId())).rack()))
            .toList();
    List<WorkerStatus> workers = KnownWorkers.listWorkers(services);
    return Stream.of(
            RackWarnings.checkCoordinators(
                services.coordinators().size(),
                addresses,
                workers.stream().map(WorkerStatus::address).toList())
                .stream(),
            RackWarnings.checkWorkers(services).stream(),
            fetchSpaceWarnings(services, List.copyOf(statuses.keySet())))
        .flatMap(messages -> messages)
        .map(message -> new CatalogRow().setValue("message", message));
  }

  private static Stream<String> fetchSpaceWarnings(Services services, List<String> coordinatorIds) {
    Map<String, CompletableFuture<PlacementWarnings>> calls =
        services.transport().callAll(coordinatorIds, new GetSpaceWarnings());
    Futures.awaitQuietly(calls.values(), STATUS_TIMEOUT);
    return Futures.getResults(calls).values().stream().flatMap(reply -> reply.messages().stream());
  }

  /** Returns the statuses of the coordinators that answer in time. */
  private static Map<String, ClusterStatus> fetchStatuses(Services services) {
    Map<String, CompletableFuture<ClusterStatus>> calls =
        services
            .transport()
            .callAll(
                services.coordinators().stream().map(NodeAddress::nodeId).toList(),
                new GetStatus());
    Futures.awaitQuietly(calls.values(), STATUS_TIMEOUT);
    return calls.entrySet().stream()
        .filter(call -> call.getValue().state() == Future.State.SUCCESS)
        .collect(Collectors.toMap(Map.Entry::getKey, call -> call.getValue().resultNow()));
  }

  private static Stream<CatalogRow> describeCoordinators(Services services) {
    Map<String, ClusterStatus> statuses = fetchStatuses(services);
    return services.coordinators().stream()
        .map(address -> describeCoordinator(address, statuses.get(address.nodeId())));
  }

  private static CatalogRow describeCoordinator(
      NodeAddress address, @Nullable ClusterStatus status) {
    return status == null
        ? describeNode(address, "coordinator", NodeState.UNREACHABLE)
        : describeNode(address.withRack(status.rack()), "coordinator", status.state())
            .setValue("is_leader", status.leader())
            .setValue("declared_failure_count", status.declaredFailureCount())
            .setValue("stall_count", status.stallCount());
  }

  private static CatalogRow describeNode(NodeAddress address, String role, NodeState state) {
    return new CatalogRow()
        .setValue("node_id", address.nodeId())
        .setValue("role", role)
        .setValue("host", address.host())
        .setValue("rack", address.rack())
        .setValue("port", address.port())
        .setValue("state", formatName(state));
  }

  /** It reads this coordinator's own copy of the catalog, so that it needs no quorum. */
  private static Stream<CatalogRow> describeWorkers(Services services) {
    CatalogState catalog = services.catalog().getLocalState();
    List<WorkerStatus> workers = KnownWorkers.listWorkers(services);
    Set<String> spareIds =
        workers.stream()
            .map(WorkerStatus::getNodeId)
            .filter(nodeId -> !catalog.usesWorker(nodeId))
            .collect(Collectors.toCollection(HashSet::new));
    spareIds.removeAll(
        new RetiringWorkers(
                services.transport(),
                services.coordinators().stream().map(NodeAddress::nodeId).toList())
            .findUsedWorkers(List.copyOf(spareIds)));
    return workers.stream().map(worker -> describeWorker(worker, catalog, spareIds));
  }

  private static CatalogRow describeWorker(
      WorkerStatus worker, CatalogState catalog, Set<String> spareIds) {
    String nodeId = worker.getNodeId();
    Placement placement = Objects.requireNonNull(catalog.placement());
    String membership =
        placement.isMember(nodeId) ? "member" : spareIds.contains(nodeId) ? "spare" : "retiring";
    return describeNode(worker.address(), "worker", worker.state())
        .setValue("membership", membership)
        .setValue("is_degraded", worker.isDegraded())
        .setValue(
            "has_foreign_files",
            worker.state() == NodeState.FOREIGN || catalog.foreignNodeIds().contains(nodeId))
        .setValue(
            "bucket_count",
            placement.replicas().stream().filter(ids -> ids.contains(nodeId)).count())
        .setValue("lane_count", worker.laneCount())
        .setValue("disk_count", worker.diskCount())
        .setValue("memory_bytes", worker.memoryBytes())
        .setValue("disk_bytes_per_second", worker.rates().getTotalDiskBytesPerSecond())
        .setValue("disk_seek_seconds", worker.rates().diskSeekSeconds())
        .setValue("link_bytes_per_second", worker.rates().linkBytesPerSecond());
  }

  private static CatalogRow describeLoad(LoadRecord load) {
    return new CatalogRow()
        .setValue("load_id", load.loadId())
        .setValue("table_name", load.tableName())
        .setValue("label", load.label())
        .setValue("state", formatName(load.state()))
        .setValue("row_count", load.rowCount())
        .setValue("start_time", Instant.ofEpochMilli(load.startMillis()))
        .setValue("coordinator_id", load.coordinatorId());
  }

  /** Returns a test for the loads that have a recorded copy on a worker that is down. */
  private Predicate<StoredLoad> createMissingCopyCheck() {
    CatalogState state = getSnapshot().getState();
    Set<String> upIds =
        context.getSession().getServices().membership().getUpWorkers().stream()
            .map(WorkerStatus::getNodeId)
            .collect(Collectors.toSet());
    return load -> {
      ReplicaMap map = state.getReplicaMap(load);
      return !upIds.containsAll(map.nodeIds())
          && !load.buckets().stream().mapToObj(map::getReplicas).allMatch(upIds::containsAll);
    };
  }

  private CatalogRow describeTable(Table table) {
    CatalogSnapshot snapshot = getSnapshot();
    Predicate<StoredLoad> isPlaced =
        load -> snapshot.getPlacement().isPlaced(load, snapshot.getState().getReplicaMap(load));
    Stream<StoredLoad> retainedLoads =
        snapshot.getState().retention().getHistory(table.id()).streamStoredLoads();
    TableLayout layout = table.layout();
    List<String> names = table.getColumnNames();
    CatalogRow row = new CatalogRow();
    if (table.materialization() != null) {
      row.setValue("refresh_method", formatName(table.getLastRefresh().method()))
          .setValue(
              "state_bytes",
              snapshot.getState().listStateTables(table.getLastRefresh()).stream()
                  .mapToLong(Table::getStoredBytes)
                  .sum());
    }
    return row.setValue("table_name", table.name())
        .setValue("schema_name", getSchemaName(table))
        .setValue("distribution", formatName(layout.distribution()))
        .setValue(
            "distribution_key",
            layout.keyIndexes().stream().map(names::get).collect(Collectors.joining(", ")))
        .setValue(
            "sort_column",
            layout.sortIndex() == TableLayout.UNSORTED ? null : names.get(layout.sortIndex()))
        .setValue("row_count", table.getRowCount())
        .setValue("load_count", table.loads().size())
        .setValue("moving_load_count", table.streamStoredLoads().filter(isPlaced.negate()).count())
        .setValue(
            "under_replicated_load_count",
            Stream.concat(table.streamStoredLoads(), retainedLoads)
                .filter(createMissingCopyCheck())
                .count())
        .setValue("stored_bytes", table.getStoredBytes());
  }

  private Stream<CatalogRow> describeColumns(Table table) {
    return IntStream.range(0, table.layout().columns().size())
        .mapToObj(
            index -> describeColumn(table, index).setValue("schema_name", getSchemaName(table)));
  }

  private static CatalogRow describeColumn(Table table, int index) {
    ColumnStatistics statistics = table.statistics().columns().get(index);
    Integer reference = statistics.referenceIndex();
    return new CatalogRow()
        .setValue("table_name", table.name())
        .setValue("column_number", index + 1)
        .setValue("column_name", table.getColumnNames().get(index))
        .setValue("null_count", statistics.nullCount())
        .setValue("distinct_count", statistics.getDistinctCount())
        .setValue("stored_bytes", statistics.storedBytes())
        .setValue(
            "reference_column", reference == null ? null : table.getColumnNames().get(reference));
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}

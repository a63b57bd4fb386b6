package dev.trivet.benchmark.memory;

import dev.trivet.benchmark.memory.CatalogBuilder.TableShape;
import dev.trivet.catalog.Acl;
import dev.trivet.catalog.AclEdit;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.DefaultAcl;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures entries that change one object many times, or many objects with one edit. */
final class EntryBenchmark {
  private static final int CHANGE_COUNT = 5000;
  private static final int COLUMN_COUNT = 1500;
  private static final int WIDE_COLUMN_COUNT = 50;
  private static final int DEFAULT_ACL_COUNT = 100_000;
  private static final int GRANTED_TABLE_COUNT = 300;
  private static final int RUN_COUNT = 3;
  private static final String TABLE_NAME = "events";

  private final CatalogBuilder builder = new CatalogBuilder();
  private final PrintStream output;

  EntryBenchmark(PrintStream output) {
    this.output = output;
  }

  void measureEntries() {
    output.println("entry                       changes  cpu_ms");
    builder.commitChanges(new Change.PutUser(User.createAdministrator("admin", ""), false));
    long tableId = builder.createTable(TABLE_NAME, TableShape.create(1));
    measureLoadEntries(tableId);
    measureDefinitionEntries(tableId);
    measureRoleEntries(tableId);
    measureManyTableEntries();
  }

  private void measureLoadEntries(long tableId) {
    TableStatistics row = CatalogBuilder.createRowStatistics();
    IntFunction<Change> load =
        index -> builder.createLoad(tableId, TABLE_NAME, "label_" + index, row);
    measureEntry("labeled loads", CHANGE_COUNT, load);
    commitEntry(CHANGE_COUNT, load);
    List<StoredLoad> loads = getTable().loads();
    measureEntry(
        "deletions",
        CHANGE_COUNT,
        index -> {
          long loadId = loads.get(index / 2).loadId();
          return index % 2 == 0
              ? new Change.Require(
                  List.of(new Precondition.SameDeletions(tableId, Map.of(loadId, 0L))))
              : new Change.DeleteRows(
                  tableId,
                  builder.createStoredLoad(1),
                  CatalogBuilder.REPLICAS,
                  Map.of(loadId, 1L));
        });
    ReplicaMap moved = ReplicaMap.of(2, List.of(List.of("worker-0", "worker-2")));
    measureEntry(
        "replica moves",
        CHANGE_COUNT,
        index ->
            new Change.MoveReplicas(
                tableId, loads.get(index).loadId(), CatalogBuilder.REPLICAS.id(), moved));
    measureEntry(
        "loads and truncations",
        CHANGE_COUNT,
        index -> index % 2 == 0 ? load.apply(-1 - index) : new Change.TruncateTable(tableId));
  }

  private void measureDefinitionEntries(long tableId) {
    measureEntry(
        "added columns",
        COLUMN_COUNT,
        index ->
            new Change.AddColumn(
                tableId, new TableLayout.ColumnLayout("added_" + index, DataType.BIGINT, false)));
    measureEntry(
        "renames",
        CHANGE_COUNT,
        index -> new Change.RenameTable(tableId, ObjectIds.PUBLIC_SCHEMA, "name_" + index));
    TableLayout layout = getTable().layout();
    measureEntry(
        "new tables",
        CHANGE_COUNT,
        index -> new Change.CreateTable(builder.createId(), "table_" + index, layout));
    long inputId = tableId;
    for (int index = 0; index < CHANGE_COUNT; index++) {
      inputId =
          builder.createView(
              "view_" + index, index == 0 ? TABLE_NAME : "view_" + (index - 1), inputId);
    }
    measureEntry(
        "replaced nested views",
        CHANGE_COUNT,
        index ->
            new Change.CreateView(
                Objects.requireNonNull(builder.getState().views().get("view_" + index)), true));
    measureEntry("DROP CASCADE of 5,000 views", 1, _ -> new Change.DropTable(tableId, true));
  }

  private void measureRoleEntries(long tableId) {
    List<User> roles =
        IntStream.range(0, CHANGE_COUNT)
            .mapToObj(index -> User.createRole("role_" + index, builder.createId()))
            .toList();
    commitEntry(CHANGE_COUNT, index -> new Change.PutUser(roles.get(index), false));
    long roleId = roles.getFirst().id();
    long ownerId = getTable().getOwnerId();
    IntFunction<Change> grantRole =
        index -> createEdit(new ObjectEdit.GrantRole(roles.get(index + 1).id(), roleId, false));
    measureEntry("memberships of one role", CHANGE_COUNT - 1, grantRole);
    commitEntry(CHANGE_COUNT - 1, grantRole);
    measureEntry(
        "revoked memberships",
        CHANGE_COUNT - 1,
        index -> createEdit(new ObjectEdit.RevokeRole(roles.get(index + 1).id(), roleId, false)));
    measureEntry(
        "dropped roles of one member",
        CHANGE_COUNT - 1,
        index -> new Change.DropUser(roles.get(index + 1).name()));
    measureEntry(
        "grants on one table",
        CHANGE_COUNT,
        index ->
            createEdit(
                new ObjectEdit.EditAcl(tableId, createGrant(roles.get(index).id(), ownerId))));
    List<Long> tableIds =
        IntStream.range(0, GRANTED_TABLE_COUNT)
            .mapToObj(index -> builder.createTable("granted_" + index, TableShape.create(1)))
            .toList();
    measureEntry(
        "grants on 300 tables",
        GRANTED_TABLE_COUNT * GRANTED_TABLE_COUNT,
        index ->
            createEdit(
                new ObjectEdit.EditAcl(
                    tableIds.get(index % GRANTED_TABLE_COUNT),
                    createGrant(roles.get(index / GRANTED_TABLE_COUNT).id(), ownerId))));
    ObjectProperties properties = ObjectProperties.of(ObjectIds.NONE, ownerId);
    commitEntry(
        DEFAULT_ACL_COUNT,
        index -> {
          long schemaId = builder.createId();
          return new Change.EditObjects(
              List.of(
                  new ObjectEdit.CreateSchema(
                      new Schema(schemaId, "schema_" + index, properties, null)),
                  new ObjectEdit.EditDefaultAcl(
                      new DefaultAcl.Scope(ownerId, schemaId, ObjectKind.TABLE),
                      createGrant(roleId, ownerId))));
        });
    measureEntry(
        "DROP OWNED, most defaults",
        1,
        _ -> createEdit(new ObjectEdit.RevokeAll(roleId, List.of())));
  }

  /** Two sizes show how the time grows. */
  private void measureManyTableEntries() {
    TableShape shape = TableShape.create(WIDE_COLUMN_COUNT);
    for (int index = 0; index < CHANGE_COUNT; index++) {
      long _ = builder.createTable("wide_" + index, shape);
    }
    // Their statistics are within the budgets, as are those of a restore's transaction.
    List<Table> tables =
        builder.getState().tables().values().stream()
            .filter(table -> table.name().startsWith("wide_"))
            .toList();
    List<Integer> tableCounts = List.of(CHANGE_COUNT / 5, CHANGE_COUNT);
    IntFunction<Change> drop = index -> new Change.DropTable(tables.get(index).id(), false);
    tableCounts.forEach(count -> measureEntry("dropped tables", count, drop));
    commitEntry(CHANGE_COUNT, drop);
    List<Long> newIds = Stream.generate(builder::createId).limit(CHANGE_COUNT).toList();
    IntFunction<Change> restore =
        index -> {
          Table table = tables.get(index / 2);
          long newId = newIds.get(index / 2);
          return index % 2 == 0
              ? new Change.CreateTable(newId, table.name(), table.layout())
              : builder.createLoad(newId, table.name(), null, table.statistics());
        };
    tableCounts.forEach(count -> measureEntry("restored tables and loads", 2 * count, restore));
  }

  /** Prints the time of the longest admitted prefix of the changes, to within a tenth. */
  private void measureEntry(String name, int changeCount, IntFunction<Change> createChange) {
    List<Change> changes = IntStream.range(0, changeCount).mapToObj(createChange).toList();
    CatalogState state = builder.getState();
    changes = changes.subList(0, countAdmittedChanges(state, changes));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long minNanos = Long.MAX_VALUE;
    for (int run = 0; run < RUN_COUNT; run++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      CatalogState _ =
          state.applyEntry(CatalogHistory.MIN_ID_OFFSET, builder.getNowMicros(), changes);
      minNanos = Math.min(minNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    output.printf(
        "%-27s %7d %7.0f%s%n",
        name,
        changes.size(),
        minNanos / 1e6,
        changes.size() < changeCount ? "  a tenth more is refused" : "");
  }

  private static int countAdmittedChanges(CatalogState state, List<Change> changes) {
    int admittedCount = isAdmitted(state, changes) ? changes.size() : 0;
    int refusedCount = changes.size();
    while (refusedCount - admittedCount > Math.max(1, admittedCount / 10)) {
      int count = (admittedCount + refusedCount) / 2;
      if (isAdmitted(state, changes.subList(0, count))) {
        admittedCount = count;
      } else {
        refusedCount = count;
      }
    }
    return admittedCount;
  }

  private static boolean isAdmitted(CatalogState state, List<Change> changes) {
    try {
      state.checkEntryCost(changes);
      return true;
    } catch (TrivetException _) {
      return false;
    }
  }

  private void commitEntry(int changeCount, IntFunction<Change> createChange) {
    builder.commitChanges(
        IntStream.range(0, changeCount).mapToObj(createChange).toArray(Change[]::new));
  }

  private Table getTable() {
    return Objects.requireNonNull(builder.getState().tables().get(TABLE_NAME));
  }

  private static Change createEdit(ObjectEdit edit) {
    return new Change.EditObjects(List.of(edit));
  }

  private static AclEdit createGrant(long granteeId, long ownerId) {
    return new AclEdit(
        List.of(new Acl.Grant(granteeId, ownerId, Privilege.SELECT, false)), false, false);
  }
}

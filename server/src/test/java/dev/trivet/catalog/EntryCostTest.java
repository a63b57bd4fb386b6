package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.trivet.catalog.raft.StoredFormat;
import dev.trivet.columnar.DataType;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2860. An entry's allocations stand for its time, which depends on the host. */
class EntryCostTest {
  private static final int EDIT_COUNT = 500;
  private static final long TABLE_ID = 1;
  private static final long MEMBER_ID = 100_000;
  private static final long OWNER_ID = ObjectIds.DATABASE_OWNER;
  private static final long GRANTEE_ID = ObjectIds.READ_ALL_DATA;
  static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
          TableLayout.Distribution.RANDOM,
          List.of());
  private static final AclEdit GRANT =
      new AclEdit(
          List.of(new Acl.Grant(GRANTEE_ID, OWNER_ID, Privilege.SELECT, false)), false, false);

  @Test
  void schemaEditsDoNotCopyOtherSchemas() {
    assertCostIsIndependent(
        createSchemas(EDIT_COUNT),
        createSchemas(40 * EDIT_COUNT),
        state ->
            applyEdits(state, EDIT_COUNT, id -> new ObjectEdit.DropSchema(id, "schema_" + id)));
  }

  @Test
  void revocationDoesNotCopyDefaultPrivilegesOfOtherRoles() {
    assertCostIsIndependent(
        createSchemas(1),
        createSchemas(EDIT_COUNT),
        state ->
            applyEdits(
                state, 10, _ -> new ObjectEdit.RevokeAll(ObjectIds.WRITE_ALL_DATA, List.of())));
  }

  @Test
  void loadsOfOneEntryDoNotEachCopyTheCommitLog() {
    CatalogState empty =
        applyChange(
            applyChange(CatalogState.EMPTY, new Change.AbortLoads(List.of())),
            new Change.CreateTable(TABLE_ID, "events", LAYOUT));
    CatalogState loaded = applyChange(empty, createLoads(10_000, 2000));
    assertThat(loaded.retention().getHistory(TABLE_ID).commits().getEntryCount()).isEqualTo(2000);
    long bytesPerLoad =
        measureAllocatedBytes(() -> applyChange(loaded, createLoads(20_000, 2000))) / 2000;
    assertThat(bytesPerLoad).as("the commit log has 32,000 bytes").isLessThan(24_000);
  }

  /** Bug 3130. */
  @ParameterizedTest
  @ValueSource(strings = {"load", "deletion", "move"})
  void changesOfOneEntryDoNotEachCopyTheLoadsOfTheirTable(String kind) {
    CatalogState state = createLoadedTable(20 * EDIT_COUNT);
    List<Change> changes = new ArrayList<>();
    for (long id = 1; id <= EDIT_COUNT; id++) {
      long newId = 100_000 + id;
      StoredLoad deletionLoad = new StoredLoad(newId, 1, BucketSet.of(IntStream.of(0)), 2, 1);
      ReplicaMap map = ReplicaMap.of(2, List.of(List.of("worker-0", "worker-2")));
      changes.addAll(
          switch (kind) {
            case "load" -> List.of(createLoads(newId, 1));
            case "move" -> List.of(new Change.MoveReplicas(TABLE_ID, id, 1, map));
            default ->
                List.of(
                    new Change.Require(
                        List.of(new Precondition.SameDeletions(TABLE_ID, Map.of(id, 0L)))),
                    new Change.DeleteRows(TABLE_ID, deletionLoad, map, Map.of(id, 1L)));
          });
    }

    long offset = CatalogHistory.MIN_ID_OFFSET;
    long twoChangeBytes =
        measureAllocatedBytes(() -> state.applyEntry(offset, 1, changes.subList(0, 2)));
    assertThat(measureAllocatedBytes(() -> state.applyEntry(offset, 1, changes)))
        .isLessThan(20 * twoChangeBytes);
  }

  /** Bug 3130. Each entry has one change for each of many roles. */
  @ParameterizedTest
  @ValueSource(strings = {"grant role", "revoke role", "drop role", "join", "grant", "revoke"})
  void repeatedEditsOfOneObjectTakeLinearTime(String kind) {
    assertThat(measureRepeatedEditBytes(kind, 2000))
        .isLessThan(20 * measureRepeatedEditBytes(kind, 200));
  }

  private static long measureRepeatedEditBytes(String kind, int editCount) {
    ObjectProperties properties = ObjectProperties.of(ObjectIds.PUBLIC_SCHEMA, OWNER_ID);
    List<Change> setup =
        new ArrayList<>(
            List.of(
                new Change.PutUser(User.createAdministrator("admin", ""), false),
                createRole(MEMBER_ID),
                new Change.CreateTable(TABLE_ID, "events", LAYOUT, properties)));
    List<Change> changes = new ArrayList<>();
    for (long id = MEMBER_ID + 1; id <= MEMBER_ID + editCount; id++) {
      Change grantRole = createChange(new ObjectEdit.GrantRole(id, MEMBER_ID, false));
      List<Acl.Grant> grants = List.of(new Acl.Grant(id, OWNER_ID, Privilege.SELECT, false));
      Change grant =
          createChange(new ObjectEdit.EditAcl(TABLE_ID, new AclEdit(grants, false, false)));
      setup.addAll(
          switch (kind) {
            case "grant" -> List.of();
            case "grant role" -> List.of(createRole(id));
            case "revoke" -> List.of(createRole(id), grant);
            default -> List.of(createRole(id), grantRole);
          });
      changes.addAll(
          switch (kind) {
            case "grant role" -> List.of(grantRole);
            case "revoke role" ->
                List.of(createChange(new ObjectEdit.RevokeRole(id, MEMBER_ID, false)));
            case "drop role" -> List.of(new Change.DropUser("role_" + id));
            case "join" ->
                List.of(
                    createRole(2 * id + 1),
                    createChange(new ObjectEdit.GrantRole(MEMBER_ID, 2 * id + 1, false)));
            case "grant" -> List.of(createRole(id), grant);
            default ->
                List.of(
                    createChange(
                        new ObjectEdit.EditAcl(TABLE_ID, new AclEdit(grants, true, false))));
          });
    }
    CatalogState state = CatalogState.EMPTY.applyEntry(CatalogHistory.MIN_ID_OFFSET, 1, setup);
    return measureAllocatedBytes(() -> state.applyEntry(CatalogHistory.MIN_ID_OFFSET, 1, changes));
  }

  /** Bug 3130. */
  @Test
  void labelOfManyTablesDoesNotCopyItsListForEach() {
    List<Long> tableIds = LongStream.rangeClosed(1, 10_000).boxed().toList();
    CatalogState state =
        CatalogState.EMPTY.applyEntry(
            CatalogHistory.MIN_ID_OFFSET,
            tableIds.stream()
                .map(id -> new Change.CreateTable(id, "table_" + id, LAYOUT))
                .toList());
    List<Change> unlabeled = tableIds.stream().map(id -> createLoads(id, null, id, 1)).toList();
    List<Change> labeled = tableIds.stream().map(id -> createLoads(id, "day", id, 1)).toList();

    long offset = CatalogHistory.MIN_ID_OFFSET;
    assertThat(state.applyEntry(offset, labeled).labels().values())
        .extracting(CatalogState.LabelCommit::tableIds)
        .containsExactly(tableIds);
    long addedBytes =
        measureAllocatedBytes(() -> state.applyEntry(offset, labeled))
            - measureAllocatedBytes(() -> state.applyEntry(offset, unlabeled));
    assertThat(addedBytes / tableIds.size()).as("the list has 40,000 bytes").isLessThan(10_000);
  }

  /** Bug 3130. */
  @Test
  void defaultPrivilegesHaveALimitThatAllowsTheirRemoval() {
    int count = EntryCost.MAX_DEFAULT_ACL_COUNT;
    CatalogState full = createSchemas(count);
    DefaultAcl.Scope scope = new DefaultAcl.Scope(GRANTEE_ID, 1, ObjectKind.TABLE);
    AclEdit grant =
        new AclEdit(
            List.of(new Acl.Grant(OWNER_ID, GRANTEE_ID, Privilege.SELECT, false)), false, false);
    List<Change> addition =
        List.of(new Change.EditObjects(List.of(new ObjectEdit.EditDefaultAcl(scope, grant))));

    assertThatThrownBy(() -> full.checkEntryCost(addition))
        .hasMessageContaining("the limit is " + count);

    CatalogState overfull = applyChange(full, addition.getFirst());
    overfull.checkEntryCost(
        List.of(new Change.EditObjects(List.of(new ObjectEdit.CountRevocation()))));
  }

  /** Bug 3260. Each of 60 roles gets and loses all privileges on each of 300 tables. */
  @Test
  void grantsAndRevocationsOfManyRolesOnManyTablesAreAdmitted() {
    List<Long> tableIds = LongStream.rangeClosed(1, 300).boxed().toList();
    List<Change> creations =
        new ArrayList<>(List.of(new Change.PutUser(User.createAdministrator("admin", ""), false)));
    ObjectProperties properties = ObjectProperties.of(ObjectIds.PUBLIC_SCHEMA, OWNER_ID);
    tableIds.forEach(
        id -> creations.add(new Change.CreateTable(id, "table_" + id, LAYOUT, properties)));
    List<ObjectEdit> grants = new ArrayList<>();
    List<ObjectEdit> revokes = new ArrayList<>();
    List<ObjectEdit> revokeAlls = new ArrayList<>();
    for (long roleId = 1001; roleId <= 1060; roleId++) {
      creations.add(new Change.PutUser(User.createRole("role_" + roleId, roleId), false));
      List<Acl.Grant> all =
          Acl.EMPTY
              .addPrivileges(roleId, OWNER_ID, ObjectKind.TABLE.getGrantablePrivileges())
              .grants();
      tableIds.forEach(
          id -> grants.add(new ObjectEdit.EditAcl(id, new AclEdit(all, false, false))));
      tableIds.forEach(
          id -> revokes.add(new ObjectEdit.EditAcl(id, new AclEdit(all, true, false))));
      revokeAlls.add(new ObjectEdit.RevokeAll(roleId, tableIds));
    }
    CatalogState empty = CatalogState.EMPTY.applyEntry(CatalogHistory.MIN_ID_OFFSET, 1, creations);
    CatalogState granted = applyChange(empty, new Change.EditObjects(grants));

    empty.checkEntryCost(List.of(new Change.EditObjects(grants)));
    granted.checkEntryCost(List.of(new Change.EditObjects(revokes)));
    granted.checkEntryCost(List.of(new Change.EditObjects(revokeAlls)));

    assertThat(applyChange(granted, new Change.EditObjects(revokeAlls)).tables().values())
        .allMatch(table -> table.getAcl().equals(Acl.createInitial(ObjectKind.TABLE, OWNER_ID)));
    assertThat(
            measureAllocatedBytes(() -> applyChange(granted, new Change.EditObjects(revokeAlls))))
        .isLessThan(
            5
                * measureAllocatedBytes(
                    () -> applyChange(granted, new Change.EditObjects(revokeAlls.subList(0, 1)))));
  }

  @Test
  void droppedSchemasLeaveNoEstimatedBytes() {
    CatalogState state =
        applyEdits(createSchemas(3), 3, id -> new ObjectEdit.DropSchema(id, "schema_" + id));
    assertThat(state.database()).isEqualTo(Database.INITIAL);
    assertThat(state.estimateHeapBytes()).isEqualTo(CatalogState.EMPTY.estimateHeapBytes());
  }

  @Test
  void renamedSchemaKeepsItsIdAndDefaultPrivileges() {
    CatalogState state =
        applyEdits(createSchemas(2), 1, id -> new ObjectEdit.RenameSchema(id, "schema_1", "sales"));
    Database database = StoredFormat.decode(StoredFormat.encode(state.database()), Database.class);
    assertThat(database).isEqualTo(state.database());
    assertThat(database.findSchema("schema_1")).isEmpty();
    assertThat(database.findSchema(1).orElseThrow().name()).isEqualTo("sales");
    assertThat(database.createRelationProperties(1, OWNER_ID).acl().grants())
        .containsAll(GRANT.grants());
    assertThatThrownBy(
            () -> applyEdits(state, 1, id -> new ObjectEdit.RenameSchema(id, "sales", "schema_2")))
        .hasMessage("schema \"schema_2\" already exists");
  }

  @Test
  void revocationRemovesTheDefaultPrivilegesOfAnOwnerOrGrantee() {
    for (long roleId : List.of(OWNER_ID, GRANTEE_ID)) {
      CatalogState state =
          applyEdits(createSchemas(3), 1, _ -> new ObjectEdit.RevokeAll(roleId, List.of()));
      assertThat(state.database().defaultAcls()).isEmpty();
    }
  }

  private static void assertCostIsIndependent(
      CatalogState small, CatalogState large, Consumer<CatalogState> applyEntry) {
    long smallBytes = measureAllocatedBytes(() -> applyEntry.accept(small));
    assertThat(measureAllocatedBytes(() -> applyEntry.accept(large)))
        .isLessThan(5 * smallBytes + 1_000_000);
  }

  /** The first run loads the classes. */
  private static long measureAllocatedBytes(Runnable action) {
    action.run();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static CatalogState createLoadedTable(int loadCount) {
    CatalogState started = applyChange(CatalogState.EMPTY, new Change.AbortLoads(List.of()));
    CatalogState empty = applyChange(started, new Change.CreateTable(TABLE_ID, "events", LAYOUT));
    return applyChange(empty, createLoads(1, loadCount));
  }

  static Change createLoads(long firstLoadId, int loadCount) {
    return createLoads(TABLE_ID, null, firstLoadId, loadCount);
  }

  private static Change createLoads(
      long tableId, @Nullable String label, long firstLoadId, int loadCount) {
    List<StoredLoad> loads =
        LongStream.range(firstLoadId, firstLoadId + loadCount)
            .mapToObj(id -> new StoredLoad(id, 1, BucketSet.of(IntStream.of(0)), 1, 1))
            .toList();
    return new Change.CommitLoads(
        loads.stream()
            .map(
                load ->
                    new LoadRecord(
                        load.loadId(),
                        tableId,
                        "events",
                        label,
                        "coordinator-0",
                        0,
                        false,
                        false,
                        LoadRecord.State.RUNNING,
                        0))
            .toList(),
        loads,
        List.of(ReplicaMap.of(1, List.of(List.of("worker-0", "worker-1")))),
        TableStatistics.createEmpty(LAYOUT.getTypes()));
  }

  /** Each schema has default privileges. */
  private static CatalogState createSchemas(int schemaCount) {
    ObjectProperties properties = ObjectProperties.of(ObjectIds.NONE, OWNER_ID);
    return applyEdits(
        applyEdits(
            CatalogState.EMPTY,
            schemaCount,
            id -> new ObjectEdit.CreateSchema(new Schema(id, "schema_" + id, properties, null))),
        schemaCount,
        id ->
            new ObjectEdit.EditDefaultAcl(
                new DefaultAcl.Scope(OWNER_ID, id, ObjectKind.TABLE), GRANT));
  }

  private static CatalogState applyEdits(
      CatalogState state, int editCount, LongFunction<ObjectEdit> createEdit) {
    return applyChange(
        state,
        new Change.EditObjects(LongStream.rangeClosed(1, editCount).mapToObj(createEdit).toList()));
  }

  private static Change createRole(long roleId) {
    return new Change.PutUser(User.createRole("role_" + roleId, roleId), false);
  }

  private static Change createChange(ObjectEdit edit) {
    return new Change.EditObjects(List.of(edit));
  }

  private static CatalogState applyChange(CatalogState state, Change change) {
    return state.applyEntry(CatalogHistory.MIN_ID_OFFSET, 1, List.of(change));
  }
}

package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.message.Serialization;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableSpace;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasePlanTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final User ADMIN = User.createAdministrator("admin", "verifier");
  private static final long OTHER_OWNER_ID = ADMIN.id();
  private static final ReplicaMap MAP = ReplicaMap.of(1, List.of(List.of("a", "b")));
  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
          TableLayout.Distribution.RANDOM,
          List.of());

  private CatalogState state = CatalogState.EMPTY;
  private long nowMicros = 1_800_000_000 * SECOND_MICROS;
  private long lastLoadId;

  @BeforeEach
  void createTables() {
    commitChanges(
        new Change.Initialize(
            Placement.create(
                List.of(new Placement.Node("a", "a", 1), new Placement.Node("b", "b", 1))),
            ADMIN));
    commitChanges(
        new Change.CreateTable(1, "first", LAYOUT), new Change.CreateTable(2, "second", LAYOUT));
  }

  @Test
  void twoDaysOfLoadsRetainNoFileAndOneDayOfTimes() {
    for (int index = 0; index < 2 * 2880; index++) {
      nowMicros += 30 * SECOND_MICROS;
      commitChanges(createLoad(1));
      if (index % 8 == 7) {
        commitChanges(
            new Change.CompactLoads(
                1, List.copyOf(state.getLiveLoads().keySet()), createStoredLoad(), MAP, List.of()));
      }
      releaseHistory(Long.MAX_VALUE);
    }
    assertThat(state.retention().streamStoredLoads()).isEmpty();
    assertThat(Serialization.toBytes(state.retention()).length).isBetween(2880 * 16, 48_000);
  }

  @Test
  void commitTimesIncreaseWhileTheClockGoesBack() {
    long previousMicros = state.retention().commitMicros();
    nowMicros -= 60 * SECOND_MICROS;
    commitChanges(createLoad(1));
    assertThat(state.retention().commitMicros()).isEqualTo(previousMicros + 1);
  }

  @Test
  void frequentReplacementsDoNotDisplaceAnOlderDroppedTable() {
    commitChanges(createLoad(2));
    commitChanges(new Change.DropTable(2, false));
    for (int index = 0; index < 100; index++) {
      commitChanges(new Change.TruncateTable(1), createLoad(1));
    }
    assertThat(state.retention().streamStoredLoads()).hasSize(100);
    releaseHistory(10 * 2 * 8192);
    assertThat(state.retention().streamStoredLoads().map(StoredLoad::loadId))
        .containsExactlyInAnyOrder(1L, 92L, 93L, 94L, 95L, 96L, 97L, 98L, 99L, 100L);
  }

  @Test
  void absentWorkerDoesNotLowerTheSectionLimit() {
    dropTableOf(OTHER_OWNER_ID, 3, 10);
    WorkerStatus smallWorker = describeWorker("a", NodeState.READY, 8192);
    assertThat(createPlan(Map.of(), smallWorker).createChanges()).isEmpty();
    assertThat(
            createPlan(Map.of(), smallWorker, describeWorker("b", NodeState.DOWN, 19 * 8192))
                .createChanges())
        .isEmpty();
    assertThat(
            createPlan(Map.of(), smallWorker, describeWorker("b", NodeState.DOWN, 18 * 8192))
                .createChanges())
        .isNotEmpty();
  }

  @Test
  void planIsRejectedAfterItsTableWasRestored() {
    commitChanges(createLoad(1));
    commitChanges(new Change.DropTable(1, false));
    ReleasePlan plan =
        createPlan(
            Map.of(),
            describeWorker("a", NodeState.READY, 1),
            describeWorker("b", NodeState.READY, 1));
    commitChanges(new Change.UndropTable(1, ObjectIds.PUBLIC_SCHEMA, ADMIN.id(), 0));
    assertThatThrownBy(() -> commitPlan(plan)).hasMessageContaining("dropped or restored");
  }

  @Test
  void manyDropsOfOneOwnerReleaseItsOwnEmptyTables() {
    commitChanges(new Change.DropTable(1, false));
    dropTableOf(OTHER_OWNER_ID, 3, 1);
    for (int index = 0; index < ReleasePlan.MAX_DROPPED_TABLE_COUNT; index++) {
      dropTableOf(OTHER_OWNER_ID, 10 + index, 0);
    }
    releaseHistory(Long.MAX_VALUE);
    assertThat(listDroppedIds())
        .hasSize(ReleasePlan.MAX_DROPPED_TABLE_COUNT)
        .contains(1L, 3L)
        .doesNotContain(10L, 11L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void manySmallTablesOfOneOwnerDoNotDisplaceAnotherOwnersTable(boolean isSpaceLow) {
    // Only the files of this catalog's entries can be released.
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    commitChanges(createLoad(1), createLoad(1));
    commitChanges(new Change.DropTable(1, false));
    for (int index = 0; index < 6; index++) {
      dropTableOf(OTHER_OWNER_ID, 10 + index, 1);
    }
    if (isSpaceLow) {
      List<LoadInventory> loads =
          state
              .retention()
              .streamStoredLoads()
              .map(
                  load ->
                      new LoadInventory(
                          load.loadId(),
                          load.buckets(),
                          BucketSet.of(IntStream.empty()),
                          false,
                          false,
                          100,
                          List.of()))
              .toList();
      Inventory inventory =
          new Inventory(
              loads, List.of(), state.history(), 0, new TableSpace(0, 1000, 0, true), 0, Set.of());
      commitPlan(createPlan(Map.of("a", inventory)));
    } else {
      releaseHistory(6 * 2 * 8192);
    }
    assertThat(listDroppedIds()).containsExactly(15L, 14L, 13L, 12L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fullWorkerCausesAReleaseOnlyIfItHasAllDisks(boolean hasAllDisks) {
    releaseForSpace(new TableSpace(0, 1000, 0, hasAllDisks));
    assertThat(listDroppedIds()).hasSize(hasAllDisks ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"180, 0, 0", "180, 40, 1", "120, 400, 1", "120, 70, 0"})
  void spaceOfARewriteCountsAsFree(long freeBytes, long rewriteBytes, int expectedTableCount) {
    releaseForSpace(new TableSpace(freeBytes, 1000, 0, true, rewriteBytes));
    assertThat(listDroppedIds()).hasSize(expectedTableCount);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 160, 1, false",
    "false, 160, 0, false",
    "true, 120, 1, true",
    "false, 120, 0, false",
    "true, 0, 0, false"
  })
  void runningMergeIsAbortedOnlyIfThatPreventsARelease(
      boolean isMerge, long freeBytes, int expectedTableCount, boolean isAborted) {
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    dropTableOf(OTHER_OWNER_ID, 10, 1);
    commitChanges(new Change.CreateTable(11, "merged", LAYOUT));
    commitChanges(
        new Change.BeginLoad(
            new LoadRecord(0, 11, "", null, "", 0, isMerge, false, LoadRecord.State.RUNNING, 0)));
    long runningId = state.runningLoads().keySet().iterator().next();

    releaseForSpace(new TableSpace(freeBytes, 1000, 0, true), lastLoadId, runningId);

    assertThat(listDroppedIds()).hasSize(expectedTableCount);
    assertThat(state.runningLoads().isEmpty()).isEqualTo(isAborted);
  }

  @Test
  void mergeLeavesTheSpaceThatSparesRetainedRows() {
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    assertThat(tryReserveMerge(MergeSpace.OPTIONAL_FRACTION)).isTrue();
    dropTableOf(OTHER_OWNER_ID, 10, 1);
    assertThat(tryReserveMerge(MergeSpace.OPTIONAL_FRACTION)).isFalse();
  }

  @Test
  void splitLeavesTheSpaceThatSparesRetainedRows() {
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    dropTableOf(OTHER_OWNER_ID, 10, 1);
    assertThat(tryReserveMerge(MergeSpace.REQUIRED_FRACTION)).isFalse();
  }

  @Test
  void retainedRowsOfAnotherWorkerDoNotDelayASplit() {
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    dropTableOf(OTHER_OWNER_ID, 10, 1);
    assertThat(tryReserveMerge(MergeSpace.REQUIRED_FRACTION, List.of())).isTrue();
  }

  /** The worker has 19% free, and a load that the catalog has replaced takes 5% of it. */
  @Test
  void temporaryShortageAdmitsNoRewriteWhoseSourceStays() {
    commitChanges(createLoad(1));
    long sourceId = lastLoadId;
    commitChanges(new Change.DeleteRows(1, createStoredLoad(), MAP, Map.of(sourceId, 1L)));
    StoredLoad stored = state.getLiveLoads().get(sourceId);
    long bytes = 100 << 20;
    StoredLoad source =
        new StoredLoad(sourceId, 10, stored.buckets(), MAP.id(), bytes)
            .withDeletions(stored.deletions());
    TableSpace space = new TableSpace(19 * bytes, 100 * bytes, 0, true);
    LoadInventory replaced =
        new LoadInventory(
            ++lastLoadId, stored.buckets(), stored.buckets(), false, false, 5 * bytes, List.of());
    Predicate<List<LoadInventory>> admitsRewrite =
        loads ->
            new MergeSpace(
                    Map.of(
                        "a",
                        new Inventory(
                            loads, List.of(), state.history(), 19 * bytes, space, 0, Set.of())))
                .tryReserve(
                    new CatalogSnapshot(state, () -> {}),
                    List.of(source),
                    MergeSpace.REQUIRED_FRACTION);

    assertThat(admitsRewrite).accepts(List.of()).rejects(List.of(replaced));
  }

  private boolean tryReserveMerge(double fraction) {
    return tryReserveMerge(
        fraction,
        state.retention().streamStoredLoads().map(load -> describeLoad(load.loadId())).toList());
  }

  /** The merge takes 10% of a worker that has 22% free. */
  private boolean tryReserveMerge(double fraction, List<LoadInventory> loads) {
    long bytes = 100 << 20;
    commitChanges(createLoad(1));
    StoredLoad source =
        new StoredLoad(lastLoadId, 10, BucketSet.of(IntStream.of(0)), MAP.id(), bytes);
    TableSpace space = new TableSpace(bytes * 22 / 10, 10 * bytes, 0, true);
    Inventory inventory =
        new Inventory(loads, List.of(), state.history(), space.freeBytes(), space, 0, Set.of());
    return new MergeSpace(Map.of("a", inventory))
        .tryReserve(new CatalogSnapshot(state, () -> {}), List.of(source), fraction);
  }

  private void releaseForSpace(TableSpace space) {
    lastLoadId = CatalogHistory.MIN_ID_OFFSET;
    dropTableOf(OTHER_OWNER_ID, 10, 1);
    releaseForSpace(space, lastLoadId);
  }

  private void releaseForSpace(TableSpace space, long... loadIds) {
    List<LoadInventory> loads =
        LongStream.of(loadIds).mapToObj(ReleasePlanTest::describeLoad).toList();
    Inventory inventory = new Inventory(loads, List.of(), state.history(), 0, space, 0, Set.of());

    commitPlan(createPlan(Map.of("a", inventory)));
  }

  private static LoadInventory describeLoad(long loadId) {
    return new LoadInventory(
        loadId,
        BucketSet.of(IntStream.of(0)),
        BucketSet.of(IntStream.empty()),
        false,
        false,
        100,
        List.of());
  }

  private void releaseHistory(long memoryBytes) {
    commitPlan(
        createPlan(
            Map.of(),
            describeWorker("a", NodeState.READY, memoryBytes / 2),
            describeWorker("b", NodeState.READY, memoryBytes / 2)));
  }

  private ReleasePlan createPlan(Map<String, Inventory> inventories, WorkerStatus... workers) {
    return new ReleasePlan(state, nowMicros, inventories, Set.of(), List.of(workers));
  }

  private void commitPlan(ReleasePlan plan) {
    if (!plan.createChanges().isEmpty()) {
      commitChanges(plan.createChanges().toArray(Change[]::new));
    }
  }

  private static WorkerStatus describeWorker(String nodeId, NodeState state, long memoryBytes) {
    return new WorkerStatus(
        new NodeAddress(nodeId, nodeId, 1, null),
        1,
        false,
        state,
        1,
        1,
        memoryBytes,
        null,
        Set.of());
  }

  private void dropTableOf(long ownerId, long tableId, int loadCount) {
    commitChanges(
        new Change.CreateTable(
            tableId, "scratch", LAYOUT, ObjectProperties.of(ObjectIds.PUBLIC_SCHEMA, ownerId)));
    for (int index = 0; index < loadCount; index++) {
      commitChanges(createLoad(tableId));
    }
    commitChanges(new Change.DropTable(tableId, false));
  }

  private List<Long> listDroppedIds() {
    return state.retention().listDroppedTables().stream().map(drop -> drop.table().id()).toList();
  }

  private StoredLoad createStoredLoad() {
    return new StoredLoad(++lastLoadId, 10, BucketSet.of(IntStream.of(0)), MAP.id(), 100);
  }

  private Change createLoad(long tableId) {
    StoredLoad load = createStoredLoad();
    LoadRecord record =
        new LoadRecord(
            load.loadId(), tableId, "", null, "", 0, false, false, LoadRecord.State.RUNNING, 0);
    return new Change.CommitLoads(
        List.of(record),
        List.of(load),
        List.of(MAP),
        TableStatistics.createEmpty(LAYOUT.getTypes()));
  }

  private void commitChanges(Change... changes) {
    state = state.applyEntry(CatalogHistory.MIN_ID_OFFSET, nowMicros, List.of(changes));
  }
}

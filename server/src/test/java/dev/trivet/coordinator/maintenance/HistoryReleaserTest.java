package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.columnar.DataType;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryReleaserTest {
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
      releaseExpiredHistory();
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
  void replacementsAndDropsAreReleasedOnlyWhenTheyExpire() {
    commitChanges(createLoad(2));
    commitChanges(new Change.DropTable(2, false));
    for (int index = 0; index < 100; index++) {
      commitChanges(new Change.TruncateTable(1), createLoad(1));
    }
    for (int index = 0; index < 1100; index++) {
      dropTableOf(OTHER_OWNER_ID, 10 + index, 4);
    }

    nowMicros += (24 * 3600 - 1) * SECOND_MICROS;
    releaseExpiredHistory();
    assertThat(listDroppedIds()).hasSize(1101);
    assertThat(state.retention().streamStoredLoads()).hasSize(4500);

    nowMicros += 2 * SECOND_MICROS;
    releaseExpiredHistory();
    assertThat(state.retention().histories()).isEmpty();
  }

  private void releaseExpiredHistory() {
    List<Change> changes = HistoryReleaser.planRelease(state, nowMicros);
    if (!changes.isEmpty()) {
      commitChanges(changes.toArray(Change[]::new));
    }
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

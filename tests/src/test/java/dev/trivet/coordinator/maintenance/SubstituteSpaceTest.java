package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.columnar.DataType;
import dev.trivet.knownbugs.ExpectedFailure;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Worker {@code a} lacks a disk, and the copies that replace it have filled worker {@code b}. */
class SubstituteSpaceTest {
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final long LOAD_ID = CatalogHistory.MIN_ID_OFFSET + 1;
  private static final BucketSet BUCKETS = BucketSet.of(IntStream.of(0));

  private CatalogState state = CatalogState.EMPTY;

  @Test
  void absentDiskReleasesNoRetainedRowsThroughItsSubstitutes() {
    dropLoadedTable();
    Map<String, Inventory> inventories =
        Map.of(
            "a", createInventory(new TableSpace(0, 500, 0, false)),
            "b", createInventory(new TableSpace(100, 1000, 0, true)));

    ReleasePlan plan = new ReleasePlan(state, NOW_MICROS, inventories, Set.of(), List.of());

    ExpectedFailure.assertBugShows(
        2560, "worker b has only", () -> assertThat(plan.getReasons()).isEmpty());
  }

  private void dropLoadedTable() {
    ReplicaMap map = ReplicaMap.of(1, List.of(List.of("a", "b")));
    TableLayout layout =
        TableLayout.of(
            List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
            TableLayout.Distribution.RANDOM,
            List.of());
    commitChange(
        new Change.Initialize(
            Placement.create(
                List.of(new Placement.Node("a", "a", 2), new Placement.Node("b", "b", 2))),
            User.createAdministrator("admin", "verifier")));
    commitChange(new Change.CreateTable(1, "dropped", layout));
    commitChange(
        new Change.CommitLoads(
            List.of(
                new LoadRecord(
                    LOAD_ID, 1, "", null, "", 0, false, false, LoadRecord.State.RUNNING, 0)),
            List.of(new StoredLoad(LOAD_ID, 10, BUCKETS, map.id(), 100)),
            List.of(map),
            TableStatistics.createEmpty(layout.getTypes())));
    commitChange(new Change.DropTable(1, false));
  }

  private Inventory createInventory(TableSpace space) {
    LoadInventory load =
        new LoadInventory(
            LOAD_ID, BUCKETS, BucketSet.of(IntStream.empty()), false, false, 100, List.of());
    return new Inventory(List.of(load), List.of(), state.history(), 0, space, 0, Set.of());
  }

  private void commitChange(Change change) {
    state = state.applyEntry(CatalogHistory.MIN_ID_OFFSET, NOW_MICROS, List.of(change));
  }
}

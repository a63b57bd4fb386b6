package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergeSpaceTest {
  private static final Placement PLACEMENT =
      Placement.create(
          List.of(new Placement.Node("a", "host", 1), new Placement.Node("b", "host", 1)));
  private static final StoredLoad LOAD =
      new StoredLoad(1, 100, BucketSet.of(IntStream.range(0, 32)), 1, 32_000_000);
  private static final CatalogSnapshot SNAPSHOT =
      CatalogSnapshot.of(
          PLACEMENT,
          List.of(
              Table.createEmpty(1, "t", Deletions.LAYOUT)
                  .withLoads(
                      List.of(LOAD), TableStatistics.createEmpty(Deletions.LAYOUT.getTypes()))),
          List.of());

  private MergeSpace space = createSpace(LOAD.storedBytes());

  @Test
  void mergesLeaveHalfOfTheFullestWorkersFreeSpace() {
    assertThat(tryReserve(LOAD, LOAD)).isFalse();
    assertThat(tryReserve(LOAD)).isTrue();
    assertThat(tryReserve(LOAD)).isFalse();
  }

  @Test
  void deletedRowsNeedNoSpace() {
    StoredLoad halfDeleted = LOAD.withDeletions(new Deletions(50, List.of(2L)));
    assertThat(tryReserve(halfDeleted, halfDeleted)).isTrue();
  }

  @Test
  void aWorkerWithALargeBucketNeedsMoreThanTheMean() {
    space = createSpace(2 * LOAD.storedBytes());
    assertThat(tryReserve(LOAD)).isFalse();
  }

  @Test
  void narrowRowsNeedSpaceForTheirHiddenColumns() {
    StoredLoad wide = new StoredLoad(1, 100, LOAD.buckets(), 1, LOAD.storedBytes() / 2);
    StoredLoad narrow =
        new StoredLoad(1, wide.storedBytes(), LOAD.buckets(), 1, wide.storedBytes());
    space = createSpace(wide.storedBytes());
    assertThat(tryReserve(narrow, narrow)).isFalse();
    assertThat(tryReserve(wide, wide)).isTrue();
  }

  private static MergeSpace createSpace(long storedBytes) {
    List<LoadInventory> loads =
        List.of(
            new LoadInventory(
                LOAD.loadId(),
                LOAD.buckets(),
                BucketSet.of(IntStream.empty()),
                false,
                false,
                storedBytes,
                List.of()));
    return new MergeSpace(
        Map.of(
            "a",
            new Inventory(loads, List.of(), CatalogHistory.EMPTY, 1_000_000_000),
            "b",
            new Inventory(loads, List.of(), CatalogHistory.EMPTY, 70_000_000)));
  }

  private boolean tryReserve(StoredLoad... sources) {
    return space.tryReserve(SNAPSHOT, List.of(sources), MergeSpace.OPTIONAL_FRACTION);
  }
}

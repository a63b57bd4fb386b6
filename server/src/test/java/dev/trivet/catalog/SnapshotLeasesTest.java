package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotLeasesTest {
  @Test
  void pendingReadOfAnOldCopyBlocksOnlyVersionsAfterTheLastCollection() {
    SnapshotLeases leases = new SnapshotLeases();
    List<Long> oldestVersions = new ArrayList<>();
    for (long version : new long[] {10, 20, 30}) {
      leases
          .openSnapshot(
              CatalogState.EMPTY,
              () -> {
                oldestVersions.add(leases.summarizeBefore(version).oldestUnlistedVersion());
                return CatalogState.EMPTY;
              })
          .close();
    }
    assertThat(oldestVersions).containsExactly(0L, 10L, 20L);
  }
}

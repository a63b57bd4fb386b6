package dev.trivet.cluster;

import dev.trivet.catalog.CatalogState;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MaintenanceConflictTest extends LoadFixture {
  @Test
  void compactionAndRepairNeitherCauseNorHideAConflict() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    IntStream.range(0, 7).forEach(this::commitLoad);
    try (Transaction outdated = beginTransaction(COORDINATOR);
        Transaction current = beginTransaction(COORDINATOR)) {
      outdated.truncateTable(tableId);
      commitLoad(7);
      current.truncateTable(tableId);
      InProcessCluster.waitUntil(
          "the loads are merged", () -> getLocalState().getLiveLoads().size() == 1);
      cluster.killNode("worker-2");
      waitForExactlyTwoCopies();

      assertFails(SqlState.SERIALIZATION_FAILURE, "rows of table \"t\"", outdated::commit);
      assertLoads(0, 1, 2, 3, 4, 5, 6, 7);
      current.commit();
    }
    assertLoads();
  }

  private CatalogState getLocalState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}

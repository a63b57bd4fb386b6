package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.transaction.Transaction;
import org.junit.jupiter.api.Test;

class CanceledLoadTest extends LoadFixture {
  @Test
  void rollbackDiscardsUnsealedRowsWithoutTheLeader() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      writeRows(COORDINATOR, transaction.beginLoad(tableId, null), 0);
      cluster.killNode("coordinator-1");
      cluster.killNode("coordinator-2");
      assertThat(listStoredSections()).hasSize(2);
    }
    InProcessCluster.waitUntil("the rows are discarded", () -> listStoredSections().isEmpty());
  }
}

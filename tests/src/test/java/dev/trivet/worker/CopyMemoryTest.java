package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CopyMemoryTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final String TARGET = "worker-0";

  /** Bug 2212. The reservation is that of a query's operator which cannot spill. */
  @Test
  void copyCompletesBesideAQueryThatFillsItsTarget(@TempDir Path directory) throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory, InProcessOptions.ofWorkers(3));
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE source AS SELECT id FROM generate_series(1, 1000) id");
      CopySections copy = createCopyRequest(cluster, TARGET);
      Transport transport = cluster.getNode(COORDINATOR).getTransport();
      MemoryPool pool = cluster.getWorker(TARGET).getFragments().memoryPool;
      try (MemoryReservation query = pool.createGrant(Long.MAX_VALUE).createReservation()) {
        query.resize(pool.getLimitBytes() * 9 / 10);
        assertThat(Futures.await(transport.call(TARGET, copy)).sections())
            .isNotEmpty()
            .hasSameSizeAs(copy.sections());
      }
    }
  }

  /** Returns a request for the sections of the only load that {@code targetId} lacks. */
  private static CopySections createCopyRequest(InProcessCluster cluster, String targetId) {
    try (CatalogSnapshot snapshot =
        cluster.getCoordinator(COORDINATOR).getCatalog().openSnapshot()) {
      StoredLoad load =
          snapshot.getTables().stream()
              .filter(table -> table.name().equals("source"))
              .findFirst()
              .orElseThrow()
              .loads()
              .getFirst();
      ReplicaMap map = snapshot.getState().getReplicaMap(load);
      return new CopySections(
          load.loadId(),
          load.buckets().stream()
              .filter(bucket -> !map.getReplicas(bucket).contains(targetId))
              .mapToObj(bucket -> new SectionSource(bucket, map.getReplicas(bucket)))
              .toList());
    }
  }
}

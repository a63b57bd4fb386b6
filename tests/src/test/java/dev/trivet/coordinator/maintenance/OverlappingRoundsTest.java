package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.network.Transport;
import dev.trivet.server.Coordinator;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the deletions of two leaders that disagree about a load's replicas, on real workers. */
@Timeout(120)
class OverlappingRoundsTest {
  private record FixedMembership(List<WorkerStatus> workers) implements Membership {
    @Override
    public List<WorkerStatus> getWorkers() {
      return workers;
    }

    @Override
    public Optional<WorkerStatus> findWorker(String nodeId) {
      return workers.stream().filter(worker -> worker.getNodeId().equals(nodeId)).findAny();
    }

    @Override
    public Set<String> getAdmittedIds() {
      return workers.stream().map(WorkerStatus::getNodeId).collect(Collectors.toSet());
    }

    @Override
    public Subscription addFailureListener(Consumer<WorkerStatus> listener) {
      return () -> {};
    }

    @Override
    public long getDeclaredFailureCount() {
      return 0;
    }

    @Override
    public void reportSuspect(String nodeId, String reason) {
      throw new AssertionError(reason);
    }
  }

  @Test
  void aResumedRoundDeletesNoCopyOnWhichALaterRoundHasRelied(@TempDir Path directory)
      throws SQLException {
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2))) {
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE t AS SELECT * FROM generate_series(1, 1000) g(i)");
      }
      Coordinator coordinator = cluster.getCoordinator("coordinator-0");
      CatalogState state = coordinator.getCatalog().getLocalState();
      StoredLoad load = state.tables().get("t").loads().getFirst();
      Membership membership = new FixedMembership(coordinator.getMembership().getWorkers());
      cluster.killNode("coordinator-0");
      Transport transport = cluster.getNode("worker-0").getTransport();

      List<Runnable> deletions = new ArrayList<>();
      for (String holderId : cluster.getWorkerIds()) {
        MaintenanceRound round = new MaintenanceRound(transport, membership);
        ReplicaMap map =
            ReplicaMaps.createMap(
                Collections.nCopies(state.placement().getBucketCount(), List.of(holderId)));
        SurplusCopies copies =
            new SurplusCopies(load, map, round.fetchInventory(membership.getWorkers()));
        deletions.add(() -> copies.deleteCopies(round));
      }
      deletions.reversed().forEach(Runnable::run);

      assertThat(
              ClusterInventory.fetch(transport, membership, membership.getWorkers())
                  .getBuckets("worker-1", load.loadId()))
          .isEqualTo(load.buckets());
    }
  }
}

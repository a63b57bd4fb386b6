package dev.trivet.cluster;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;

import dev.trivet.catalog.CatalogState;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.ListInventory;
import dev.trivet.storage.StorageMessages.SectionSource;
import dev.trivet.storage.StoredLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Expected failures of repair and error reporting. */
class OpenStorageBugsTest extends LoadFixture {
  private static final String DATA_FILE_PATTERN = ".*/loads/.*\\.data";

  /** The trailer, and the last byte of the directory. */
  private static final int REMOVED_BYTES = 21;

  /** Keeps the default failure timeout, because no test needs a node to be declared down. */
  @BeforeEach
  void startClusterWithLoad() {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
    tableId = createTable(COORDINATOR, "t");
    commitLoad(0);
  }

  @Test
  void repairRestoresASectionAfterBothDirectoriesAreDamaged() throws IOException {
    StoredLoad load = getState().getStoredLoads().values().iterator().next();
    int firstBucket = load.buckets().stream().min().orElseThrow();
    cluster.getWorkerIds().forEach(cluster::killNode);
    for (String workerId : cluster.getWorkerIds()) {
      Path file = listFiles(workerId, DATA_FILE_PATTERN).getFirst();
      byte[] bytes = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(bytes, bytes.length - REMOVED_BYTES));
    }
    cluster.getWorkerIds().forEach(cluster::startNode);
    waitForConnection("worker-1", "worker-0");
    CopySections request =
        new CopySections(
            load.loadId(), List.of(new SectionSource(firstBucket, cluster.getWorkerIds())));
    Transport transport = cluster.getNode("worker-1").getTransport();

    assertBugShows(
        6,
        "worker-0=the node does not store the section.*worker-1=the node does not store the section",
        () -> Futures.await(transport.call("worker-1", request)));
  }

  /** A restarted worker serves reads only after it has received its peers' addresses. */
  private void waitForConnection(String sourceId, String targetId) {
    Transport transport = cluster.getNode(sourceId).getTransport();
    InProcessCluster.waitUntil(
        sourceId + " is connected to " + targetId,
        () ->
            transport.hasAddress(targetId)
                && cluster.getNode(targetId).getTransport().hasAddress(sourceId)
                && Futures.await(
                    transport
                        .call(targetId, new ListInventory())
                        .handle((_, error) -> error == null)));
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}

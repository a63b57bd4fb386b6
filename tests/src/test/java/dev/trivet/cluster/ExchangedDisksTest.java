package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangedDisksTest extends MountFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workerRestartsAndFindsItsFilesAfterItsDisksExchangeDirectories(boolean hasAcceptedDisks)
      throws Exception {
    startWithMountedDisks(2, 2);
    insertRows();
    cluster.killNode("worker-0");
    List<Path> roots = cluster.getConfig("worker-0").dataDirectories();
    Files.move(roots.getFirst(), roots.getFirst().resolveSibling("first-disk"));
    // Both directories resolve through one link, so that they are exchanged atomically.
    Path mounts = roots.getFirst().resolveSibling("mounts");
    linkDisks(mounts.resolveSibling("original"), "first-disk", DISK);
    linkDisks(mounts.resolveSibling("exchanged"), DISK, "first-disk");
    mountFileSystem(mounts, "original");
    mountFileSystem(roots.getFirst(), "mounts/0");
    mountFileSystem(roots.getLast(), "mounts/1");
    restartNode("worker-0");
    // The worker has accepted both disks once it has stored a load.
    executeSql("CREATE TABLE other AS SELECT 1 AS id");
    // No repair can replace the files.
    cluster.killNode("worker-1");

    if (hasAcceptedDisks) {
      mountFileSystem(mounts, "exchanged");
    } else {
      cluster.killNode(COORDINATOR);
      cluster.killNode("worker-0");
      cluster.startNode("worker-0");
      mountFileSystem(mounts, "exchanged");
      cluster.startNode(COORDINATOR);
    }

    InProcessCluster.waitUntil(
        "worker-0 requests its restart", cluster.getNode("worker-0").getRestartRequest()::isDone);
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    InProcessCluster.waitUntil(
        "worker-0 accepts both disks",
        () -> cluster.getWorker("worker-0").getStorage().listInventory().space().hasAllDisks());
    assertThat(cluster.getNode("worker-0").getRestartRequest()).isNotDone();
    try (var snapshot = openSnapshot(COORDINATOR)) {
      assertThat(scanRows(snapshot, "worker-0")).hasSize(100_000);
    }
  }

  @Test
  void disksAreAcceptedIfTheyExchangeDirectoriesOneAfterTheOther() throws Exception {
    startWithMountedDisks(2, 2);
    insertRows();
    cluster.killNode("worker-0");
    List<Path> roots = cluster.getConfig("worker-0").dataDirectories();
    Files.move(roots.getFirst(), roots.getFirst().resolveSibling("first-disk"));
    mountFileSystem(roots.getFirst(), "first-disk");
    restartNode("worker-0");
    cluster.killNode("worker-0");

    mountFileSystem(roots.getFirst(), DISK);
    mountFileSystem(roots.getLast(), PARENT);
    restartNode("worker-0");
    assertThat(getDiskStatus("worker-0").refusals()).hasSize(1);
    cluster.killNode("worker-0");
    mountFileSystem(roots.getLast(), "first-disk");
    restartNode("worker-0");

    assertThat(getDiskStatus("worker-0").refusals()).isEmpty();
    waitForExactlyTwoCopies();
  }

  private static void linkDisks(Path linkDirectory, String... diskNames) throws Exception {
    Files.createDirectory(linkDirectory);
    for (int index = 0; index < diskNames.length; index++) {
      Files.createSymbolicLink(
          linkDirectory.resolve(Integer.toString(index)),
          linkDirectory.resolveSibling(diskNames[index]));
    }
  }
}

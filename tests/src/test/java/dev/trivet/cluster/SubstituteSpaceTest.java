package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.node.NodeConfig.Timing;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** One disk of worker-0 is absent and the other is full. All its copies would fill the others. */
class SubstituteSpaceTest extends MountFixture {
  private static final List<String> SUBSTITUTE_IDS = List.of("worker-1", "worker-2");

  /** With half as much again, a substitute is 96% full. */
  private static final double USED_FRACTION = 0.64;

  @Test
  void diskThatReturnsWithinTheReplacementDelayCostsNoRetainedRows() throws Exception {
    startWithAbsentDisk(Duration.ofHours(1), 200_000, 20_000);
    assertSubstitutesKeepRetainedRows();

    cluster.getNode("worker-0").getDisks().getFirst().setFault(DiskFault.NONE);
    mountFileSystem(listMountPoints().getFirst(), DISK);
    cluster.waitUntilReady();
    executeSql("UNDROP TABLE dropped");
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows("SELECT count(DISTINCT note) FROM dropped", "20000");
    }
  }

  @Test
  void copiesOfRetainedRowsReleaseNoneAfterTheReplacementDelay() throws Exception {
    startWithAbsentDisk(Duration.ofMillis(1), 20_000, 200_000);
    waitUntilLiveLoadsHaveTwoCopies();
    assertSubstitutesKeepRetainedRows();
  }

  @Test
  void liveRowsGetTwoCopiesAfterTheReplacementDelay() throws Exception {
    startWithAbsentDisk(Duration.ofMillis(1), 200_000, 20_000);
    waitUntilLiveLoadsHaveTwoCopies();
    assertSubstitutesKeepRetainedRows();
  }

  @Test
  void repairThatLacksSpaceNamesTheCauseAndResumesAfterARelease() throws Exception {
    startWithAbsentDisk(Duration.ofMillis(1), 100_000, 200_000, 0.95);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      String warnings =
          "SELECT 1 FROM system.placement_warnings"
              + " WHERE message LIKE 'the repair%are full%trivet.release_retained_data%'";
      InProcessCluster.waitUntil("repair waits", () -> !client.selectRows(warnings).isEmpty());
      assertSubstitutesKeepRetainedRows();

      client.execute("CALL trivet.release_retained_data(now())");

      waitUntilLiveLoadsHaveTwoCopies();
    }
  }

  private void startWithAbsentDisk(Duration replacementDelay, int liveRowCount, int droppedRowCount)
      throws Exception {
    startWithAbsentDisk(replacementDelay, liveRowCount, droppedRowCount, USED_FRACTION);
  }

  private void startWithAbsentDisk(
      Duration replacementDelay, int liveRowCount, int droppedRowCount, double usedFraction)
      throws Exception {
    Timing timing = InProcessOptions.QUICK_START;
    startWithMountedDisks(
        InProcessOptions.ofWorkers(3)
            .withDiskCounts(2, 2, 2)
            .withTiming(
                new Timing(
                    timing.heartbeatInterval(),
                    timing.failureTimeout(),
                    timing.maintenanceInterval(),
                    replacementDelay,
                    timing.leaseTimeout())));
    InProcessCluster.waitUntil(
        "no worker is replaced", () -> getState().placement().replacedNodeIds().isEmpty());
    String template =
        "CREATE TABLE %s AS SELECT md5(i::text) AS note FROM generate_series(1, %d) s(i)";
    executeSql(template.formatted("live", liveRowCount));
    executeSql(template.formatted("dropped", droppedRowCount));
    executeSql("DROP TABLE dropped");
    waitForExactlyTwoCopies();
    for (String workerId : SUBSTITUTE_IDS) {
      List<Disk> disks = cluster.getNode(workerId).getDisks();
      long usedBytes = disks.stream().mapToLong(disk -> disk.listFileSizes().sum()).sum();
      disks.forEach(disk -> disk.setCapacityBytes((long) (usedBytes / usedFraction / 2)));
    }
    cluster.getNode("worker-0").getDisks().getFirst().setFault(DiskFault.FULL);
    mountFileSystem(listMountPoints().getFirst(), PARENT);
    InProcessCluster.waitUntil(
        "worker-0 has no intact section",
        () -> listStoredSections().stream().noneMatch(section -> section.startsWith("worker-0")));
  }

  private void assertSubstitutesKeepRetainedRows() {
    InProcessCluster.waitUntil(
        "a substitute has under 20% free, or the rows are released",
        () ->
            getState().retention().listDroppedTables().isEmpty()
                || SUBSTITUTE_IDS.stream()
                    .map(id -> cluster.getWorker(id).getStorage().listInventory().space())
                    .anyMatch(space -> space.computeShortageBytes(0.2) > 0));
    AtomicInteger roundCount = new AtomicInteger();
    cluster
        .getNode("worker-1")
        .getTransport()
        .setRequestInterceptor(
            request -> roundCount.addAndGet(request instanceof BeginRound ? 1 : 0));
    InProcessCluster.waitUntil("five rounds have ended", () -> roundCount.get() > 5);
    assertThat(getState().retention().listDroppedTables()).hasSize(1);
  }

  private void waitUntilLiveLoadsHaveTwoCopies() {
    InProcessCluster.waitUntil(
        "both substitutes store all live sections",
        () -> {
          Set<String> sections = listStoredSections();
          return getState().getLiveLoads().values().stream()
              .allMatch(load -> hasTwoCopies(load, sections));
        });
  }

  private static boolean hasTwoCopies(StoredLoad load, Set<String> sections) {
    return load.buckets().stream()
        .allMatch(
            bucket ->
                SUBSTITUTE_IDS.stream()
                    .allMatch(id -> sections.contains(id + " " + load.loadId() + " " + bucket)));
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}

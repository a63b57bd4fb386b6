package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.catalog.Table;
import dev.trivet.io.Clock;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.Deletions;
import dev.trivet.storage.FileInventory;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.Inventory;
import dev.trivet.storage.StorageMessages.LoadInventory;
import dev.trivet.storage.StorageMessages.SectionSource;
import dev.trivet.storage.StoredLoad;
import dev.trivet.storage.TableStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the leader's plans on a model of the workers' files, in which no copy may exceed a disk. */
class MoveSpaceTest {
  private static final long SECTION_BYTES = 1000;
  private static final int BUCKET_COUNT = 32;
  private static final int MAX_ROUND_COUNT = 200;

  private record DataFile(String nodeId, long loadId, BucketSet buckets, long bytes) {
    long getLiveBytes() {
      return buckets.size() * SECTION_BYTES;
    }

    FileInventory createInventory() {
      long liveBytes = getLiveBytes();
      return new FileInventory(buckets, liveBytes, liveBytes < 0.9 * bytes ? bytes - liveBytes : 0);
    }
  }

  private final List<DataFile> files = new ArrayList<>();
  private final Map<Long, ReplicaMap> mapsByLoad = new TreeMap<>();
  private final Map<String, Long> capacityBytesByNode = new TreeMap<>();
  private final Set<String> laggingIds = new HashSet<>();
  private Placement placement = Placement.create(createNodes(3));

  @ParameterizedTest
  @CsvSource({"1, 6", "7, 6", "1, 5", "7, 5", "7, 4"})
  void addedWorkersFreeTheSpaceOfFullOnes(int loadCount, int workerCount) {
    storeLoads(loadCount, 0.97);
    resizeCluster(workerCount);
    assertMoveIsComplete();
    assertThat(files).allMatch(file -> file.createInventory().unusedBytes() == 0);
  }

  @Test
  void retirementThatDoesNotFitLeavesFreeSpaceAndCanBeUndone() {
    storeLoads(5, 0.73);
    resizeCluster(2);
    assertThat(files).anyMatch(file -> file.nodeId.equals("w2"));
    assertThat(laggingIds).isEmpty();
    capacityBytesByNode.forEach(
        (nodeId, bytes) -> assertThat(getFreeBytes(nodeId)).isGreaterThanOrEqualTo(bytes / 5));
    resizeCluster(3);
    assertMoveIsComplete();
  }

  @Test
  void retirementThatFitsMayUseTheReserve() {
    storeLoads(5, 0.6);
    resizeCluster(2);
    assertMoveIsComplete();
  }

  @Test
  void repairOfLostCopiesMayUseAllSpace() {
    storeLoads(5, 0.65);
    files.removeIf(file -> file.nodeId.equals("w2"));
    capacityBytesByNode.remove("w2");
    resizeCluster(2);
    assertMoveIsComplete();
  }

  @Test
  void secondHostGetsItsCopiesAlthoughTheyUseTheReserve() {
    placement = Placement.create(createNodes(2));
    storeLoads(5, 0.99);
    changeNodes(
        Stream.concat(
                createNodes(2).stream(), Stream.of(new Placement.Node("other", "other-host", 2)))
            .toList());
    assertMoveIsComplete();
  }

  @Test
  void replacementOfADeadWorkerRelievesTheFullOnes() {
    storeLoads(1, 0.65);
    files.removeIf(file -> file.nodeId.equals("w2"));
    capacityBytesByNode.remove("w2");
    resizeCluster(2);
    resizeCluster(3);
    ExpectedFailure.assertBugShows(
        411,
        "free bytes.*to be greater than",
        () ->
            assertThat(getFreeBytes("w0"))
                .as("free bytes")
                .isGreaterThan(capacityBytesByNode.get("w0") / 10));
  }

  private static List<Placement.Node> createNodes(int workerCount) {
    return IntStream.range(0, workerCount)
        .mapToObj(index -> new Placement.Node("w" + index, "host", 1))
        .toList();
  }

  private void assertMoveIsComplete() {
    assertThat(laggingIds).isEmpty();
    assertThat(mapsByLoad.values())
        .allMatch(map -> ReplicaMaps.listReplicas(map).equals(placement.replicas()));
  }

  private void storeLoads(int loadCount, double usedFraction) {
    for (long loadId = 1; loadId <= loadCount; loadId++) {
      mapsByLoad.put(loadId, ReplicaMaps.createMap(placement.replicas()));
      for (String nodeId : placement.getNodeIds()) {
        addFile(
            nodeId,
            loadId,
            IntStream.range(0, BUCKET_COUNT)
                .filter(bucket -> placement.getReplicas(bucket).contains(nodeId)));
      }
    }
    for (String nodeId : placement.getNodeIds()) {
      capacityBytesByNode.put(nodeId, (long) (getUsedBytes(nodeId) / usedFraction));
    }
  }

  private void addFile(String nodeId, long loadId, IntStream buckets) {
    BucketSet bucketSet = BucketSet.of(buckets);
    files.add(new DataFile(nodeId, loadId, bucketSet, bucketSet.size() * SECTION_BYTES));
  }

  private long getUsedBytes(String nodeId) {
    return files.stream()
        .filter(file -> file.nodeId.equals(nodeId))
        .mapToLong(DataFile::bytes)
        .sum();
  }

  private long getFreeBytes(String nodeId) {
    return capacityBytesByNode.get(nodeId) - getUsedBytes(nodeId);
  }

  private void resizeCluster(int workerCount) {
    changeNodes(createNodes(workerCount));
  }

  /** Changes the placement, and runs rounds until one changes nothing. */
  private void changeNodes(List<Placement.Node> nodes) {
    placement = placement.withNodes(nodes);
    long capacityBytes = capacityBytesByNode.get("w0");
    placement
        .getNodeIds()
        .forEach(nodeId -> capacityBytesByNode.putIfAbsent(nodeId, capacityBytes));
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<DataFile> oldFiles = List.copyOf(files);
      Set<Long> movingIds = runRepairs();
      deleteSurplusSections(movingIds);
      if (movingIds.isEmpty() && files.equals(oldFiles)) {
        return;
      }
    }
    throw new AssertionError("sections still move after " + MAX_ROUND_COUNT + " rounds");
  }

  /** Returns the loads whose plans were not empty. */
  private Set<Long> runRepairs() {
    CatalogSnapshot snapshot = createSnapshot();
    ClusterInventory inventory = createInventory();
    MoveSpace space = new MoveSpace(snapshot, inventory);
    TemporaryMoves temporaryMoves = new TemporaryMoves(snapshot, inventory, space, Set.of());
    MoveThrottle throttle = new MoveThrottle(Clock.getSystemClock(), Duration.ofDays(1));
    Set<Long> movingIds = new HashSet<>();
    laggingIds.clear();
    for (StoredLoad load : snapshot.getTable(1).loads()) {
      ReplicaMap map = mapsByLoad.get(load.loadId());
      RepairPlan plan =
          new RepairPlan(
              load, map, placement, inventory, Set.of(), throttle, space, temporaryMoves);
      laggingIds.addAll(plan.getLaggingNodeIds());
      if (!plan.isEmpty()) {
        movingIds.add(load.loadId());
        plan.getCopies().getCopies().forEach(this::copySections);
        mapsByLoad.put(load.loadId(), plan.getRepairedMap((_, _) -> true));
      }
    }
    return movingIds;
  }

  private void copySections(String nodeId, CopySections request) {
    addFile(nodeId, request.loadId(), request.sections().stream().mapToInt(SectionSource::bucket));
    assertThat(getFreeBytes(nodeId)).as("free bytes of " + nodeId).isNotNegative();
  }

  /** Also rewrites the sparse files that fit. */
  private void deleteSurplusSections(Set<Long> movingIds) {
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      ReplicaMap map = mapsByLoad.get(file.loadId);
      BucketSet buckets =
          movingIds.contains(file.loadId)
              ? file.buckets
              : BucketSet.of(
                  file.buckets.stream()
                      .filter(bucket -> map.getReplicas(bucket).contains(file.nodeId)));
      FileInventory remaining =
          new DataFile(file.nodeId, file.loadId, buckets, file.bytes).createInventory();
      boolean hasSpace =
          FileInventory.computeRewriteSpace(remaining.liveBytes()) <= getFreeBytes(file.nodeId);
      long bytes = file.bytes - (hasSpace ? remaining.unusedBytes() : 0);
      files.set(index, new DataFile(file.nodeId, file.loadId, buckets, bytes));
    }
    files.removeIf(file -> file.buckets.size() == 0);
  }

  private CatalogSnapshot createSnapshot() {
    BucketSet buckets = BucketSet.of(IntStream.range(0, BUCKET_COUNT));
    List<StoredLoad> loads = new ArrayList<>();
    mapsByLoad.forEach(
        (loadId, map) ->
            loads.add(
                new StoredLoad(loadId, 100, buckets, map.id(), BUCKET_COUNT * SECTION_BYTES)));
    Table table =
        Table.createEmpty(1, "t", Deletions.LAYOUT)
            .withLoads(loads, TableStatistics.createEmpty(Deletions.LAYOUT.getTypes()));
    return new CatalogSnapshot(
        CatalogSnapshot.of(placement, List.of(), List.of())
            .getState()
            .replaceTables(List.of(table), List.copyOf(mapsByLoad.values())),
        () -> {});
  }

  private ClusterInventory createInventory() {
    Map<String, Map<Long, BucketSet>> loadsByNode = new TreeMap<>();
    Map<String, Inventory> replies = new TreeMap<>();
    for (String nodeId : capacityBytesByNode.keySet()) {
      List<LoadInventory> loads =
          mapsByLoad.keySet().stream().map(loadId -> describeLoad(nodeId, loadId)).toList();
      loadsByNode.put(nodeId, new HashMap<>());
      loads.forEach(load -> loadsByNode.get(nodeId).put(load.loadId(), load.buckets()));
      replies.put(
          nodeId, new Inventory(loads, List.of(), CatalogHistory.EMPTY, getFreeBytes(nodeId)));
    }
    return new ClusterInventory(loadsByNode, replies, Map.of());
  }

  private LoadInventory describeLoad(String nodeId, long loadId) {
    List<FileInventory> inventories =
        files.stream()
            .filter(file -> file.nodeId.equals(nodeId) && file.loadId == loadId)
            .map(DataFile::createInventory)
            .toList();
    return new LoadInventory(
        loadId,
        BucketSet.of(inventories.stream().flatMapToInt(file -> file.buckets().stream())),
        BucketSet.of(IntStream.empty()),
        false,
        false,
        inventories.stream().mapToLong(FileInventory::liveBytes).sum(),
        inventories);
  }
}

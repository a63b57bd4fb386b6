package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.catalog.Table;
import dev.trivet.io.Clock;
import dev.trivet.io.Sizing;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the leader's plans on a model of the workers' files. */
@ParameterizedClass(name = "hasHoles = {0}")
@ValueSource(booleans = {true, false})
class MoveSpaceTest {
  private static final Sizing SIZING = new Sizing(48 << 20, 1);
  private static final long SECTION_BYTES = 1000;
  private static final int BUCKET_COUNT = 32;
  private static final int MAX_ROUND_COUNT = 200;
  private static final int UNWRITABLE_ROUND_COUNT = 12;

  /** Its first bucket is as large as all others together. */
  private static final long SKEWED_LOAD_ID = 100;

  /** {@code unusedBytes} are those of deleted sections that no hole has freed. */
  private record DataFile(String nodeId, long loadId, BucketSet buckets, long unusedBytes) {
    long getBytes() {
      return streamSectionBytes(loadId, buckets).sum() + unusedBytes;
    }

    boolean isSparse() {
      return unusedBytes > 0.1 * getBytes();
    }

    FileInventory createInventory() {
      return new FileInventory(
          buckets,
          streamSectionBytes(loadId, buckets).toArray(),
          false,
          isSparse() ? unusedBytes : 0);
    }
  }

  /** Whether the file system can punch holes. {@code SectionEraserTest} shows their effect. */
  @Parameter boolean hasHoles;

  private final List<DataFile> files = new ArrayList<>();
  private final Map<Long, ReplicaMap> mapsByLoad = new TreeMap<>();
  private final Map<String, Long> capacityBytesByNode = new TreeMap<>();
  private final Set<String> laggingIds = new HashSet<>();
  private final Set<String> downIds = new HashSet<>();
  private final Map<String, Integer> failedRoundsByNode = new HashMap<>();
  private int roundNumber;

  /** The lowest that any copy has left on its target. */
  private double minFreeFraction = 1;

  /**
   * Whether the repair of a single section may exceed a disk, by which the leader finds that it
   * needs a substitute. Any other such copy fails the test.
   */
  private boolean mayFailCopies;

  /** Whether only a later round's inventory confirms a copy, as for one that outlasts its round. */
  private boolean defersConfirmation;

  private Placement placement = Placement.create(createNodes(3));

  @ParameterizedTest
  @CsvSource({"1, 6", "7, 6", "1, 5", "7, 5", "7, 4"})
  void addedWorkersFreeTheSpaceOfFullOnes(int loadCount, int workerCount) {
    storeLoads(loadCount, 0.97);
    resizeCluster(workerCount);
    assertMoveIsComplete();
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "7, 6", "1, 5", "7, 5", "7, 4"})
  void addedWorkersFreeTheSpaceOfUnboundedFiles(int loadCount, int workerCount) {
    storeLoads(loadCount, 0.97);
    mergeFiles();
    resizeCluster(workerCount);
    assertMoveIsComplete();
  }

  /** Bug 2890. */
  @ParameterizedTest
  @CsvSource({
    "1, 6, 0.9",
    "1, 5, 0.9",
    "1, 5, 0.8",
    "1, 6, 0.97",
    "1, 5, 0.97",
    "7, 6, 0.97",
    "7, 5, 0.97",
    "7, 4, 0.97"
  })
  void temporaryMovesEndIfALaterRoundConfirmsTheirCopies(
      int loadCount, int workerCount, double usedFraction) {
    defersConfirmation = true;
    storeLoads(loadCount, usedFraction);
    mergeFiles();
    resizeCluster(workerCount);
    assertMoveIsComplete();
  }

  /** Bug 3101. */
  @ParameterizedTest
  @CsvSource({"6, 0.9, 0.2", "5, 0.8, 0.15"})
  void temporaryMovesLeaveSpaceForLoadsIfFilesCanTakeTurns(
      int workerCount, double usedFraction, double expectedFreeFraction) {
    defersConfirmation = true;
    storeLoads(1, usedFraction);
    mergeFiles();
    resizeCluster(workerCount);
    assertMoveIsComplete();
    assertThat(minFreeFraction).isGreaterThan(expectedFreeFraction);
  }

  @Test
  void temporaryMovesLeaveSpaceForLoadsIfOneFileNeedsThatSpace() {
    defersConfirmation = true;
    storeLoads(1, 0.97);
    mergeFiles();
    resizeCluster(5);
    assertMoveIsComplete();
    if (hasHoles) {
      assertThat(minFreeFraction).isGreaterThan(0.15);
    } else {
      ExpectedFailure.assertBugShows(
          3101, "to be greater than", () -> assertThat(minFreeFraction).isGreaterThan(0.15));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 0.65", "3, 5, 0.65", "3, 5, 0.73", "5, 1, 0.64"})
  void replacementFreesTheSpaceOfUnboundedFiles(
      int workerCount, int loadCount, double usedFraction) {
    placement = Placement.create(createNodes(workerCount));
    storeLoads(loadCount, usedFraction);
    mergeFiles();
    mayFailCopies = usedFraction > 2.0 / 3;
    replaceLastWorker();
    assertMoveIsComplete();
  }

  /** The only worker with space already has the other copy of too many sections. */
  @Test
  void unboundedFilesAreFreedAlthoughNoSubstituteHasSpace() {
    storeLoads(2, 0.73);
    mergeFiles();
    mayFailCopies = true;
    replaceLastWorker();
    assertTwoCopies();
    if (hasHoles) {
      assertMoveIsComplete();
    } else {
      ExpectedFailure.assertBugShows(1411, "sparse files", this::assertMoveIsComplete);
    }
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

  @ParameterizedTest
  @CsvSource({"1, 0.65", "2, 0.73", "5, 0.65", "5, 0.73"})
  void replacementOfADeadWorkerRelievesTheFullOnes(int loadCount, double usedFraction) {
    storeLoads(loadCount, usedFraction);
    mayFailCopies = usedFraction > 2.0 / 3;
    replaceLastWorker();
    assertMoveIsComplete();
    capacityBytesByNode.forEach(
        (nodeId, bytes) -> assertThat(getFreeBytes(nodeId)).isGreaterThan(bytes / 10));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "5, false", "5, true"})
  void hostGetsItsCopiesIfItsWorkersReturnOneAfterTheOther(int loadCount, boolean isReplaced) {
    storeLoadsOnOneHost(loadCount, 0.6);
    mayFailCopies = true;
    downIds.add("w3");
    placement = placement.withReplacedNodes(isReplaced ? downIds : Set.of());
    IntStream.range(0, UNWRITABLE_ROUND_COUNT / 2).forEach(_ -> runRound());
    downIds.clear();
    placement = placement.withReplacedNodes(downIds);
    runRounds();
    assertMoveIsComplete();
  }

  @Test
  void secondHostGetsItsCopiesAlthoughAHolderIsRetiring() {
    storeLoadsOnOneHost(5, 0.99);
    changeNodes(placement.nodes().subList(1, 4));
    assertMoveIsComplete();
  }

  @Test
  void replacementAmongFiveWorkersEnds() {
    placement = Placement.create(createNodes(5));
    storeLoads(1, 0.64);
    replaceLastWorker();
    assertMoveIsComplete();
  }

  @Test
  void fileThatFillsMostOfEveryDiskIsFreed() {
    storeLoads(1, 0.73);
    mayFailCopies = true;
    replaceLastWorker();
    assertMoveIsComplete();
  }

  @Test
  void replacementOfANearlyFullWorkerRestoresTwoCopies() {
    storeLoads(5, 0.9);
    mayFailCopies = true;
    files.removeIf(file -> file.nodeId.equals("w2"));
    capacityBytesByNode.remove("w2");
    resizeCluster(2);
    placement = placement.withNodes(createNodes(3));
    capacityBytesByNode.put("w2", capacityBytesByNode.get("w0"));
    IntStream.range(0, MAX_ROUND_COUNT).forEach(_ -> runRound());
    assertTwoCopies();
    // The repair has left no room for any rewrite, so without holes a section keeps its substitute.
    if (hasHoles) {
      assertMoveIsComplete();
    }
  }

  @Test
  void moveOfASkewedBucketWaitsForItsOwnSize() {
    storeLoads(LongStream.of(SKEWED_LOAD_ID), 0.5);
    String holderId = placement.getReplicas(0).getFirst();
    changeNodes(
        placement.nodes().stream().filter(node -> !node.nodeId().equals(holderId)).toList());
    assertThat(describeLoad(holderId, SKEWED_LOAD_ID).buckets().stream()).containsExactly(0);
  }

  @Test
  void emptiedRetiringWorkerLagsWhileAPinnedLoadHasOneCopy() {
    storeLoads(1, 0.1);
    files.removeIf(file -> file.nodeId.equals("w2"));
    placement = placement.withNodes(createNodes(2));
    CatalogSnapshot snapshot = createSnapshot();
    StoredLoad load = snapshot.getTable(1).loads().getFirst();
    ClusterInventory inventory = createInventory();
    PinnedRepairPlan plan =
        new PinnedRepairPlan(
            new PinnedLoads.PinnedLoad(load.loadId(), load.buckets(), load.replicaMapId()),
            mapsByLoad.get(load.loadId()),
            true,
            placement,
            inventory,
            Set.of(),
            new MoveSpace(snapshot, inventory, List.of()));
    assertThat(plan.getLaggingNodeIds()).contains("w2");
  }

  @Test
  void secondHostGetsItsCopiesWithoutTheThrottle() {
    storeLoadsOnOneHost(1, 0.1);
    CatalogSnapshot snapshot = createSnapshot();
    ClusterInventory inventory = createInventory();
    MoveThrottle throttle = new MoveThrottle(Clock.getSystemClock(), Duration.ZERO);
    assertThat(throttle.tryReserve(placement.getNodeIds(), Integer.MAX_VALUE)).isTrue();
    RepairPlan plan =
        RepairPlan.planLoads(
                snapshot,
                inventory,
                Set.of(),
                Set.of(),
                throttle,
                new MoveSpace(snapshot, inventory, List.of()))
            .get(1L);
    assertThat(ReplicaMaps.listReplicas(plan.getRepairedMap((_, _) -> true)))
        .isEqualTo(placement.replicas());
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void runningCopyIsNotOrderedAgainAndKeepsItsSpace(boolean isRepair) {
    storeLoads(1, 0.7);
    String targetId = isRepair ? "w2" : "w3";
    files.removeIf(file -> file.nodeId.equals(targetId));
    placement = placement.withNodes(createNodes(isRepair ? 3 : 4));
    capacityBytesByNode.putIfAbsent(targetId, capacityBytesByNode.get("w0"));
    CatalogSnapshot snapshot = createSnapshot();
    ClusterInventory inventory = createInventory();
    MoveThrottle throttle = new MoveThrottle(Clock.getSystemClock(), Duration.ofDays(1));
    List<CopyPlan.Copy> copies =
        RepairPlan.planLoads(
                snapshot,
                inventory,
                Set.of(),
                Set.of(),
                throttle,
                new MoveSpace(snapshot, inventory, List.of()))
            .get(1L)
            .getCopies()
            .listCopies();
    assertThat(copies).isNotEmpty();

    MoveSpace space = new MoveSpace(snapshot, inventory, copies);
    RepairPlan plan =
        RepairPlan.planLoads(snapshot, inventory, Set.of(), Set.of(), throttle, space).get(1L);
    assertThat(plan.getCopies().listCopies()).isEmpty();
    assertThat(plan.isEmpty()).isFalse();
    assertThat(plan.canChangeMap()).isFalse();
    assertThat(plan.getLaggingNodeIds(Set.of())).contains(targetId);
    assertThat(space.hasSpace(List.of(targetId), getFreeBytes(targetId) / 2)).isFalse();
  }

  private static LongStream streamSectionBytes(long loadId, BucketSet buckets) {
    return buckets.stream()
        .mapToLong(
            bucket ->
                loadId == SKEWED_LOAD_ID && bucket == 0
                    ? (BUCKET_COUNT - 1) * SECTION_BYTES
                    : SECTION_BYTES);
  }

  /** Release 4b242d6e wrote one file for each load and worker, whatever its size. */
  private void mergeFiles() {
    List<DataFile> mergedFiles =
        files.stream()
            .map(
                file ->
                    new DataFile(
                        file.nodeId,
                        file.loadId,
                        describeLoad(file.nodeId, file.loadId).buckets(),
                        0))
            .distinct()
            .toList();
    files.clear();
    files.addAll(mergedFiles);
  }

  /** The worker dies and is retired. An empty one is added after the repair. */
  private void replaceLastWorker() {
    List<String> nodeIds = placement.getNodeIds();
    files.removeIf(file -> file.nodeId.equals(nodeIds.getLast()));
    capacityBytesByNode.remove(nodeIds.getLast());
    resizeCluster(nodeIds.size() - 1);
    resizeCluster(nodeIds.size());
  }

  /** Stores all copies on w0 and w1. Their own fill {@code usedFraction} of w2 and w3. */
  private void storeLoadsOnOneHost(int loadCount, double usedFraction) {
    placement = Placement.create(createNodes(2));
    storeLoads(loadCount, 0.1);
    placement =
        Placement.create(
            IntStream.range(0, 4)
                .mapToObj(
                    index -> new Placement.Node("w" + index, index < 2 ? "host" : "other-host", 1))
                .toList());
    long capacityBytes = (long) (SECTION_BYTES * BUCKET_COUNT * loadCount / (2 * usedFraction));
    List.of("w2", "w3").forEach(nodeId -> capacityBytesByNode.put(nodeId, capacityBytes));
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
    assertThat(files).as("sparse files").noneMatch(DataFile::isSparse);
    assertTwoCopies();
  }

  private void assertTwoCopies() {
    assertThat(files.stream().mapToInt(file -> file.buckets.size()).sum())
        .as("stored copies")
        .isEqualTo(2 * BUCKET_COUNT * mapsByLoad.size());
    for (long loadId : mapsByLoad.keySet()) {
      assertThat(IntStream.range(0, BUCKET_COUNT)).noneMatch(bucket -> needsRepair(loadId, bucket));
    }
  }

  private void storeLoads(int loadCount, double usedFraction) {
    storeLoads(LongStream.rangeClosed(1, loadCount), usedFraction);
  }

  private void storeLoads(LongStream loadIds, double usedFraction) {
    for (long loadId : loadIds.toArray()) {
      mapsByLoad.put(loadId, ReplicaMaps.createMap(placement.replicas()));
    }
    for (String nodeId : placement.getNodeIds()) {
      BucketSet buckets =
          BucketSet.of(
              IntStream.range(0, BUCKET_COUNT)
                  .filter(bucket -> placement.getReplicas(bucket).contains(nodeId)));
      long usedBytes =
          mapsByLoad.keySet().stream()
              .mapToLong(loadId -> streamSectionBytes(loadId, buckets).sum())
              .sum();
      long capacityBytes = (long) (usedBytes / usedFraction);
      capacityBytesByNode.put(nodeId, capacityBytes);
      // The largest files are those of an empty disk.
      mapsByLoad
          .keySet()
          .forEach(loadId -> addFiles(nodeId, loadId, buckets.stream(), capacityBytes));
    }
  }

  /** With holes, even a single file of all {@code buckets} must not stall a move. */
  private void addFiles(String nodeId, long loadId, IntStream buckets, long freeBytes) {
    for (List<Integer> group :
        Groups.cutByWeight(
            buckets.boxed().toList(),
            bucket -> streamSectionBytes(loadId, BucketSet.of(IntStream.of(bucket))).sum(),
            hasHoles ? Long.MAX_VALUE : SIZING.getDataFileBytes(freeBytes))) {
      files.add(
          new DataFile(
              nodeId, loadId, BucketSet.of(group.stream().mapToInt(Integer::intValue)), 0));
    }
  }

  private long getUsedBytes(String nodeId) {
    return files.stream()
        .filter(file -> file.nodeId.equals(nodeId))
        .mapToLong(DataFile::getBytes)
        .sum();
  }

  private long getFreeBytes(String nodeId) {
    return capacityBytesByNode.get(nodeId) - getUsedBytes(nodeId);
  }

  private void resizeCluster(int workerCount) {
    changeNodes(createNodes(workerCount));
  }

  private void changeNodes(List<Placement.Node> nodes) {
    placement = placement.withNodes(nodes);
    long capacityBytes = capacityBytesByNode.get("w0");
    placement
        .getNodeIds()
        .forEach(nodeId -> capacityBytesByNode.putIfAbsent(nodeId, capacityBytes));
    runRounds();
  }

  /**
   * Runs rounds until none changes a file or has a plan, for longer than a failed copy has an
   * effect. Plans may remain only while the disks are too small for two copies.
   */
  private void runRounds() {
    boolean hasCapacity =
        capacityBytesByNode.values().stream().mapToLong(Long::longValue).sum()
            >= 2 * SECTION_BYTES * BUCKET_COUNT * mapsByLoad.size();
    int idleRoundCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<DataFile> oldFiles = List.copyOf(files);
      Set<Long> movingIds = runRound();
      boolean isIdle =
          files.equals(oldFiles) && (movingIds.isEmpty() || (mayFailCopies && !hasCapacity));
      idleRoundCount = isIdle ? idleRoundCount + 1 : 0;
      if (idleRoundCount > (mayFailCopies ? 2 * UNWRITABLE_ROUND_COUNT : 0)) {
        return;
      }
    }
    throw new AssertionError("sections still move after " + MAX_ROUND_COUNT + " rounds");
  }

  /** Returns the loads whose plans were not empty. */
  private Set<Long> runRound() {
    roundNumber++;
    failedRoundsByNode.values().removeIf(failed -> roundNumber - failed > UNWRITABLE_ROUND_COUNT);
    CatalogSnapshot snapshot = createSnapshot();
    ClusterInventory inventory = createInventory();
    MoveSpace space = new MoveSpace(snapshot, inventory, List.of());
    MoveThrottle throttle = new MoveThrottle(Clock.getSystemClock(), Duration.ofDays(1));
    Set<Long> movingIds = new HashSet<>();
    laggingIds.clear();
    RepairPlan.planLoads(
            snapshot, inventory, failedRoundsByNode.keySet(), Set.of(), throttle, space)
        .forEach(
            (loadId, plan) -> {
              laggingIds.addAll(plan.getLaggingNodeIds(Set.of()));
              if (!plan.isEmpty()) {
                movingIds.add(loadId);
                plan.getCopies()
                    .listCopies()
                    .forEach(copy -> copySections(copy.targetId(), copy.request()));
                mapsByLoad.put(
                    loadId,
                    plan.getRepairedMap(
                        (nodeId, bucket) ->
                            defersConfirmation
                                ? inventory.getBuckets(nodeId, loadId).contains(bucket)
                                : describeLoad(nodeId, loadId).buckets().contains(bucket)));
              }
            });
    deleteSurplusSections(movingIds);
    return movingIds;
  }

  private void copySections(String nodeId, CopySections request) {
    BucketSet copied = BucketSet.of(request.sections().stream().mapToInt(SectionSource::bucket));
    if (streamSectionBytes(request.loadId(), copied).sum() > getFreeBytes(nodeId)) {
      assertThat(mayFailCopies).as("a copy may exceed the disk of " + nodeId).isTrue();
      assertThat(request.sections())
          .as("the sections that exceed the disk of " + nodeId)
          .singleElement()
          .matches(section -> needsRepair(request.loadId(), section.bucket()));
      failedRoundsByNode.put(nodeId, roundNumber);
    } else {
      addFiles(nodeId, request.loadId(), copied.stream(), getFreeBytes(nodeId));
      minFreeFraction =
          Math.min(
              minFreeFraction, (double) getFreeBytes(nodeId) / capacityBytesByNode.get(nodeId));
    }
  }

  /** Returns whether a section has one copy, or all on one of several hosts. */
  private boolean needsRepair(long loadId, int bucket) {
    return files.stream()
            .filter(file -> file.loadId == loadId && file.buckets.contains(bucket))
            .map(
                file ->
                    placement.hasSeveralDomains()
                        ? placement.getFailureDomain(file.nodeId)
                        : file.nodeId)
            .distinct()
            .count()
        < 2;
  }

  /** Also rewrites the sparse files that fit. */
  private void deleteSurplusSections(Set<Long> movingIds) {
    files.replaceAll(file -> movingIds.contains(file.loadId) ? file : deleteSurplusSections(file));
    files.removeIf(file -> file.buckets.size() == 0);
    for (DataFile file : List.copyOf(files)) {
      long freeBytes = getFreeBytes(file.nodeId);
      if (file.isSparse() && file.getBytes() - file.unusedBytes <= 0.8 * freeBytes) {
        files.remove(file);
        addFiles(file.nodeId, file.loadId, file.buckets.stream(), freeBytes);
      }
    }
  }

  private DataFile deleteSurplusSections(DataFile file) {
    ReplicaMap map = mapsByLoad.get(file.loadId);
    BucketSet kept =
        BucketSet.of(
            file.buckets.stream().filter(bucket -> map.getReplicas(bucket).contains(file.nodeId)));
    long unusedBytes = file.getBytes() - streamSectionBytes(file.loadId, kept).sum();
    return new DataFile(file.nodeId, file.loadId, kept, hasHoles ? 0 : unusedBytes);
  }

  private CatalogSnapshot createSnapshot() {
    BucketSet buckets = BucketSet.of(IntStream.range(0, BUCKET_COUNT));
    List<StoredLoad> loads = new ArrayList<>();
    mapsByLoad.forEach(
        (loadId, map) ->
            loads.add(
                new StoredLoad(
                    loadId, 100, buckets, map.id(), streamSectionBytes(loadId, buckets).sum())));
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
    loadsByNode.keySet().removeAll(downIds);
    replies.keySet().removeAll(downIds);
    Map<String, Placement.Node> nodesById = new HashMap<>();
    replies.keySet().forEach(id -> nodesById.put(id, new Placement.Node(id, "host", 1)));
    placement.nodes().forEach(node -> nodesById.replace(node.nodeId(), node));
    return new ClusterInventory(loadsByNode, replies, Map.of(), nodesById);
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
        inventories.stream().mapToLong(FileInventory::getLiveBytes).sum(),
        inventories);
  }
}

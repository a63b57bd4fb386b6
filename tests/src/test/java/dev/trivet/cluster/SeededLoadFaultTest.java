package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.NetworkFault;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Strikes one node at a time while each coordinator loads and reads. {@code -DseedCount=100} runs
 * more schedules, and {@code -DfirstSeed=17} others.
 */
class SeededLoadFaultTest extends LoadFixture {
  private static final Logger LOG = LoggerFactory.getLogger(SeededLoadFaultTest.class);
  private static final int FAULT_COUNT = 3;

  private enum Fault {
    KILL,
    POWER_LOSS,
    EMPTY_DISK,
    OLD_DISK,
    PARTITION,
    INBOUND_CUT,
    OUTBOUND_CUT
  }

  private final AtomicInteger nextLoadIndex = new AtomicInteger();
  private final Set<Integer> acknowledged = new ConcurrentSkipListSet<>();
  private volatile boolean stopping;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAcknowledgedLoadIsSeenWholeAndOnce(int seed) throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(4).withCoordinatorCount(3));
    List<CompletableFuture<Void>> clients =
        cluster.getCoordinatorIds().stream()
            .map(id -> CompletableFuture.runAsync(() -> runClient(id), Thread::startVirtualThread))
            .toList();
    try {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      for (int i = 0; i < FAULT_COUNT; i++) {
        injectFault(random);
      }
    } finally {
      stopping = true;
    }
    Futures.awaitAll(clients);
    assertThat(acknowledged).hasSize(nextLoadIndex.get());
    waitForExactlyTwoCopies();
    cluster.killNode("worker-" + seed % 4);
    assertLoads(IntStream.range(0, nextLoadIndex.get()).toArray());
  }

  private void injectFault(Random random) throws IOException {
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    String nodeId = cluster.getNodeIds().get(random.nextInt(cluster.getNodeIds().size()));
    Set<String> otherIds = new HashSet<>(cluster.getNodeIds());
    otherIds.remove(nodeId);
    LOG.info("injecting {} on {}", fault, nodeId);
    if (fault == Fault.OLD_DISK) {
      cluster.killNode(nodeId);
      saveDisks(nodeId);
      restartNode(nodeId);
    }
    sleepRandomly(random, 300);
    switch (fault) {
      case KILL, EMPTY_DISK, OLD_DISK -> cluster.killNode(nodeId);
      case POWER_LOSS -> cluster.cutPower(List.of(nodeId));
      case PARTITION -> cluster.partitionNodes(Set.of(nodeId));
      case INBOUND_CUT ->
          cluster.setNetworkFault(nodeId, new NetworkFault(Set.of(), otherIds, false, 0));
      case OUTBOUND_CUT ->
          cluster.setNetworkFault(nodeId, new NetworkFault(otherIds, Set.of(), false, 0));
    }
    // Long enough, at times, for the node to be replaced or its leases to end.
    sleepRandomly(random, 3000);
    if (fault == Fault.EMPTY_DISK) {
      eraseDisks(nodeId);
    } else if (fault == Fault.OLD_DISK) {
      restoreDisks(nodeId);
    }
    cluster.healNetwork();
    if (!cluster.isRunning(nodeId)) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntilReady();
  }

  private void runClient(String coordinatorId) {
    do {
      int loadIndex = nextLoadIndex.getAndIncrement();
      InProcessCluster.waitUntil(
          "load " + loadIndex + " is acknowledged",
          () -> tryOperation(() -> commitLabeledLoad(coordinatorId, loadIndex)));
      var _ = tryOperation(() -> checkSnapshot(coordinatorId));
    } while (!stopping);
  }

  private void commitLabeledLoad(String coordinatorId, int loadIndex) {
    try (Transaction transaction = beginTransaction(coordinatorId)) {
      stageLoad(coordinatorId, transaction, loadIndex, "load " + loadIndex);
      transaction.commit();
      acknowledged.add(loadIndex);
    }
  }

  private void checkSnapshot(String coordinatorId) {
    Set<Integer> expected = Set.copyOf(acknowledged);
    try (CatalogSnapshot snapshot = openSnapshot(coordinatorId)) {
      long[] rows = scanRows(snapshot, "worker-0");
      int[] seen =
          Arrays.stream(rows).mapToInt(row -> (int) (row / ROWS_PER_LOAD)).distinct().toArray();
      assertThat(Arrays.stream(seen).boxed().collect(Collectors.toSet())).containsAll(expected);
      assertThat(rows).isEqualTo(getRows(seen));
    }
  }

  /** Returns false after an error that a fault explains. The final scan must succeed. */
  private static boolean tryOperation(Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.INTERNAL_ERROR) {
        throw e;
      }
      return false;
    }
  }

  private static void sleepRandomly(Random random, int maxMillis) {
    Clock.getSystemClock().sleep(Duration.ofMillis(random.nextInt(maxMillis)));
  }
}

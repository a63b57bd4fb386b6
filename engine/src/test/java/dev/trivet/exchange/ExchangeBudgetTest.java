package dev.trivet.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ExchangeBudgetTest {
  private static final int BUDGET_BYTES = 3_000_000;
  private static final int WORKER_COUNT = 8;
  private static final int BYTES_PER_LANE = 1_200_000;
  private static final List<ExchangeSpec> SPECS =
      List.of(
          new ExchangeSpec(
              1, List.of(new Field(DataType.TEXT, Domain.ANY)), new Routing.Gather(), new int[0]));

  private final AtomicLong acceptedBytes = new AtomicLong();
  private final List<Thread> senders = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1000, 12", "600000, 3"})
  void stalledExchangesStayWithinTheBudgetAndEndInAnyOrder(int rowBytes, int attemptCount)
      throws InterruptedException {
    try (ExchangeCluster cluster = new ExchangeCluster(WORKER_COUNT, 1, BUDGET_BYTES)) {
      List<List<FragmentExchanges>> attempts = new ArrayList<>();
      for (int i = 0; i < attemptCount; i++) {
        attempts.add(startAttempt(cluster, rowBytes));
        waitUntilSendersStall();
      }
      long reserveBytes =
          (long) attemptCount * Math.max(rowBytes + 100, BufferBudget.RESERVE_BYTES);
      assertThat(cluster.getTransport(0).getLink().getReceiveBucket().getUsage().bytes())
          .isLessThan(BUDGET_BYTES * 2 / 3 + reserveBytes);
      assertThat(cluster.getLeasedBytes()).isBetween(BUDGET_BYTES / 2L, (long) BUDGET_BYTES);
      int laneCount = IntStream.range(0, WORKER_COUNT).map(cluster::getLaneCount).sum();
      for (List<FragmentExchanges> workers : attempts.reversed()) {
        assertThat(countRows(workers.getFirst().openReceivers(1, 0).getFirst()))
            .isEqualTo(laneCount * BYTES_PER_LANE / rowBytes);
        workers.forEach(FragmentExchanges::finish);
      }
      assertThat(cluster.getLeasedBytes()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "48000000000, 16, 240, 100000, 1",
    "48000000000, 16, 1000, 30000, 1",
    "48000000, 1, 240, 7000, 1",
    "48000000, 1, 1000, 16000, 2"
  })
  void routesFollowTheNodeSize(
      long memoryBytes, int laneCount, int workerCount, int minMessageBytes, int expectedHopCount) {
    RoutePrediction route =
        RoutePrediction.predictRepartition(
            new Sizing(memoryBytes, laneCount), workerCount, workerCount, 4096);
    assertThat(route.messageBytes()).isGreaterThan(minMessageBytes);
    assertThat(route.hopCount()).isEqualTo(expectedHopCount);
  }

  @Test
  void aSecondExchangeGetsItsShareAndLeavesTheGrid() {
    int workerCount = 16;
    int rowCount = 100_000;
    try (ExchangeCluster cluster = new ExchangeCluster(workerCount, 1, workerCount * 50_000)) {
      cluster.setMaxLaneCount(1);
      cluster.setMinDirectBlockBytes(4096);
      cluster.runChain(
          List.of(createPairSpec(1, 0), createPairSpec(2, 1)),
          task -> generateRandomPairs(task, rowCount));
      long oneHopBytes = 2L * Long.BYTES * rowCount * (workerCount - 1) / workerCount;
      assertThat(cluster.getTransport(1).getLink().getSendBucket().getUsage().bytes())
          .isLessThan(2 * oneHopBytes * 11 / 10);
    }
  }

  /** The row counts differ by a block for each stream, so one leaves incomplete credit batches. */
  @ParameterizedTest
  @CsvSource({"100000", "130000"})
  void aSenderThatMovesToTheGridReleasesItsWindows(int rowCount) {
    int workerCount = 16;
    int windowBudgetBytes = 100_000;
    try (ExchangeCluster cluster = new ExchangeCluster(workerCount, 1, workerCount * 100_000)) {
      cluster.setMinDirectBlockBytes(4096);
      List<FragmentExchanges> workers = new ArrayList<>();
      for (int worker = 0; worker < workerCount; worker++) {
        workers.add(cluster.openAttempt(worker, List.of(createPairSpec(1, 0))));
        workers.getLast().openReceivers(1, worker).forEach(BatchReader::close);
      }
      BatchSink sender = workers.getFirst().openSenders(1, 0).getFirst();
      List<Batch> batches = generateRandomPairs(1, rowCount);
      batches.forEach(sender::accept);
      long maxLeasedBytes = windowBudgetBytes + 4096L * workerCount;
      assertThat(cluster.getLeasedBytes()).isGreaterThan(maxLeasedBytes);

      cluster.setWindowBudgetBytes(windowBudgetBytes);
      for (int i = 0; i < 10 && cluster.getLeasedBytes() > maxLeasedBytes; i++) {
        batches.forEach(sender::accept);
      }
      assertThat(cluster.getLeasedBytes()).isLessThanOrEqualTo(maxLeasedBytes);
      workers.forEach(FragmentExchanges::close);
    }
  }

  /** Bug 1420. Worker 5 is no neighbor of worker 0, and grants nothing before it opens. */
  @Test
  @Timeout(30)
  void aSenderWithoutAWindowLeaseWaitsForNoGrant() {
    int workerCount = 16;
    int lateWorker = 5;
    int rowCount = 2000;
    List<ExchangeSpec> specs = List.of(createPairSpec(1, 0));
    try (ExchangeCluster cluster = new ExchangeCluster(workerCount, 1, BUDGET_BYTES)) {
      cluster.setMaxLaneCount(1);
      cluster.setMinDirectBlockBytes(4096);
      cluster.setWindowBudgetBytes(0);
      List<FragmentExchanges> workers = new ArrayList<>();
      List<CompletableFuture<Integer>> rowCounts = new ArrayList<>();
      IntConsumer startWorker =
          worker -> {
            workers.add(cluster.openAttempt(worker, specs));
            BatchReader receiver = workers.getLast().openReceivers(1, worker).getFirst();
            rowCounts.add(Futures.supplyAsync(() -> countRows(receiver)));
            if (worker != 0) {
              workers.getLast().openSenders(1, worker).forEach(BatchSink::finish);
            }
          };
      IntStream.range(0, workerCount).filter(worker -> worker != lateWorker).forEach(startWorker);
      BatchSink sender = workers.getFirst().openSenders(1, 0).getFirst();
      generateRandomPairs(1, rowCount).forEach(sender::accept);

      startWorker.accept(lateWorker);
      sender.finish();
      assertThat(Futures.awaitAll(rowCounts).stream().mapToInt(Integer::intValue).sum())
          .isEqualTo(rowCount);
      workers.forEach(FragmentExchanges::finish);
      assertThat(cluster.getLeasedBytes()).isZero();
    }
  }

  static ExchangeSpec createPairSpec(int id, int keyIndex) {
    return new ExchangeSpec(
        id,
        Collections.nCopies(2, new Field(DataType.BIGINT, Domain.ANY.withNullable(false))),
        new Routing.Hash(List.of(), Routing.Owners.SCAN_TASKS, 0, false, List.of(), false),
        new int[] {keyIndex});
  }

  static List<Batch> generateRandomPairs(int seed, int rowCount) {
    Random random = new Random(seed);
    return Stream.generate(
            () ->
                new Batch(
                    1000,
                    new LongVector(random.longs(1000).toArray(), null),
                    new LongVector(random.longs(1000).toArray(), null)))
        .limit(rowCount / 1000)
        .toList();
  }

  private List<FragmentExchanges> startAttempt(ExchangeCluster cluster, int rowBytes) {
    cluster.startNextAttempt();
    Batch row = new Batch(1, new BytesVector(new byte[rowBytes], new int[] {0, rowBytes}, null));
    List<FragmentExchanges> workers = new ArrayList<>();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      workers.add(cluster.openAttempt(worker, SPECS));
      for (BatchSink sender : workers.getLast().openSenders(1, worker)) {
        senders.add(
            Thread.startVirtualThread(
                () -> {
                  for (int i = 0; i < BYTES_PER_LANE / rowBytes; i++) {
                    sender.accept(row);
                    acceptedBytes.addAndGet(rowBytes);
                  }
                  sender.finish();
                }));
      }
    }
    return workers;
  }

  /** Returning early only makes the test less demanding. */
  private void waitUntilSendersStall() throws InterruptedException {
    long previousBytes;
    do {
      previousBytes = acceptedBytes.get();
      Thread.sleep(20);
    } while (acceptedBytes.get() != previousBytes
        || senders.stream().anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
  }

  static int countRows(BatchReader reader) {
    int rowCount = 0;
    for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }
}

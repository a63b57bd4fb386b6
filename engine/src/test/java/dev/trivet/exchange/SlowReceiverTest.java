package dev.trivet.exchange;

import static dev.trivet.exchange.ExchangeBudgetTest.countRows;
import static dev.trivet.exchange.ExchangeBudgetTest.createPairSpec;
import static dev.trivet.exchange.ExchangeBudgetTest.generateRandomPairs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.io.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Worker 0 repartitions 6.4 MB over two workers with one lane each. Worker 1 reads late. */
@Timeout(60)
class SlowReceiverTest {
  private static final int ROW_COUNT = 400_000;
  private static final int BUFFER_BYTES = 1_500_000;

  private final ExchangeCluster cluster = new ExchangeCluster(2, 1, BUFFER_BYTES);
  private final List<FragmentExchanges> workers = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    workers.forEach(FragmentExchanges::close);
    cluster.close();
  }

  @Test
  void aSenderQueuesAllRowsOfAStalledReceiver() {
    openAttempt(10_000_000);
    CompletableFuture<Integer> localCount = readRows(0);
    BatchSink sender = openSender(0);
    generateRandomPairs(1, ROW_COUNT).forEach(sender::accept);
    assertThat(cluster.getPool(0).getUsedBytes()).isGreaterThan(2_000_000);

    CompletableFuture<Integer> remoteCount = readRows(1);
    sender.finish();
    openSender(1).finish();
    assertThat(Futures.await(localCount) + Futures.await(remoteCount)).isEqualTo(ROW_COUNT);
    assertThat(cluster.getPool(0).getUsedBytes()).isZero();
  }

  @Test
  void aSenderWaitsAtTheLimitOfItsQueues() throws InterruptedException {
    openAttempt(500_000);
    CompletableFuture<Integer> localCount = readRows(0);
    Thread sender = Thread.startVirtualThread(() -> sendRows(0));
    while (cluster.getPool(0).getUsedBytes() < 400_000) {
      Thread.sleep(1);
    }
    assertThat(sender.join(Duration.ofMillis(100))).isFalse();

    CompletableFuture<Integer> remoteCount = readRows(1);
    openSender(1).finish();
    assertThat(Futures.await(localCount) + Futures.await(remoteCount)).isEqualTo(ROW_COUNT);
    assertThat(cluster.getPool(0).takePeakBytes()).isLessThanOrEqualTo(500_000);
  }

  @Test
  void anAbortReleasesTheQueues() {
    openAttempt(10_000_000);
    var _ = readRows(0);
    generateRandomPairs(1, ROW_COUNT).forEach(openSender(0)::accept);
    workers.getFirst().close();
    assertThat(cluster.getPool(0).getUsedBytes()).isZero();
  }

  @Test
  void aWorkerSendsNothingWhileItsOwnInboxHasABacklog() throws InterruptedException {
    cluster.setWindowBudgetBytes(10_000_000);
    openAttempt(10_000_000);
    CompletableFuture<Integer> localCount = readRows(0);
    BatchSink sender = openSender(0);
    generateRandomPairs(1, ROW_COUNT).forEach(sender::accept);
    while (getReceivedBytes(1) < 600_000) {
      Thread.sleep(1);
    }
    Thread slowSender = Thread.startVirtualThread(() -> sendRows(1));
    assertThat(slowSender.join(Duration.ofMillis(100))).isFalse();
    assertThat(getReceivedBytes(0)).isZero();

    CompletableFuture<Integer> remoteCount = readRows(1);
    sender.finish();
    assertThat(Futures.await(localCount) + Futures.await(remoteCount)).isEqualTo(2 * ROW_COUNT);
  }

  private void openAttempt(long maxQueueBytes) {
    cluster.setMaxQueueBytes(maxQueueBytes);
    IntStream.range(0, 2)
        .forEach(worker -> workers.add(cluster.openAttempt(worker, List.of(createPairSpec(1, 0)))));
  }

  private long getReceivedBytes(int worker) {
    return cluster.getTransport(worker).getLink().getReceiveBucket().getUsage().bytes();
  }

  private BatchSink openSender(int worker) {
    return workers.get(worker).openSenders(1, worker).getFirst();
  }

  private void sendRows(int worker) {
    BatchSink sender = openSender(worker);
    generateRandomPairs(worker, ROW_COUNT).forEach(sender::accept);
    sender.finish();
  }

  private CompletableFuture<Integer> readRows(int worker) {
    BatchReader receiver = workers.get(worker).openReceivers(1, worker).getFirst();
    return Futures.supplyAsync(() -> countRows(receiver));
  }
}

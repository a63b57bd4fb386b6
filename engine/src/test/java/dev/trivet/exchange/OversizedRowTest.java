package dev.trivet.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.MemoryPool;
import dev.trivet.io.Futures;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Queued rows of megabytes are few, and count in the memory pool. */
@Timeout(60)
class OversizedRowTest {
  static final List<Routing> ROUTINGS =
      List.of(new Routing.Gather(), new Routing.Broadcast(0), new Routing.Broadcast(1 << 30));

  private static final int ROW_BYTES = 1_000_000;
  private static final int BUDGET_BYTES = 600_000;
  private static final int WORKER_COUNT = 6;
  private static final int OVERSIZED_ROW_COUNT = 8;
  private static final int SMALL_ROW_COUNT = OVERSIZED_ROW_COUNT * (OVERSIZED_ROW_COUNT - 1) / 2;
  private static final List<Field> FIELDS = List.of(new Field(DataType.TEXT, Domain.ANY));

  @ParameterizedTest
  @FieldSource("ROUTINGS")
  void poolCoversRowsUntilTheyAreRead(Routing routing) {
    try (ExchangeCluster cluster = new ExchangeCluster(WORKER_COUNT, 1, BUDGET_BYTES)) {
      cluster.setMaxLaneCount(1);
      List<FragmentExchanges> workers = new ArrayList<>();
      List<CompletableFuture<Integer>> sentCounts = new ArrayList<>();
      List<CompletableFuture<Integer>> receivedCounts = new ArrayList<>();
      for (int worker = 0; worker < WORKER_COUNT; worker++) {
        workers.add(cluster.openAttempt(worker, createSpecs(routing)));
        sentCounts.add(sendRows(workers.getLast().openSenders(1, worker).getFirst()));
        BatchReader receiver = workers.getLast().openReceivers(1, worker).getFirst();
        receivedCounts.add(Futures.supplyAsync(() -> ExchangeBudgetTest.countRows(receiver)));
      }
      int rowCount = Futures.awaitAll(sentCounts).stream().mapToInt(count -> count).sum();
      int receiverCount = routing instanceof Routing.Gather ? 1 : WORKER_COUNT;
      assertThat(Futures.awaitAll(receivedCounts).subList(0, receiverCount)).containsOnly(rowCount);
      workers.forEach(FragmentExchanges::finish);
      assertThat(IntStream.range(0, WORKER_COUNT).mapToObj(cluster::getPool))
          .allSatisfy(
              pool -> {
                assertThat(pool.takePeakBytes()).isGreaterThan(ROW_BYTES);
                assertThat(pool.getUsedBytes()).isZero();
              });
    }
  }

  @ParameterizedTest
  @FieldSource("ROUTINGS")
  void receiverWithAFullPoolFailsTheQuery(Routing routing) {
    try (ExchangeCluster cluster = new ExchangeCluster(2, 1, BUDGET_BYTES)) {
      cluster.getPool(0).createReservation().resize(ExchangeCluster.POOL_BYTES);
      try (FragmentExchanges receiver = cluster.openAttempt(0, createSpecs(routing));
          FragmentExchanges sender = cluster.openAttempt(1, createSpecs(routing))) {
        receiver.openSenders(1, 0).getFirst().finish();
        var _ = sendRows(sender.openSenders(1, 1).getFirst());
        BatchReader rows = receiver.openReceivers(1, 0).getFirst();
        assertThatThrownBy(() -> ExchangeBudgetTest.countRows(rows))
            .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
      }
      assertThat(cluster.getPool(1).getUsedBytes()).isZero();
      assertThat(cluster.runChain(createSpecs(routing), _ -> List.of(createRow(10))).getFirst())
          .hasSize(2);
    }
  }

  @Test
  void localExchangeNeedsMemoryForOneRow() {
    MemoryPool pool = new MemoryPool(ROW_BYTES * 3 / 2);
    LocalExchange exchange =
        new LocalExchange(FIELDS, new int[0], 1, 100, pool.createReservation());
    CompletableFuture<Integer> sentCount = sendRows(exchange.openSender());
    assertThat(ExchangeBudgetTest.countRows(exchange.openReceiver(0))).isEqualTo(sentCount.join());
    assertThat(pool.takePeakBytes()).isGreaterThan(ROW_BYTES);
    assertThat(pool.getUsedBytes()).isZero();
  }

  /** Sends oversized rows with 0, 1, 2 and more smaller ones between them. */
  private static CompletableFuture<Integer> sendRows(BatchSink sender) {
    return Futures.supplyAsync(
        () -> {
          for (int index = 0; index < OVERSIZED_ROW_COUNT; index++) {
            IntStream.range(0, index).forEach(_ -> sender.accept(createRow(5000)));
            sender.accept(createRow(ROW_BYTES));
          }
          sender.finish();
          return OVERSIZED_ROW_COUNT + SMALL_ROW_COUNT;
        });
  }

  private static List<ExchangeSpec> createSpecs(Routing routing) {
    return List.of(new ExchangeSpec(1, FIELDS, routing, new int[0]));
  }

  private static Batch createRow(int byteCount) {
    return new Batch(1, new BytesVector(new byte[byteCount], new int[] {0, byteCount}, null));
  }
}

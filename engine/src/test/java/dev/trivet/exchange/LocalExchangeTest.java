package dev.trivet.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LocalExchangeTest {
  private static final int LANE_COUNT = 3;
  private static final int ROW_COUNT = 20_000;

  private final MemoryReservation memory = new MemoryPool(0).createReservation();

  @Test
  void equalKeysReachOneLane() {
    LocalExchange exchange =
        new LocalExchange(TestRows.FIELDS, new int[] {0}, LANE_COUNT, 100, memory);
    var senders = startSenders(exchange, _ -> ROW_COUNT);
    List<List<String>> lanes = receiveRows(exchange);
    Futures.awaitAll(senders);
    assertThat(lanes).noneMatch(List::isEmpty);
    assertThat(
            lanes.stream()
                .flatMap(
                    rows ->
                        rows.stream().map(row -> row.substring(0, row.indexOf(','))).distinct()))
        .doesNotHaveDuplicates();
    assertThat(lanes.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(
            IntStream.range(0, LANE_COUNT)
                .boxed()
                .flatMap(lane -> TestRows.formatRows(openInput(lane, ROW_COUNT)).stream())
                .sorted()
                .toList());
  }

  @Test
  void rowsWithoutKeysReachLaneZeroInOrder() {
    LocalExchange exchange =
        new LocalExchange(TestRows.FIELDS, new int[0], LANE_COUNT, 100, memory);
    var senders = startSenders(exchange, lane -> lane == 1 ? ROW_COUNT : 0);
    assertThat(receiveRows(exchange))
        .containsExactly(TestRows.formatRows(openInput(1, ROW_COUNT)), List.of(), List.of());
    Futures.awaitAll(senders);
  }

  @Test
  void closingAllReceiversEndsTheSenders() {
    LocalExchange exchange =
        new LocalExchange(TestRows.FIELDS, new int[] {0}, LANE_COUNT, 100, memory);
    var senders = startSenders(exchange, _ -> ROW_COUNT);
    IntStream.range(0, LANE_COUNT).forEach(lane -> exchange.openReceiver(lane).close());
    assertThat(Futures.awaitAll(senders)).noneMatch(BatchSink::needsInput);
  }

  private static BatchReader openInput(int lane, int rowCount) {
    return TestRows.createReader(TestRows.generateBatches(lane, rowCount, TestRows.FIELDS.size()));
  }

  private static List<CompletableFuture<BatchSink>> startSenders(
      LocalExchange exchange, IntUnaryOperator rowCounts) {
    return IntStream.range(0, LANE_COUNT)
        .mapToObj(
            lane ->
                Futures.supplyAsync(
                    () -> {
                      BatchSink sender = exchange.openSender();
                      openInput(lane, rowCounts.applyAsInt(lane)).transferTo(sender);
                      sender.finish();
                      return sender;
                    }))
        .toList();
  }

  private static List<List<String>> receiveRows(LocalExchange exchange) {
    return Futures.awaitAll(
        IntStream.range(0, LANE_COUNT)
            .mapToObj(
                lane -> Futures.supplyAsync(() -> TestRows.formatRows(exchange.openReceiver(lane))))
            .toList());
  }
}

package dev.trivet.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.io.Futures;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.plan.Routing;
import dev.trivet.plan.Routing.Owners;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExchangeTest {
  private static final int TINY_BUFFER_BYTES = 1;
  private static final int DEFAULT_BUFFER_BYTES = 12_000_000;
  private static final Routing ALL_GATHER = new Routing.Broadcast(Long.MAX_VALUE);

  @AutoClose private ExchangeCluster cluster;

  @AfterEach
  void checkNoAttemptLeaked() {
    assertThat(cluster.getOpenAttemptCount()).isZero();
    assertThat(cluster.getLeasedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void gatherDeliversRowsOfAnyWidthToTaskZero(int columnCount) {
    cluster = new ExchangeCluster(3, 2, DEFAULT_BUFFER_BYTES);
    IntFunction<List<Batch>> input =
        task -> TestRows.generateBatches(task, 3000 * task, columnCount);
    List<List<String>> tasks =
        cluster.runChain(List.of(createSpec(1, new Routing.Gather(), columnCount)), input);
    assertSameRows(tasks.getFirst(), formatInput(input));
    assertThat(tasks.subList(1, 6)).allMatch(List::isEmpty);
  }

  @Test
  void keyAsTaskSendsEachRowToTheTaskWithThatIndex() {
    cluster = new ExchangeCluster(3, 2, 200_000);
    Batch keys = new Batch(6, new Vector[] {new LongVector(new long[] {5, 3, 1, 0, 2, 4}, null)});
    Routing routing = new Routing.Hash(List.of(), Owners.KEY_AS_TASK, 6, false, List.of(), false);
    List<List<String>> tasks =
        cluster.runChain(List.of(createSpec(1, routing, 1)), _ -> List.of(keys));
    for (int task = 0; task < 6; task++) {
      assertThat(tasks.get(task)).hasSize(6).containsOnly(task + ",");
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KEY_AS_TASK")
  void hashSendsEachRowToTheOwnerOfItsBucket(Owners owners) {
    cluster = new ExchangeCluster(4, 2, 200_000);
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, 5000, 3);
    Routing routing = new Routing.Hash(List.of(), owners, 3, false, List.of(), false);
    List<List<String>> tasks = cluster.runChain(List.of(createSpec(1, routing, 3)), input);
    assertSameRows(flatten(tasks), formatInput(input));
    for (int task = 0; task < tasks.size(); task++) {
      for (String row : selectRows(tasks.get(task), "\\d+,.*")) {
        long key = Long.parseLong(row.substring(0, row.indexOf(',')));
        int bucket = KeyHasher.getBucket(hashKey(key), ExchangeCluster.BUCKET_COUNT);
        assertThat(task)
            .isEqualTo(
                switch (owners) {
                  case KEY_AS_TASK ->
                      throw new IllegalArgumentException("KEY_AS_TASK has no buckets");
                  case SCAN_TASKS -> cluster.getLayout().scanTasks()[bucket];
                  case HASH_TASKS -> cluster.getLayout().hashTasks()[bucket];
                  case FIRST_TASKS -> bucket % 3;
                });
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nullKeysStayLocalAndHotKeysStayLocalOrReplicate(boolean replicate) {
    cluster = new ExchangeCluster(3, 2, 100_000);
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, 1500, 4);
    List<Long> hotHashes = List.of(hashKey(TestRows.HOT_KEY));
    Routing routing =
        new Routing.Hash(List.of(), Owners.FIRST_TASKS, 2, true, hotHashes, replicate);
    List<List<String>> tasks = cluster.runChain(List.of(createSpec(1, routing, 4)), input);
    List<String> allRows = formatInput(input);
    for (int task = 0; task < tasks.size(); task++) {
      List<String> own = TestRows.formatRows(TestRows.createReader(input.apply(task)));
      assertSameRows(selectRows(tasks.get(task), "NULL,.*"), selectRows(own, "NULL,.*"));
      assertSameRows(
          selectRows(tasks.get(task), "7,.*"), selectRows(replicate ? allRows : own, "7,.*"));
    }
    String otherKeys = "(?!7,|NULL,).*";
    assertSameRows(selectRows(flatten(tasks), otherKeys), selectRows(allRows, otherKeys));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1000000", "5, 0", "5, 1000000", "19, 0", "19, 1000000"})
  void aBroadcastLargerThanAllBuffersReachesEachWorkerOnce(int workerCount, long estimatedBytes) {
    cluster = new ExchangeCluster(workerCount, 2, TINY_BUFFER_BYTES);
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, task % 3 * 200, 4);
    List<List<String>> tasks =
        cluster.runChain(List.of(createSpec(1, new Routing.Broadcast(estimatedBytes), 4)), input);
    for (int worker = 0; worker < workerCount; worker++) {
      assertSameRows(tasks.get(2 * worker), formatInput(input));
    }
  }

  @Test
  void anAllGatherSendsAboutOneCopyOverEachLink() {
    cluster = new ExchangeCluster(18, 1, DEFAULT_BUFFER_BYTES);
    cluster.runChain(
        List.of(createSpec(1, ALL_GATHER, 3)), task -> TestRows.generateBatches(task, 1000, 3));
    long tableBytes = 18 * 1000 * (11 + 64 + 13) / Byte.SIZE;
    for (int worker = 0; worker < 18; worker++) {
      assertThat(cluster.getTransport(worker).getLink().getSendBucket().getUsage().bytes())
          .isBetween(tableBytes * 9 / 10, tableBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1500})
  void eightChainedSkewedExchangesWithMinimalBuffersEnd(int rowCount) {
    cluster = new ExchangeCluster(4, 2, TINY_BUFFER_BYTES);
    List<ExchangeSpec> specs = new ArrayList<>();
    for (int id = 0; id < 8; id++) {
      Routing routing =
          new Routing.Hash(List.of(), Owners.values()[id % 3], 2, false, List.of(), false);
      specs.add(new ExchangeSpec(id, TestRows.FIELDS, routing, new int[] {id % 4}));
    }
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, task % 2 * rowCount, 4);
    assertSameRows(flatten(cluster.runChain(specs, input)), formatInput(input));
  }

  @ParameterizedTest
  @CsvSource({"1, 2147483647", "300000, 1000", "300000, 2147483647"})
  void oneAndTwoHopsDeliverTheSameRowsOnAGridWithAShortRow(int bufferBytes, int minDirectBytes) {
    cluster = new ExchangeCluster(7, 2, bufferBytes);
    Routing routing = new Routing.Hash(List.of(), Owners.HASH_TASKS, 0, false, List.of(), false);
    List<ExchangeSpec> specs =
        List.of(
            createSpec(0, routing, 4),
            new ExchangeSpec(1, TestRows.FIELDS, routing, new int[] {1}));
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, task % 3 * 400, 4);
    cluster.setMinDirectBlockBytes(0);
    List<List<String>> expected = cluster.runChain(specs, input);
    cluster.setMinDirectBlockBytes(minDirectBytes);
    List<List<String>> tasks = cluster.runChain(specs, input);
    for (int task = 0; task < tasks.size(); task++) {
      assertSameRows(tasks.get(task), expected.get(task));
    }
    assertSameRows(flatten(tasks), formatInput(input));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void compressionDeliversTheSameRowsInFewerBytes(int columnCount) {
    cluster = new ExchangeCluster(3, 2, DEFAULT_BUFFER_BYTES);
    cluster.setMinDirectBlockBytes(2000);
    Routing routing = new Routing.Hash(List.of(), Owners.HASH_TASKS, 0, false, List.of(), false);
    List<ExchangeSpec> specs =
        List.of(createSpec(1, routing, columnCount), createSpec(2, ALL_GATHER, columnCount));
    IntFunction<List<Batch>> input = task -> TestRows.generateBatches(task, 4000, columnCount);
    TokenBucket link = cluster.getTransport(0).getLink().getSendBucket();
    cluster.runChain(specs, input);
    long uncompressedBytes = link.getUsage().bytes();
    cluster.enableCompression();
    assertSameRows(cluster.runChain(specs, input).getFirst(), formatInput(input));
    assertThat(link.getUsage().bytes() - uncompressedBytes).isLessThan(uncompressedBytes);
  }

  @Test
  void emptyExchangesEndOnMoreWorkersThanOneTreeLevel() {
    cluster = new ExchangeCluster(20, 1, DEFAULT_BUFFER_BYTES);
    List<ExchangeSpec> specs =
        List.of(
            createSpec(1, new Routing.Gather(), 1),
            createSpec(2, ALL_GATHER, 1),
            createSpec(3, new Routing.Broadcast(0), 1));
    assertThat(flatten(cluster.runChain(specs, _ -> List.of()))).isEmpty();
  }

  @Test
  void aReceiverThatClosesEarlyDoesNotBlockSenders() {
    cluster = new ExchangeCluster(2, 1, TINY_BUFFER_BYTES);
    List<ExchangeSpec> specs =
        List.of(createSpec(1, new Routing.Gather(), 3), createSpec(2, ALL_GATHER, 3));
    try (FragmentExchanges first = cluster.openAttempt(0, specs);
        FragmentExchanges second = cluster.openAttempt(1, specs)) {
      first.openSenders(1, 0).getFirst().finish();
      first.openSenders(2, 0).getFirst().finish();
      second.openReceivers(2, 1).getFirst().close();
      var sent = Futures.supplyAsync(() -> sendRows(second, 1, 1) + sendRows(second, 2, 1));
      try (BatchReader receiver = first.openReceivers(1, 0).getFirst()) {
        assertThat(receiver.read().rowCount()).isEqualTo(ExchangeCluster.BATCH_ROW_COUNT);
      }
      first.finish();
      assertThat(Futures.await(sent)).isEqualTo(10_000);
      second.finish();
    }
  }

  @Test
  void aCutDataPathFailsSenderAndReceiver() {
    cluster = new ExchangeCluster(2, 1, TINY_BUFFER_BYTES);
    cluster.getTransport(1).setFault(new NetworkFault(Set.of("worker-0"), Set.of(), true, 0));
    cluster.getTransport(1).setProbeInterval(Duration.ofMillis(100));
    List<ExchangeSpec> specs = List.of(createSpec(1, new Routing.Gather(), 3));
    try (var _ = cluster.getTransport(1).watchMessages((_, _) -> {});
        FragmentExchanges first = cluster.openAttempt(0, specs);
        FragmentExchanges second = cluster.openAttempt(1, specs)) {
      first.openSenders(1, 0).getFirst().finish();
      assertConnectionFailure(() -> sendRows(second, 1, 1));
      assertConnectionFailure(() -> first.openReceivers(1, 0).getFirst().read());
    }
  }

  private static void assertConnectionFailure(Runnable action) {
    assertThatExceptionOfType(TrivetException.class)
        .isThrownBy(action::run)
        .matches(error -> error.getSqlState() == SqlState.CONNECTION_FAILURE);
  }

  private static int sendRows(FragmentExchanges exchanges, int exchangeId, int task) {
    BatchSink sender = exchanges.openSenders(exchangeId, task).getFirst();
    TestRows.generateBatches(1, 5000, 3).forEach(sender::accept);
    sender.finish();
    return 5000;
  }

  private static ExchangeSpec createSpec(int id, Routing routing, int columnCount) {
    return new ExchangeSpec(id, TestRows.FIELDS.subList(0, columnCount), routing, new int[] {0});
  }

  private static long hashKey(long key) {
    return new KeyHasher(List.of(DataType.BIGINT), new int[] {0})
        .hash(new Batch(1, new LongVector(new long[] {key}, null)))[0];
  }

  private List<String> formatInput(IntFunction<List<Batch>> input) {
    List<Batch> batches =
        flatten(IntStream.range(0, cluster.getLayout().getTaskCount()).mapToObj(input).toList());
    return TestRows.formatRows(TestRows.createReader(batches));
  }

  private static <T> List<T> flatten(List<List<T>> lists) {
    return lists.stream().flatMap(List::stream).toList();
  }

  private static List<String> selectRows(List<String> rows, String pattern) {
    return rows.stream().filter(Pattern.compile(pattern).asMatchPredicate()).toList();
  }

  private static void assertSameRows(List<String> actual, List<String> expected) {
    assertThat(actual.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }
}

package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Sizing;
import dev.trivet.storage.scan.ScanFilter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilterTest {
  @ParameterizedTest
  @CsvSource({"1, 100000", "1, 4000000000000", "2, 100000"})
  void passesEveryKeyAndFewOthers(int keyCount, long range) {
    Random random = new Random(range);
    Batch keys = createBatch(keyCount, random.longs(1000, -range, range).toArray());
    Batch others = createBatch(keyCount, random.longs(1000, -2 * range, 2 * range).toArray());
    ScanFilter filter = createFilter(keys);
    assertThat(filter.select(keys, new int[1000])).isEqualTo(1000);
    assertThat(filter.select(others, new int[1000])).isLessThan(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void skipsPagesInGapsBetweenKeys(int copyCount) {
    long[] keys = LongStream.range(0, copyCount).flatMap(_ -> LongStream.of(10, 73, 500)).toArray();
    ScanFilter filter = createFilter(createBatch(1, keys));
    for (long minimum = 0; minimum < 520; minimum += 3) {
      for (long maximum = minimum; maximum < 520; maximum += 7) {
        long low = minimum;
        long high = maximum;
        assertThat(filter.mayMatch(new long[] {low}, new long[] {high}))
            .isEqualTo(IntStream.of(10, 73, 500).anyMatch(key -> low <= key && key <= high));
      }
    }
  }

  @Test
  void skipsPagesWhoseKeysBelongInOtherBuckets() {
    long[] keys = {10, 10, 73, 74, 500};
    Batch batch = createBatch(1, keys);
    long[] hashes = KeyFilter.createHasher(getTypes(batch)).hash(batch);
    ScanFilter filter = createFilter(batch);
    ScanFilter otherColumnFilter = buildFilter(batch).bind(getTypes(batch), new int[] {0}, false);
    for (int bucket = 0; bucket < 7; bucket++) {
      for (long[] range : new long[][] {{10, 10}, {10, 73}, {11, 73}, {74, 499}, {0, 999}}) {
        boolean expected = false;
        for (int i = 0; i < keys.length; i++) {
          expected |=
              range[0] <= keys[i]
                  && keys[i] <= range[1]
                  && KeyHasher.getBucket(hashes[i], 7) == bucket;
        }
        long[] minimums = {range[0]};
        long[] maximums = {range[1]};
        assertThat(filter.mayMatchInBucket(bucket, 7, minimums, maximums)).isEqualTo(expected);
        assertThat(otherColumnFilter.mayMatchInBucket(bucket, 7, minimums, maximums)).isTrue();
      }
    }
  }

  @Test
  void dropsANullKeyWhoseStoredValueIsAKey() {
    Batch rows = new Batch(2, new LongVector(new long[] {7, 7}, new boolean[] {true, false}));
    int[] selection = new int[2];
    assertThat(createFilter(createBatch(1, new long[] {7})).select(rows, selection)).isEqualTo(1);
    assertThat(selection[0]).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "1, 4000000000000", "2, 100"})
  void retainsExactlyTheBucketsOfFewKeys(int keyCount, long range) {
    Batch keys = createBatch(keyCount, new Random(range).longs(20, -range, range).toArray());
    long[] hashes = KeyFilter.createHasher(getTypes(keys)).hash(keys);
    assertThat(buildFilter(keys).retainBuckets(IntStream.range(0, 96).toArray(), 96))
        .containsOnly(
            Arrays.stream(hashes, 0, 20).mapToInt(hash -> KeyHasher.getBucket(hash, 96)).toArray());
  }

  @ParameterizedTest
  @CsvSource({"1, 30000000", "1, 4000000000000", "2, 30000000"})
  void lanesBuildAFilterAsLargeAsMemoryAllows(int keyCount, long range) {
    Random random = new Random(range);
    List<Batch> laneKeys =
        Stream.generate(() -> createBatch(keyCount, random.longs(800_000, -range, range).toArray()))
            .limit(3)
            .toList();
    assertThat(buildFilter(laneKeys, Sizing.getMaxFilterKeyCount(48_000_000))).isEmpty();
    ScanFilter filter =
        buildFilter(laneKeys, Sizing.getMaxFilterKeyCount(480_000_000))
            .orElseThrow()
            .bind(getTypes(laneKeys.getFirst()), IntStream.range(0, keyCount).toArray(), true);
    for (Batch keys : laneKeys) {
      assertThat(filter.select(keys, new int[keys.rowCount()])).isEqualTo(keys.rowCount());
    }
    Batch others = createBatch(keyCount, random.longs(1000, -range, range).toArray());
    assertThat(filter.select(others, new int[1000])).isLessThan(80);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 100000, 2",
    "1, 100000, 8",
    "1, 4000000000000000000, 8",
    "2, 100000, 2",
    "2, 100000, 8"
  })
  void globalFilterPassesEveryKeyAndFewOthers(int keyCount, long range, int taskCount) {
    Random random = new Random(range);
    for (int rowCount : new int[] {1, 2, 3, 20, 5000}) {
      Batch keys = createBatch(keyCount, random.longs(rowCount, -range, range).toArray());
      KeyFilter received = receiveFilter(keys, sendKeys(keys, taskCount, rowCount)).orElseThrow();
      ScanFilter filter =
          received.bind(getTypes(keys), IntStream.range(0, keyCount).toArray(), true);
      assertThat(filter.select(keys, new int[rowCount])).isEqualTo(rowCount);
      Batch others = createBatch(keyCount, random.longs(1000, -2 * range, 2 * range).toArray());
      assertThat(filter.select(others, new int[1000])).isLessThan(40);
      int[] buckets = IntStream.range(0, 96).toArray();
      assertThat(received.retainBuckets(buckets, 96))
          .isEqualTo(buildFilter(keys).retainBuckets(buckets, 96));
      assertThat(receiveFilter(keys, sendKeys(keys, taskCount, rowCount - 1))).isEmpty();
    }
  }

  /** The keys are those of one task's hash range, out of 2M in all. */
  @ParameterizedTest
  @CsvSource({"1, 17", "2, 18"})
  void globalFilterSendsFewBitsPerKey(int keyCount, int maxBitsPerKey) {
    long[] values = new Random(1).longs(2_000_000, 0, 1 << 27).toArray();
    Batch allKeys = createBatch(keyCount, values);
    long[] hashes = KeyFilter.createHasher(getTypes(allKeys)).hash(allKeys);
    long[] ownValues =
        IntStream.range(0, values.length)
            .filter(i -> KeyHasher.getBucket(hashes[i], 1920) % 240 == 0)
            .mapToLong(i -> values[i])
            .toArray();
    Batch messages = sendKeys(createBatch(keyCount, ownValues), 240, ownValues.length);
    assertThat(BatchSizes.getMaxStringBytes(messages) * 8.0 / ownValues.length)
        .isLessThan(maxBitsPerKey);
  }

  @Test
  void emptyBuildSideRejectsEverything() {
    ScanFilter filter = createFilter(createBatch(1, new long[0]));
    assertThat(filter.mayMatch(new long[] {Long.MIN_VALUE}, new long[] {Long.MAX_VALUE})).isFalse();
    assertThat(filter.select(createBatch(1, new long[] {0, Long.MAX_VALUE}), new int[2])).isZero();
  }

  private static Batch sendKeys(Batch keys, int taskCount, long maxTaskKeyCount) {
    BatchBuilder messages = new BatchBuilder(Field.getTypes(FilterKeySender.FIELDS));
    BatchSink exchange =
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            messages.append(batch);
          }

          @Override
          public void finish() {}
        };
    BatchSink sender =
        FilterKeySender.create(
                getTypes(keys), List.of(exchange), maxTaskKeyCount * taskCount, taskCount)
            .getFirst();
    sender.accept(keys);
    sender.finish();
    return messages.build();
  }

  private static Optional<KeyFilter> receiveFilter(Batch keys, Batch messages) {
    KeyFilterBuilder builder =
        new KeyFilterBuilder(
            getTypes(keys), new MemoryPool(1 << 20).createReservation(), Long.MAX_VALUE, 1);
    builder.addMessages(0, messages);
    CompletableFuture<Optional<KeyFilter>> result = new CompletableFuture<>();
    builder.finishLane(0, result::complete);
    return result.join();
  }

  private static ScanFilter createFilter(Batch keys) {
    return buildFilter(keys)
        .bind(getTypes(keys), IntStream.range(0, keys.columns().length).toArray(), true);
  }

  private static KeyFilter buildFilter(Batch keys) {
    return buildFilter(List.of(keys), Long.MAX_VALUE).orElseThrow();
  }

  private static Optional<KeyFilter> buildFilter(List<Batch> laneKeys, long maxKeyCount) {
    MemoryReservation memory = new MemoryPool(1 << 30).createReservation();
    KeyFilterBuilder builder =
        new KeyFilterBuilder(getTypes(laneKeys.getFirst()), memory, maxKeyCount, laneKeys.size());
    CompletableFuture<Optional<KeyFilter>> result = new CompletableFuture<>();
    TestLanes.runLanes(
        laneKeys.size(),
        lane -> {
          builder.addKeys(lane, laneKeys.get(lane));
          builder.finishLane(lane, result::complete);
        });
    return result.join();
  }

  private static List<DataType> getTypes(Batch keys) {
    return Collections.nCopies(keys.columns().length, DataType.BIGINT);
  }

  private static Batch createBatch(int columnCount, long[] values) {
    return new Batch(
        values.length,
        Collections.nCopies(columnCount, new LongVector(values, null)).toArray(Vector[]::new));
  }
}

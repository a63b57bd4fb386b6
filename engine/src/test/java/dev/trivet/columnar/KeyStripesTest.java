package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyStripesTest {
  private static final int DEFAULT_TASK = 1;

  /** Task 1 has no bucket, and task 3 half of them. */
  private static final int[] BUCKET_TASKS = {3, 0, 3, 2};

  @ParameterizedTest
  @ValueSource(ints = {1, 256, 1000})
  void dividesKeysOfAnyStrideLikeTheBuckets(int stride) {
    long[] keys = LongStream.range(-50_000, 50_000).map(key -> key * stride).toArray();
    int[] tasks = new int[keys.length];
    var _ =
        createStripes(Domain.ofRange(false, keys[0], -keys[0]))
            .locateRows(new Batch(keys.length, new LongVector(keys, null)), tasks);

    assertThat(tasks).doesNotContain(1);
    assertThat(Arrays.stream(tasks).filter(task -> task == 0).count()).isBetween(24_000L, 26_000L);
    assertThat(Arrays.stream(tasks).filter(task -> task == 3).count()).isBetween(49_000L, 51_000L);
  }

  @Test
  void numbersEachTasksKeysWithoutGaps() {
    int rowCount = 93 * 512;
    long[] stores = LongStream.range(0, rowCount).map(row -> row % 93 - 7).toArray();
    long[] weeks = LongStream.range(0, rowCount).map(row -> row / 93).toArray();
    int[] tasks = new int[rowCount];
    long[] localKeys =
        createStripes(Domain.ofRange(false, -7, 85), Domain.ofRange(false, 0, 511))
            .locateRows(
                new Batch(rowCount, new LongVector(stores, null), new LongVector(weeks, null)),
                tasks);

    for (int task : BUCKET_TASKS) {
      long[] actual =
          IntStream.range(0, rowCount)
              .filter(row -> tasks[row] == task)
              .mapToLong(row -> localKeys[row])
              .sorted()
              .toArray();
      assertThat(actual).isEqualTo(LongStream.rangeClosed(1, actual.length).toArray());
    }
  }

  @Test
  void nullKeysAndKeysOutsideTheDomainHaveNoLocalKey() {
    long[] keys = {5, -4, 10, Long.MIN_VALUE, Long.MAX_VALUE};
    boolean[] nulls = {true, false, false, false, false};
    int[] tasks = new int[keys.length];

    assertThat(
            createStripes(Domain.ofRange(true, -3, 9))
                .locateRows(new Batch(keys.length, new LongVector(keys, nulls)), tasks))
        .containsOnly(KeyStripes.NO_LOCAL_KEY);
    assertThat(tasks).containsOnly(DEFAULT_TASK);
  }

  private static KeyStripes createStripes(Domain... domains) {
    return new KeyStripes(
        List.of(domains), IntStream.range(0, domains.length).toArray(), BUCKET_TASKS, DEFAULT_TASK);
  }
}

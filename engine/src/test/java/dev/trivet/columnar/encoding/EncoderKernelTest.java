package dev.trivet.columnar.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncoderKernelTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void commonDivisorEqualsThatOfBigInteger() {
    for (int trial = 0; trial < 5000; trial++) {
      long factor = 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE));
      long bound = 1 + ((Long.MAX_VALUE / factor - 1) >> random.nextInt(Long.SIZE));
      long[] values = random.longs(4, -bound, bound).map(value -> value * factor).toArray();
      boolean[] nulls = {false, random.nextBoolean(), false, false};
      values[1] = nulls[1] ? random.nextLong() : values[1];
      int[] rows = IntStream.range(0, values.length).filter(row -> !nulls[row]).toArray();
      long expected =
          Arrays.stream(rows)
              .mapToObj(row -> BigInteger.valueOf(values[row]))
              .reduce(BigInteger.ZERO, BigInteger::gcd)
              .longValueExact();

      assertThat(CommonDivisor.findDivisor(values, nulls, values.length, 0)).isEqualTo(expected);
      if (expected > 0) {
        long[] quotients = new long[values.length];
        CommonDivisor.divideValues(values, values.length, 0, expected, quotients);
        Arrays.stream(rows)
            .forEach(row -> assertThat(quotients[row]).isEqualTo(values[row] / expected));
      }
    }
  }

  @Test
  void radixSortIsStableForKeysOfEveryWidth() {
    RadixSorter sorter = new RadixSorter();
    for (int width = 1; width <= Long.SIZE; width++) {
      int shift = Long.SIZE - width;
      int rowCount = random.nextInt(1, 5000);
      long[] distinctKeys = random.longs(1 + rowCount / 2).map(key -> key >> shift).toArray();
      long[] keys =
          random.ints(rowCount, 0, distinctKeys.length).mapToLong(i -> distinctKeys[i]).toArray();
      sorter.reset(rowCount, null);
      sorter.sortBy(keys);
      assertThat(Arrays.copyOf(sorter.getOrder(), rowCount))
          .isEqualTo(
              IntStream.range(0, rowCount)
                  .boxed()
                  .sorted(Comparator.comparingLong(row -> keys[row]))
                  .mapToInt(Integer::intValue)
                  .toArray());
    }
  }

  @Test
  void wideValuesAreCountedInRangesOnlyIfTheyAreManyAndNoneIsFrequent() {
    long[] values = random.longs(100_000).toArray();
    assertThat(createHistogram(values).isExact()).isFalse();

    long[] fewValues = random.ints(values.length, 0, 5000).mapToLong(i -> values[i]).toArray();
    assertThat(createHistogram(fewValues).isExact()).isTrue();
    assertThat(createHistogram(fewValues).getCellCount()).isEqualTo(5000);

    Arrays.fill(values, 0, 500, 7);
    assertThat(createHistogram(values).isExact()).isTrue();
  }

  private static ValueHistogram createHistogram(long[] values) {
    return new ValueHistogram(values, null, values.length, new RadixSorter());
  }
}

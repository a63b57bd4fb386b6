package dev.trivet.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
  /** A prime, so that multiplying by {@link #STRIDE} permutes the ranks. */
  private static final int ROW_COUNT = 200_003;

  private static final long STRIDE = 7919;

  static Stream<IntFunction<Constant>> listAscendingKeys() {
    BigDecimal base = BigDecimal.TEN.pow(30);
    return Stream.of(
        rank -> Constants.ofInterval(new Interval(0, 0, rank - 1000)),
        rank -> Constants.ofInterval(new Interval((rank - 100_000) * 100, 0, 0)),
        rank -> Constants.ofDecimal(DataType.decimal(38, 0), base.add(new BigDecimal(rank))),
        rank -> Constants.ofDecimal(DataType.NUMERIC, base.add(new BigDecimal(rank))),
        rank -> Constant.ofString(DataType.TEXT, "x".repeat(400) + (1_000_000 + rank)));
  }

  @ParameterizedTest
  @MethodSource("listAscendingKeys")
  void keysWithEqualPrefixesReachACheckpointForEachBatch(IntFunction<Constant> keyOfRank) {
    DataType type = keyOfRank.apply(0).type();
    VectorBuilder keys = VectorBuilder.create(type);
    for (int row = 0; row < ROW_COUNT; row++) {
      Constants.append(keyOfRank.apply(getRank(row)), keys);
    }
    AtomicInteger checkpointCount = new AtomicInteger();

    int[] rows =
        new RowSorter(
                new Batch(ROW_COUNT, keys.build()),
                new RowOrder(new RowOrder.Key(0, type, false, false)),
                checkpointCount::incrementAndGet)
            .sort();

    assertThat(IntStream.range(0, ROW_COUNT).allMatch(index -> getRank(rows[index]) == index))
        .isTrue();
    assertThat(checkpointCount.get()).isGreaterThanOrEqualTo(ROW_COUNT / Batch.DEFAULT_ROW_COUNT);
  }

  /** The widths put the end of the packed bits before, at and inside a later key. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000, 40_000})
  void severalKeysOfAnyWidthMatchTheComparator(int rowCount) {
    Random random = new Random(rowCount);
    for (int trial = 0; trial < 40; trial++) {
      Vector[] columns = new Vector[4];
      RowOrder.Key[] keys = new RowOrder.Key[columns.length];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = createColumn(random, rowCount);
        keys[index] =
            new RowOrder.Key(index, DataType.BIGINT, random.nextBoolean(), random.nextBoolean());
      }
      Batch batch = new Batch(rowCount, columns);
      RowOrder order = new RowOrder(keys);

      int[] rows = new RowSorter(batch, order, () -> {}).sort();

      assertThat(IntStream.of(rows).distinct().count()).isEqualTo(rowCount);
      assertThat(
              IntStream.range(1, rowCount)
                  .filter(index -> order.compare(batch, rows[index - 1], batch, rows[index]) > 0))
          .isEmpty();
    }
  }

  private static Vector createColumn(Random random, int rowCount) {
    int shift = random.nextInt(Long.SIZE);
    long[] bases = random.longs(5).map(value -> value >> shift).toArray();
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = bases[random.nextInt(bases.length)] + random.nextInt(2);
      nulls[row] = random.nextInt(8) == 0;
    }
    return new LongVector(values, random.nextInt(4) == 0 ? nulls : null);
  }

  private static int getRank(int row) {
    return (int) (row * STRIDE % ROW_COUNT);
  }
}

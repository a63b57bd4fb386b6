package dev.trivet.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

  private static int getRank(int row) {
    return (int) (row * STRIDE % ROW_COUNT);
  }
}

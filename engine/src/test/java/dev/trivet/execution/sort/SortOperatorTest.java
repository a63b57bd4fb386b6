package dev.trivet.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortOperatorTest {
  private static final Column ROW_NUMBER = new Column(0, "row_number", DataType.BIGINT);
  private static final List<Column> COLUMNS =
      List.of(
          ROW_NUMBER,
          new Column(1, "small", DataType.INTEGER),
          new Column(2, "large", DataType.BIGINT),
          new Column(3, "float", DataType.DOUBLE),
          new Column(4, "text", DataType.TEXT),
          new Column(5, "wide", DataType.decimal(38, 0)),
          new Column(6, "numeric", DataType.NUMERIC),
          new Column(7, "interval", DataType.INTERVAL));
  private static final double[] DOUBLES = {
    0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, -1.5, 1e300, Double.MIN_VALUE
  };

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 2000", "10, 100000000", "64, 20000", "2048, 100000000"})
  void matchesComparatorSort(int batchRowCount, long memoryBytes) {
    Random random = new Random(batchRowCount);
    for (int trial = 0; trial < 60; trial++) {
      List<List<Object>> rows =
          LongStream.range(0, random.nextInt(500)).mapToObj(row -> createRow(row, random)).toList();
      List<SortKey> keys = createKeys(random);
      long offset = random.nextBoolean() ? 0 : random.nextInt(30);
      long limit = random.nextBoolean() ? PlanNode.Sort.NO_LIMIT : random.nextInt(60);
      List<List<Object>> expected =
          rows.stream().sorted(createComparator(keys)).skip(offset).limit(limit).toList();

      assertThat(
              sort(rows, keys, offset, limit, new TestOperatorContext(batchRowCount, memoryBytes)))
          .as("%s offset %d limit %d", keys, offset, limit)
          .isEqualTo(expected);
    }
  }

  @Test
  void spillsFullSortButNotTopN() {
    Random random = new Random(1);
    List<List<Object>> rows =
        LongStream.range(0, 5000).mapToObj(row -> createRow(row, random)).toList();
    List<SortKey> keys = List.of(new SortKey(ROW_NUMBER, true, false));
    TestOperatorContext full = new TestOperatorContext(16, 50_000);
    TestOperatorContext topN = new TestOperatorContext(16, 50_000);

    assertThat(sort(rows, keys, 0, PlanNode.Sort.NO_LIMIT, full)).isEqualTo(rows.reversed());
    assertThat(sort(rows, keys, 0, 10, topN)).isEqualTo(rows.reversed().subList(0, 10));
    assertThat(full.getSpillFileCount()).isGreaterThan(10);
    assertThat(topN.getSpillFileCount()).isZero();
  }

  @Test
  void doesNotSpillEachSmallBatchToItsOwnFile() {
    Random random = new Random(1);
    List<List<Object>> rows =
        LongStream.range(0, 1000).mapToObj(row -> createRow(row, random)).toList();
    TestOperatorContext context = new TestOperatorContext(1, 0);

    assertThat(
            sort(
                rows,
                List.of(new SortKey(ROW_NUMBER, false, false)),
                0,
                PlanNode.Sort.NO_LIMIT,
                context))
        .isEqualTo(rows);
    assertThat(context.getSpillFileCount()).isBetween(2, 50);
  }

  @Test
  void limitWithoutKeysStopsItsInput() {
    List<Object> row = createRow(0, new Random(1));
    List<List<Object>> practicallyEndlessRows = Collections.nCopies(Integer.MAX_VALUE, row);

    assertThat(sort(practicallyEndlessRows, List.of(), 7, 9, new TestOperatorContext(5, 0)))
        .hasSize(9);
  }

  private static List<List<Object>> sort(
      List<List<Object>> rows,
      List<SortKey> keys,
      long offset,
      long limit,
      TestOperatorContext context) {
    PlanNode.Sort node =
        new PlanNode.Sort(OperatorDriver.createInput(COLUMNS), keys, offset, limit);
    return OperatorDriver.run(
        node,
        rows,
        context,
        sink ->
            SortOperator.create(
                node, OperatorDriver.createUnboundedFields(COLUMNS), context, sink));
  }

  private static List<Object> createRow(long rowNumber, Random random) {
    List<Object> row =
        Arrays.asList(
            rowNumber,
            random.nextLong(-2, 3),
            random.nextBoolean() ? random.nextLong() : Long.MIN_VALUE + random.nextInt(40),
            DOUBLES[random.nextInt(DOUBLES.length)],
            "a".repeat(random.nextInt(4) * (random.nextInt(3) == 0 ? 200 : 3))
                + "\0b".substring(random.nextInt(3)),
            new BigDecimal(
                new BigInteger(random.nextInt(100), random)
                    .multiply(BigInteger.valueOf(random.nextInt(-1, 2)))),
            BigDecimal.valueOf(random.nextInt(3), random.nextInt(20, 22))
                .add(BigDecimal.valueOf(random.nextInt(-1, 2))),
            new Interval(random.nextInt(2), 30 * random.nextInt(-1, 2), random.nextInt(3)));
    if (random.nextBoolean()) {
      row.set(random.nextInt(1, row.size()), null);
    }
    return row;
  }

  private static List<SortKey> createKeys(Random random) {
    List<SortKey> keys = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      keys.add(
          new SortKey(
              COLUMNS.get(random.nextInt(1, COLUMNS.size())),
              random.nextBoolean(),
              random.nextBoolean()));
    }
    keys.add(new SortKey(ROW_NUMBER, random.nextBoolean(), false));
    return keys;
  }

  private static Comparator<List<Object>> createComparator(List<SortKey> keys) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> ascending = SortOperatorTest::compareValues;
      Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column().id()),
              key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return comparator;
  }

  private static int compareValues(Object left, Object right) {
    return switch (left) {
      case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case String text -> text.compareTo((String) right);
      case Interval interval ->
          Long.compare(toMicroseconds(interval), toMicroseconds((Interval) right));
      default -> ((Long) left).compareTo((Long) right);
    };
  }

  private static long toMicroseconds(Interval interval) {
    return (interval.months() * 30L + interval.days()) * Interval.MICROSECONDS_PER_DAY
        + interval.microseconds();
  }
}

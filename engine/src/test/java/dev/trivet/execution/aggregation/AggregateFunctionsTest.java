package dev.trivet.execution.aggregation;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each function's result on a few values, with PostgreSQL's types, scales and errors. */
class AggregateFunctionsTest {
  private static final List<List<Object>> POINTS =
      List.of(List.of(2.0, 1.0), List.of(4.0, 2.0), List.of(9.0, 3.0), Arrays.asList(100.0, null));

  private final ColumnAllocator allocator = new ColumnAllocator();

  @ParameterizedTest
  @CsvSource({
    "avg, 2.3333333333333333",
    "var_pop, 1.5555555555555556",
    "variance, 2.3333333333333333",
    "stddev_pop, 1.2472191289246471",
    "stddev, 1.5275252316519467"
  })
  void exactStatisticHasPostgresScale(String function, BigDecimal expected) {
    assertThat(aggregateValues(function, INTEGER, 1L, 2L, null, 4L)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "corr, 0.9707253433941511",
    "covar_pop, 2.3333333333333335",
    "covar_samp, 3.5",
    "regr_avgx, 2",
    "regr_avgy, 5",
    "regr_count, 3",
    "regr_intercept, -2",
    "regr_r2, 0.9423076923076923",
    "regr_slope, 3.5",
    "regr_sxx, 2",
    "regr_sxy, 7",
    "regr_syy, 26"
  })
  void regressionSkipsIncompletePairs(String function, double expected) {
    Number result = (Number) aggregateRows(function, List.of(DOUBLE, DOUBLE), POINTS);

    assertThat(result.doubleValue()).isCloseTo(expected, within(1e-12));
  }

  @Test
  void exactVarianceSurvivesSquaresBeyondLongRange() {
    long large = Integer.MIN_VALUE;
    assertThat(aggregateValues("var_pop", BIGINT, large, large, -large, -large))
        .isEqualTo(BigDecimal.TWO.pow(62));
  }

  @Test
  void varianceIsUnaffectedByLargeMean() {
    assertThat(aggregateValues("var_samp", DOUBLE, 1e9 + 1, 1e9 + 2, 1e9 + 3)).isEqualTo(1.0);
    assertThat(aggregateValues("var_pop", DOUBLE, 0.1, 0.1, 0.1)).isEqualTo(0.0);
    assertThat(aggregateValues("var_samp", DOUBLE, 1.0)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"stddev_samp, INTEGER", "var_pop, DOUBLE"})
  void statisticSurvivesRepeatedDecomposition(String function, DataType.Kind kind) {
    DataType type = DataType.of(kind);
    List<List<Object>> rows = type.equals(DOUBLE) ? toRows(1.0, 2.0, 6.0) : toRows(1L, 2L, 6L);
    AggregateCall call = createCall(function, List.of(type));
    Decomposition outer = AggregateFunctions.decompose(call, allocator).orElseThrow();
    Decomposition inner =
        AggregateFunctions.decompose(outer.finalCalls().getFirst(), allocator).orElseThrow();
    PlanNode.Aggregate partial =
        createNode(OperatorDriver.createInput(call.arguments()), outer.partialCalls());
    PlanNode.Aggregate merge = createNode(partial, inner.partialCalls());
    PlanNode.Aggregate last = createNode(merge, inner.finalCalls());
    TestOperatorContext context = new TestOperatorContext(2, 0);
    PlanNode.Aggregate whole =
        new PlanNode.Aggregate(partial.input(), List.of(), last.calls(), false);

    List<List<Object>> result =
        OperatorDriver.run(
            whole,
            rows,
            context,
            sink -> create(partial, context, create(merge, context, create(last, context, sink))));

    assertThat(result).containsExactly(List.of(aggregateRows(function, List.of(type), rows)));
  }

  @Test
  void sumIsExactBeyondLongRange() {
    assertThat(aggregateValues("sum", BIGINT, Long.MAX_VALUE, Long.MAX_VALUE, 2L))
        .isEqualTo(BigDecimal.TWO.pow(64));
    BigDecimal largest = new BigDecimal("9".repeat(38));
    assertThat(aggregateValues("sum", DataType.decimal(38, 0), largest, largest, largest.negate()))
        .isEqualTo(largest);
    assertThat(aggregateValues("avg", DataType.decimal(38, 0), largest, largest))
        .isEqualTo(largest);
  }

  @Test
  void sumOutsideItsTypeIsAnError() {
    BigDecimal largest = new BigDecimal("9".repeat(38));
    assertThatThrownBy(
            () -> aggregateValues("sum", DataType.decimal(38, 0), largest, BigDecimal.ONE))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    AggregateCall narrowed =
        new AggregateCall(
            allocator.allocate("sum", BIGINT),
            "sum",
            List.of(allocator.allocate("value", BIGINT)),
            false,
            null,
            List.of());
    assertThatThrownBy(() -> aggregate(narrowed, toRows(Long.MAX_VALUE, 1L)))
        .hasMessage("bigint out of range");
    assertThatThrownBy(() -> aggregateValues("sum", DOUBLE, 1e308, 1e308))
        .hasMessage("value out of range: overflow");
  }

  @Test
  void sumsAndExtremesOfOtherTypes() {
    assertThat(
            aggregateValues(
                "sum", DataType.NUMERIC, new BigDecimal("1.5"), new BigDecimal("2.250")))
        .isEqualTo(new BigDecimal("3.750"));
    assertThat(
            aggregateValues(
                "avg", DataType.INTERVAL, new Interval(1, 0, 0), new Interval(0, 2, 10)))
        .isEqualTo(new Interval(0, 16, 5));
    assertThat((Double) aggregateValues("max", DOUBLE, 1.0, Double.longBitsToDouble(-1))).isNaN();
    assertThat(aggregateValues("min", DOUBLE, -1.0, Double.NaN, -2.0)).isEqualTo(-2.0);
    assertThat(aggregateValues("every", DataType.BOOLEAN, 1L, null, 0L)).isEqualTo(0L);
    assertThat(aggregateValues("bool_or", DataType.BOOLEAN, 1L, null, 0L)).isEqualTo(1L);
  }

  @Test
  void orderedSetAggregates() {
    assertThat(computePercentile("percentile_cont", 0.5)).isEqualTo(2.5);
    assertThat(computePercentile("percentile_cont", 1.0)).isEqualTo(10.0);
    assertThat(computePercentile("percentile_disc", 0.5)).isEqualTo(2.0);
    assertThat(computePercentile("percentile_disc", 0.0)).isEqualTo(1.0);
    assertThatThrownBy(() -> computePercentile("percentile_disc", 1.5))
        .hasMessage("percentile value 1.5 is not between 0 and 1");
    assertThat(aggregateValues("mode", DataType.TEXT, "c", "b", "c", "a", "b")).isEqualTo("b");
  }

  @Test
  void rejectsUndefinedSignature() {
    assertThatThrownBy(() -> AggregateFunctions.resolve("sum", List.of(DataType.TEXT)))
        .hasMessage("function sum(text) does not exist")
        .hasFieldOrPropertyWithValue("sqlState", SqlState.UNDEFINED_FUNCTION);
  }

  private Object computePercentile(String function, double fraction) {
    return aggregateRows(
        function,
        List.of(DOUBLE, DOUBLE),
        Stream.of(3.0, 10.0, 1.0, 2.0).map(value -> List.<Object>of(fraction, value)).toList());
  }

  private Object aggregateValues(String function, DataType type, Object... values) {
    return aggregateRows(function, List.of(type), toRows(values));
  }

  private Object aggregateRows(String function, List<DataType> types, List<List<Object>> rows) {
    return aggregate(createCall(function, types), rows);
  }

  private AggregateCall createCall(String function, List<DataType> types) {
    Signature signature = AggregateFunctions.resolve(function, types);
    List<Column> arguments =
        types.stream().map(type -> allocator.allocate("argument", type)).toList();
    List<SortKey> order =
        AggregateFunctions.isOrderedSet(function)
            ? List.of(new SortKey(arguments.getLast(), false, false))
            : List.of();
    return new AggregateCall(
        allocator.allocate(function, signature.resultType()),
        signature.function(),
        arguments,
        false,
        null,
        order);
  }

  private static Object aggregate(AggregateCall call, List<List<Object>> rows) {
    PlanNode.Aggregate node =
        createNode(OperatorDriver.createInput(call.arguments()), List.of(call));
    TestOperatorContext context = new TestOperatorContext(2, 0);
    return OperatorDriver.run(node, rows, context, sink -> create(node, context, sink))
        .getFirst()
        .getFirst();
  }

  private static PlanNode.Aggregate createNode(PlanNode input, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(input, List.of(), calls, false);
  }

  private static BatchSink create(
      PlanNode.Aggregate node, TestOperatorContext context, BatchSink sink) {
    return AggregationOperator.create(
        node, OperatorDriver.createUnboundedFields(node.input().outputs()), context, sink);
  }

  private static List<List<Object>> toRows(Object... values) {
    return Arrays.stream(values).map(value -> Arrays.asList(value)).toList();
  }
}

package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;
import static dev.trivet.optimizer.skew.Terms.createBigint;
import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes percentiles and modes from the count of each value. Counting has a partial step, so only
 * distinct values are exchanged and sorted. A window then sums the counts up to each value, which
 * tells the indexes that the value has among the sorted rows of its group.
 */
final class OrderedSetRewrite {
  /** With this many rows for each value of a group, counting them costs less than sorting them. */
  private static final double MIN_REDUCTION = 4;

  /** In groups this large, amounts and durations repeat even if no statistic says so. */
  private static final double MIN_LARGE_GROUP_ROW_COUNT = 10_000;

  private final Aggregate aggregate;
  private final ColumnAllocator allocator;
  private final List<AggregateCall> countCalls = new ArrayList<>();
  private final Map<List<SortKey>, List<WindowCall>> windowCalls = new LinkedHashMap<>();
  private final Map<ValueOrder, Counts> countsByOrder = new HashMap<>();

  /** The columns that are computed between the windows and the last aggregate. */
  private final Map<Column, Expression> operands = new LinkedHashMap<>();

  private final List<AggregateCall> finalCalls = new ArrayList<>();

  private record ValueOrder(SortKey key, @Nullable Column filter) {}

  /** The rows of one value have the indexes from {@code end - count} up to {@code end}. */
  private record Counts(Column value, Column count, Column end, Column total) {}

  private OrderedSetRewrite(Aggregate aggregate, ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.allocator = allocator;
  }

  /** Returns null if the rewrite is impossible or would gain nothing. */
  static @Nullable PlanNode rewriteAggregate(
      Aggregate aggregate,
      SkewDetector detector,
      ColumnAllocator allocator,
      UnaryOperator<PlanNode> windowRewriter) {
    List<AggregateCall> orderedCalls =
        aggregate.calls().stream().filter(call -> canRewrite(call, aggregate.input())).toList();
    if (orderedCalls.isEmpty()) {
      return null;
    }
    SplitAggregates others =
        SplitAggregates.split(
            aggregate.calls().stream().filter(call -> !orderedCalls.contains(call)).toList(),
            allocator);
    List<Column> valueKeys =
        Stream.concat(
                aggregate.keys().stream(),
                orderedCalls.stream().map(call -> call.arguments().getLast()))
            .distinct()
            .toList();
    Estimator estimator = detector.estimator();
    double minRowCount =
        Math.max(
            SkewDetector.MIN_ROW_COUNT,
            Math.min(
                MIN_REDUCTION * estimator.countKeyCombinations(aggregate.input(), valueKeys),
                MIN_LARGE_GROUP_ROW_COUNT * estimator.estimate(aggregate).rowCount()));
    return others != null
            && (estimator.estimate(aggregate.input()).rowCount() >= minRowCount
                || detector.hasLargePartition(aggregate.input(), aggregate.keys()))
        ? new OrderedSetRewrite(aggregate, allocator)
            .createPlan(orderedCalls, others, valueKeys, windowRewriter)
        : null;
  }

  private static boolean canRewrite(AggregateCall call, PlanNode input) {
    return switch (call.function()) {
      case "mode" -> true;
      case "percentile_disc" -> findFraction(call, input) != null;
      case "percentile_cont" ->
          call.output().type().equals(DataType.DOUBLE) && findFraction(call, input) != null;
      default -> false;
    };
  }

  /** Returns null unless the fraction is a constant that raises no error. */
  private static @Nullable Constant findFraction(AggregateCall call, PlanNode input) {
    if (input instanceof Project project
        && project.expressions().get(call.arguments().getFirst().findIndex(project.outputs()))
            instanceof Constant constant
        && constant.longValue() != null) {
      double fraction = Double.longBitsToDouble(constant.longValue());
      return fraction >= 0 && fraction <= 1 ? constant : null;
    }
    return null;
  }

  private PlanNode createPlan(
      List<AggregateCall> orderedCalls,
      SplitAggregates others,
      List<Column> valueKeys,
      UnaryOperator<PlanNode> windowRewriter) {
    Map<Column, Expression> results = new HashMap<>(others.results());
    orderedCalls.forEach(call -> results.put(call.output(), defineResult(call)));
    PlanNode plan =
        new Aggregate(
            aggregate.input(),
            valueKeys,
            PlanNodes.concat(countCalls, others.partialCalls()),
            false);
    for (Map.Entry<List<SortKey>, List<WindowCall>> entry : windowCalls.entrySet()) {
      plan =
          windowRewriter.apply(
              new Window(plan, aggregate.keys(), entry.getKey(), entry.getValue()));
    }
    plan =
        new Aggregate(
            Terms.appendColumns(plan, operands),
            aggregate.keys(),
            PlanNodes.concat(finalCalls, others.finalCalls()),
            false);
    return PlanNodes.defineColumns(plan, aggregate.outputs(), results);
  }

  private Expression defineResult(AggregateCall call) {
    SortKey key = call.order().getFirst().withColumn(call.arguments().getLast());
    Counts counts =
        countsByOrder.computeIfAbsent(new ValueOrder(key, call.filter()), this::addCounts);
    if (call.function().equals("mode")) {
      return defineMode(counts, key);
    }
    Constant fraction = requireNonNull(findFraction(call, aggregate.input()));
    Constant one = createBigint(1);
    if (call.function().equals("percentile_disc")) {
      Expression number = roundIndex("ceil", applyFunction("*", fraction, counts.total()));
      return selectIndex(counts, applyFunction("-", applyFunction("greatest", number, one), one));
    }
    Expression index = applyFunction("*", fraction, applyFunction("-", counts.total(), one));
    Column weight = addOperand(applyFunction("-", index, applyFunction("floor", index)));
    return new Call(
        ExpressionCompiler.INTERPOLATE_FUNCTION,
        List.of(
            selectIndex(counts, roundIndex("floor", index)),
            selectIndex(counts, roundIndex("ceil", index)),
            selectValue(weight, null)),
        DataType.DOUBLE);
  }

  /** A value has several counts if the rows were also grouped by another call's value. */
  private Expression defineMode(Counts counts, SortKey key) {
    Bound peers = new Bound(BoundKind.CURRENT_ROW, null);
    Column frequency =
        addWindowCall(
            List.of(key), "sum", List.of(counts.count()), new Frame(FrameUnit.RANGE, peers, peers));
    Column number =
        addWindowCall(
            List.of(new SortKey(frequency, true, false), key),
            "row_number",
            List.of(),
            Terms.UP_TO_PEERS);
    return selectValue(
        counts.value(),
        new And(
            List.of(
                applyFunction("=", number, createBigint(1)),
                applyFunction(">", frequency, createBigint(0)))));
  }

  /** NULL values, and rows that the filter rejects, have the count 0. */
  private Counts addCounts(ValueOrder order) {
    Column value = order.key().column();
    Column count = allocator.allocate("value_count", DataType.BIGINT);
    countCalls.add(
        new AggregateCall(count, "count", List.of(value), false, order.filter(), List.of()));
    List<SortKey> keys = List.of(order.key());
    return new Counts(
        value,
        count,
        addWindowCall(keys, "sum", List.of(count), Terms.UP_TO_ROW),
        addWindowCall(keys, "sum", List.of(count), Terms.ALL_ROWS));
  }

  private Column addWindowCall(
      List<SortKey> order, String function, List<Column> arguments, Frame frame) {
    Column output = allocator.allocate(function, DataType.BIGINT);
    windowCalls
        .computeIfAbsent(order, _ -> new ArrayList<>())
        .add(new WindowCall(output, function, arguments, null, frame));
    return output;
  }

  private static Expression roundIndex(String function, Expression index) {
    return new Cast(applyFunction(function, index), DataType.BIGINT);
  }

  private Column selectIndex(Counts counts, Expression index) {
    return selectValue(
        counts.value(),
        new And(
            List.of(
                applyFunction("<", index, counts.end()),
                applyFunction(">=", index, applyFunction("-", counts.end(), counts.count())))));
  }

  private Column selectValue(Column value, @Nullable Expression condition) {
    Column output = allocator.allocate(value.name(), value.type());
    finalCalls.add(
        new AggregateCall(
            output,
            "any_value",
            List.of(value),
            false,
            condition == null ? null : addOperand(condition),
            List.of()));
    return output;
  }

  private Column addOperand(Expression expression) {
    Column column = allocator.allocate("operand", expression.type());
    operands.put(column, expression);
    return column;
  }
}

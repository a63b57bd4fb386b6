package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;
import static dev.trivet.optimizer.skew.Terms.createBigint;
import static dev.trivet.optimizer.skew.Terms.createChoice;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Decomposition;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes ranks and running aggregates from a row's result within its range of the sort key, and
 * the totals of the partition's other ranges.
 */
final class CumulativeCalls {
  private final ColumnAllocator allocator;

  /** Calls over the rows of one range. */
  private final List<WindowCall> localCalls = new ArrayList<>();

  /** Aggregates of each range, whose frames are unused. */
  private final List<WindowCall> totalCalls = new ArrayList<>();

  /** Calls over the totals of a partition's ranges. */
  private final List<WindowCall> offsetCalls = new ArrayList<>();

  CumulativeCalls(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  List<WindowCall> getLocalCalls() {
    return localCalls;
  }

  /** Adds a call without arguments over each range, whose result is a BIGINT. */
  Column addLocalCount(String function, Frame frame) {
    return addCall(localCalls, function, List.of(), null, frame, DataType.BIGINT);
  }

  /**
   * Returns the value of {@code call} over the rows of {@link #joinOffsets}, or null if it has
   * none.
   */
  @Nullable Expression defineResult(WindowCall call) {
    Constant one = createBigint(1);
    return switch (call.function()) {
      case "row_number", "rank" -> countRows(call.function());
      case "dense_rank" -> {
        Column local = addLocalCount("dense_rank", Terms.UP_TO_PEERS);
        yield combineResults(
            "sum", local, addOffset("sum", addTotal("max", List.of(local)), Terms.PRECEDING_ROWS));
      }
      case "percent_rank" ->
          divideCounts(
              applyFunction("-", countRows("rank"), one),
              applyFunction("greatest", applyFunction("-", countPartitionRows(), one), one));
      case "cume_dist" -> divideCounts(countRows("count"), countPartitionRows());
      case "count", "sum", "min", "max" -> defineAggregate(call);
      case "avg" -> defineAverage(call);
      default -> null;
    };
  }

  /** Returns {@code ntile}: sizes differ by at most one row, and the larger tiles come first. */
  Expression defineTile(long tileCount) {
    Constant one = createBigint(1);
    Expression index = applyFunction("-", countRows("row_number"), one);
    Expression smallSize = applyFunction("/", countPartitionRows(), createBigint(tileCount));
    Expression largeSize = applyFunction("+", smallSize, one);
    Expression largeCount = applyFunction("%", countPartitionRows(), createBigint(tileCount));
    return applyFunction(
        "+",
        one,
        createChoice(
            applyFunction("<", index, applyFunction("*", largeCount, largeSize)),
            applyFunction("/", index, largeSize),
            applyFunction("/", applyFunction("-", index, largeCount), smallSize)));
  }

  /** Joins the totals of other ranges to {@code rows}, which have the columns of {@code locals}. */
  PlanNode joinOffsets(PlanNode rows, Shared locals, List<Column> partitionKeys, SortKey range) {
    if (offsetCalls.isEmpty()) {
      return rows;
    }
    SharedCopy copy = SharedCopy.create(locals, allocator);
    List<Column> keys = PlanNodes.concat(partitionKeys, List.of(range.column()));
    List<AggregateCall> calls =
        totalCalls.stream().map(call -> copy.createTotal(call, call.output())).toList();
    PlanNode offsets =
        new Window(
            new Aggregate(copy.node(), copy.renameColumns(keys), calls, false),
            copy.renameColumns(partitionKeys),
            List.of(range.withColumn(copy.renameColumn(range.column()))),
            offsetCalls);
    return Terms.joinTotals(rows, keys, offsets, copy.renameColumns(keys));
  }

  private @Nullable Expression defineAggregate(WindowCall call) {
    DataType type = call.output().type();
    String merger = call.function().equals("count") ? "sum" : call.function();
    boolean isExact =
        type.isOrderedLong()
            || (merger.equals("sum")
                && (type.kind() == DataType.Kind.DECIMAL || type.equals(DataType.NUMERIC)));
    Frame frame = call.frame();
    boolean isRunning =
        frame.start().kind() == BoundKind.UNBOUNDED_PRECEDING
            && frame.end().kind() == BoundKind.CURRENT_ROW;
    if (!isExact || !(isRunning || frame.coversPartition())) {
      return null;
    }
    Column total =
        addCall(totalCalls, call.function(), call.arguments(), call.filter(), Terms.ALL_ROWS, type);
    return frame.coversPartition()
        ? addOffset(merger, total, Terms.ALL_ROWS)
        : combineResults(
            merger,
            addCall(localCalls, call.function(), call.arguments(), call.filter(), frame, type),
            addOffset(merger, total, Terms.PRECEDING_ROWS));
  }

  private @Nullable Expression defineAverage(WindowCall call) {
    Decomposition steps =
        AggregateFunctions.decompose(
                new AggregateCall(
                    call.output(), "avg", call.arguments(), false, call.filter(), List.of()),
                allocator)
            .orElseThrow();
    Map<Column, Expression> definitions = new HashMap<>();
    for (int index = 0; index < steps.partialCalls().size(); index++) {
      AggregateCall part = steps.partialCalls().get(index);
      Expression value =
          defineAggregate(
              new WindowCall(
                  part.output(), part.function(), part.arguments(), part.filter(), call.frame()));
      if (value == null) {
        return null;
      }
      definitions.put(steps.finalCalls().get(index).output(), value);
    }
    return Expressions.substitute(steps.result(), definitions);
  }

  /** Returns the local result of {@code function} plus the rows of all preceding ranges. */
  private Expression countRows(String function) {
    return combineResults(
        "sum",
        addLocalCount(function, Terms.UP_TO_PEERS),
        addOffset("sum", addTotal("count", List.of()), Terms.PRECEDING_ROWS));
  }

  private Column countPartitionRows() {
    return addOffset("sum", addTotal("count", List.of()), Terms.ALL_ROWS);
  }

  private Column addTotal(String function, List<Column> arguments) {
    return addCall(totalCalls, function, arguments, null, Terms.ALL_ROWS, DataType.BIGINT);
  }

  private Column addOffset(String merger, Column total, Frame frame) {
    return addCall(offsetCalls, merger, List.of(total), null, frame, total.type());
  }

  /** Returns the output of an equal call in {@code calls}, which is added if there is none. */
  private Column addCall(
      List<WindowCall> calls,
      String function,
      List<Column> arguments,
      @Nullable Column filter,
      Frame frame,
      DataType type) {
    for (WindowCall call : calls) {
      if (call.output().type().equals(type)
          && call.equals(new WindowCall(call.output(), function, arguments, filter, frame))) {
        return call.output();
      }
    }
    calls.add(
        new WindowCall(allocator.allocate(function, type), function, arguments, filter, frame));
    return calls.getLast().output();
  }

  /** Like the aggregate {@code merger}, the result ignores a NULL operand. */
  private static Expression combineResults(String merger, Column local, Column offset) {
    Expression both =
        merger.equals("sum")
            ? new Call("+", List.of(local, offset), local.type())
            : createChoice(
                applyFunction(merger.equals("min") ? "<" : ">", offset, local), offset, local);
    return new Coalesce(List.of(both, local, offset));
  }

  private static Expression divideCounts(Expression dividend, Expression divisor) {
    return applyFunction(
        "/", new Cast(dividend, DataType.DOUBLE), new Cast(divisor, DataType.DOUBLE));
  }
}

package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.rewrite.Terms.applyFunction;
import static dev.trivet.optimizer.rewrite.Terms.createBigint;
import static dev.trivet.optimizer.rewrite.Terms.createChoice;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Decomposition;
import dev.trivet.optimizer.rewrite.SharedCopy;
import dev.trivet.optimizer.rewrite.Terms;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SetFunction;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowKind;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes ranks and running aggregates from a row's result within its range of the sort key, and
 * the totals of the partition's other ranges.
 */
final class CumulativeCalls {
  private final ColumnAllocator allocator;

  /** Whether each range is one group of peers, so that a frame consists of whole ranges. */
  private final boolean arePeerRanges;

  /** Calls over the rows of one range. */
  private final List<WindowCall> localCalls = new ArrayList<>();

  /** Aggregates of each range, whose frames are unused. */
  private final List<WindowCall> totalCalls = new ArrayList<>();

  /** Calls over the totals of a partition's ranges. */
  private final List<WindowCall> offsetCalls = new ArrayList<>();

  CumulativeCalls(ColumnAllocator allocator, boolean arePeerRanges) {
    this.arePeerRanges = arePeerRanges;
    this.allocator = allocator;
  }

  List<WindowCall> getLocalCalls() {
    return localCalls;
  }

  /** Adds a call without arguments over each range, whose result is a BIGINT. */
  Column addLocalCount(SetFunction function, Frame frame) {
    return addCall(localCalls, function, List.of(), null, frame, DataType.BIGINT);
  }

  /**
   * Returns the value of {@code call} over the rows of {@link #joinOffsets}, or null if it has
   * none.
   */
  @Nullable Expression defineResult(WindowCall call) {
    Constant one = createBigint(1);
    return switch (call.function()) {
      case WindowKind.ROW_NUMBER, WindowKind.RANK -> countRows(call.function());
      case WindowKind.DENSE_RANK -> {
        Column local = addLocalCount(WindowKind.DENSE_RANK, LogicalPlans.DEFAULT_FRAME);
        yield combineResults(
            AggregateKind.SUM,
            local,
            addOffset(
                AggregateKind.SUM,
                addTotal(AggregateKind.MAX, List.of(local)),
                Terms.PRECEDING_ROWS));
      }
      case WindowKind.PERCENT_RANK ->
          divideCounts(
              applyFunction(Intrinsic.SUBTRACT, countRows(WindowKind.RANK), one),
              applyFunction(
                  Intrinsic.GREATEST,
                  applyFunction(Intrinsic.SUBTRACT, countPartitionRows(), one),
                  one));
      case WindowKind.CUME_DIST ->
          divideCounts(countRows(AggregateKind.COUNT), countPartitionRows());
      case AggregateKind.COUNT, AggregateKind.SUM, AggregateKind.MIN, AggregateKind.MAX ->
          defineAggregate(call);
      case AggregateKind.AVG -> defineAverage(call);
      case WindowKind.FIRST_VALUE, WindowKind.LAST_VALUE -> defineEndValue(call);
      default -> null;
    };
  }

  /** Returns {@code ntile}: sizes differ by at most one row, and the larger tiles come first. */
  Expression defineTile(long tileCount) {
    Constant one = createBigint(1);
    Expression index = applyFunction(Intrinsic.SUBTRACT, countRows(WindowKind.ROW_NUMBER), one);
    Expression smallSize =
        applyFunction(Intrinsic.DIVIDE, countPartitionRows(), createBigint(tileCount));
    Expression largeSize = applyFunction(Intrinsic.ADD, smallSize, one);
    Expression largeCount =
        applyFunction(Intrinsic.REMAINDER, countPartitionRows(), createBigint(tileCount));
    return applyFunction(
        Intrinsic.ADD,
        one,
        createChoice(
            applyFunction(
                Intrinsic.LESS, index, applyFunction(Intrinsic.MULTIPLY, largeCount, largeSize)),
            applyFunction(Intrinsic.DIVIDE, index, largeSize),
            applyFunction(
                Intrinsic.DIVIDE,
                applyFunction(Intrinsic.SUBTRACT, index, largeCount),
                smallSize)));
  }

  /**
   * Joins the totals of the ranges of {@code locals}, which {@code ranges} order, to {@code rows},
   * which have its columns.
   */
  PlanNode joinOffsets(
      PlanNode rows, PlanNode locals, List<Column> partitionKeys, List<SortKey> ranges) {
    if (offsetCalls.isEmpty()) {
      return rows;
    }
    SharedCopy copy = SharedCopy.create(locals, allocator);
    List<Column> keys =
        Stream.concat(partitionKeys.stream(), ranges.stream().map(SortKey::column))
            .distinct()
            .toList();
    List<AggregateCall> calls =
        totalCalls.stream().map(call -> copy.createTotal(call, call.output())).toList();
    PlanNode offsets =
        new Window(
            new Aggregate(copy.node(), copy.renameColumns(keys), calls, false),
            copy.renameColumns(partitionKeys),
            ranges.stream().map(key -> key.withColumn(copy.renameColumn(key.column()))).toList(),
            offsetCalls);
    return Terms.joinTotals(rows, keys, offsets, copy.renameColumns(keys));
  }

  private @Nullable Expression defineEndValue(WindowCall call) {
    Frame frame = call.frame();
    if (!frame.coversPartition() && !isRunning(frame)) {
      return null;
    }
    DataType type = call.output().type();
    Column local = addCall(localCalls, call.function(), call.arguments(), null, frame, type);
    if (isRunning(frame) && call.function() == WindowKind.LAST_VALUE) {
      return local;
    }
    Column total =
        addCall(totalCalls, AggregateKind.ANY_VALUE, List.of(local), null, Terms.ALL_ROWS, type);
    return addOffset(call.function(), total, Terms.ALL_ROWS);
  }

  private static boolean isRunning(Frame frame) {
    return frame.start().kind() == BoundKind.UNBOUNDED_PRECEDING
        && frame.end().kind() == BoundKind.CURRENT_ROW;
  }

  private @Nullable Expression defineAggregate(WindowCall call) {
    DataType type = call.output().type();
    SetFunction merger =
        call.function() == AggregateKind.COUNT ? AggregateKind.SUM : call.function();
    boolean isExact =
        type.isOrderedLong()
            || (type.isString() && type.isCanonical())
            || (merger == AggregateKind.SUM
                && (type.kind() == DataType.Kind.DECIMAL || type.equals(DataType.NUMERIC)));
    Frame frame = call.frame();
    boolean isRemainder =
        frame.start().kind() == BoundKind.CURRENT_ROW
            && frame.end().kind() == BoundKind.UNBOUNDED_FOLLOWING;
    if (!isExact
        || !(arePeerRanges
            || isRemainder
            || isRunning(frame)
            || frame.equals(Terms.PRECEDING_ROWS)
            || frame.coversPartition())) {
      return null;
    }
    Column total =
        addCall(totalCalls, call.function(), call.arguments(), call.filter(), Terms.ALL_ROWS, type);
    if (arePeerRanges) {
      Column merged = addOffset(merger, total, frame);
      return call.function() == AggregateKind.COUNT
          ? new Coalesce(List.of(merged, createBigint(0)))
          : merged;
    }
    return frame.coversPartition()
        ? addOffset(merger, total, Terms.ALL_ROWS)
        : combineResults(
            merger,
            addCall(localCalls, call.function(), call.arguments(), call.filter(), frame, type),
            addOffset(merger, total, isRemainder ? Terms.FOLLOWING_ROWS : Terms.PRECEDING_ROWS));
  }

  private @Nullable Expression defineAverage(WindowCall call) {
    Decomposition steps =
        AggregateFunctions.decompose(
                new AggregateCall(
                    call.output(),
                    AggregateKind.AVG,
                    call.arguments(),
                    false,
                    call.filter(),
                    List.of()),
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
  private Expression countRows(SetFunction function) {
    return combineResults(
        AggregateKind.SUM,
        addLocalCount(function, LogicalPlans.DEFAULT_FRAME),
        addOffset(
            AggregateKind.SUM, addTotal(AggregateKind.COUNT, List.of()), Terms.PRECEDING_ROWS));
  }

  private Column countPartitionRows() {
    return addOffset(AggregateKind.SUM, addTotal(AggregateKind.COUNT, List.of()), Terms.ALL_ROWS);
  }

  private Column addTotal(SetFunction function, List<Column> arguments) {
    return addCall(totalCalls, function, arguments, null, Terms.ALL_ROWS, DataType.BIGINT);
  }

  private Column addOffset(SetFunction merger, Column total, Frame frame) {
    return addCall(offsetCalls, merger, List.of(total), null, frame, total.type());
  }

  /** Returns the output of an equal call in {@code calls}, which is added if there is none. */
  private Column addCall(
      List<WindowCall> calls,
      SetFunction function,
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
        new WindowCall(
            allocator.allocate(function.toString(), type), function, arguments, filter, frame));
    return calls.getLast().output();
  }

  /** Like the aggregate {@code merger}, the result ignores a NULL operand. */
  private static Expression combineResults(SetFunction merger, Column local, Column offset) {
    Expression both =
        merger == AggregateKind.SUM
            ? new Call(Intrinsic.ADD, List.of(local, offset), local.type())
            : createChoice(
                applyFunction(
                    merger == AggregateKind.MIN ? Intrinsic.LESS : Intrinsic.GREATER,
                    offset,
                    local),
                offset,
                local);
    return new Coalesce(List.of(both, local, offset));
  }

  private static Expression divideCounts(Expression dividend, Expression divisor) {
    return applyFunction(
        Intrinsic.DIVIDE, new Cast(dividend, DataType.DOUBLE), new Cast(divisor, DataType.DOUBLE));
  }
}

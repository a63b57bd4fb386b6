package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.window.WindowFunctions;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a large window without PARTITION BY over all tasks.
 *
 * <p>An aggregate over all rows is computed once and joined. For ranks and running totals, the
 * first sort key's domain is cut into ranges, which become the partitions. A row's result is then
 * its result within its range plus the totals of all preceding ranges.
 */
public final class GlobalWindows {
  /** Below this, one task sorts the rows faster than a second fragment can start. */
  private static final double MIN_ROW_COUNT = 200_000;

  /** Ranges reach tasks by their hash, so it takes many to even out. */
  private static final int RANGE_COUNT = 1 << 14;

  private static final Frame PRECEDING_ROWS =
      new Frame(
          FrameUnit.ROWS,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.PRECEDING, Constant.ofLong(DataType.BIGINT, 1)));

  private final Estimator estimator;
  private final ColumnAllocator allocator;

  private GlobalWindows(Estimator estimator, ColumnAllocator allocator) {
    this.estimator = estimator;
    this.allocator = allocator;
  }

  /** Returns an equivalent plan that emits at least {@code resultColumns}. */
  public static PlanNode distribute(
      PlanNode root, List<Column> resultColumns, Estimator estimator, ColumnAllocator allocator) {
    if (Plans.findNodes(root, Window.class).stream()
        .allMatch(window -> !window.partitionKeys().isEmpty())) {
      return root;
    }
    return ColumnPruner.prune(
        PlanNodes.transformBottomUp(root, new GlobalWindows(estimator, allocator)::rewrite),
        resultColumns);
  }

  private PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Window window)
        || !window.partitionKeys().isEmpty()
        || estimator.estimate(window.input()).rowCount() < MIN_ROW_COUNT) {
      return node;
    }
    if (window.order().isEmpty()) {
      return window.calls().stream().allMatch(GlobalWindows::isTotal) ? joinTotals(window) : node;
    }
    Expression range =
        window.calls().stream().allMatch(GlobalWindows::isCumulative)
            ? findRangeExpression(window)
            : null;
    return range == null ? node : splitIntoRanges(window, range);
  }

  /** Without ORDER BY all rows are peers, so a RANGE frame holds them all. */
  private static boolean isTotal(WindowCall call) {
    return !WindowFunctions.isWindowFunction(call.function())
        && call.frame().unit() == FrameUnit.RANGE;
  }

  private static boolean isCumulative(WindowCall call) {
    DataType type = call.output().type();
    return isRank(call)
        || ((call.function().equals("count") || call.function().equals("sum"))
            && (type.isInteger() || type.kind() == DataType.Kind.DECIMAL)
            && call.frame().start().kind() == BoundKind.UNBOUNDED_PRECEDING
            && call.frame().end().kind() == BoundKind.CURRENT_ROW);
  }

  private static boolean isRank(WindowCall call) {
    return call.function().equals("row_number") || call.function().equals("rank");
  }

  /** Returns a non-decreasing function of the first sort key, or null if its bounds are unknown. */
  private static @Nullable Expression findRangeExpression(Window window) {
    Column key = window.order().getFirst().column();
    Domain domain =
        Domains.getFields(window.input()).get(key.findIndex(window.input().outputs())).domain();
    if (!key.type().isOrderedLong()
        || domain.minimum() == Domains.getTypeDomain(key.type()).minimum()) {
      return null;
    }
    long width = Long.divideUnsigned(domain.maximum() - domain.minimum(), RANGE_COUNT) + 1;
    Expression value =
        new Call(ExpressionCompiler.PHYSICAL_VALUE_FUNCTION, List.of(key), DataType.BIGINT);
    return new Call("/", List.of(value, Constant.ofLong(DataType.BIGINT, width)), DataType.BIGINT);
  }

  private PlanNode joinTotals(Window window) {
    SharedRows rows = share(window.input());
    List<AggregateCall> calls =
        window.calls().stream().map(call -> rows.createTotal(call, call.output())).toList();
    PlanNode totals = new Aggregate(rows.copy(), List.of(), calls, false);
    return PlanNodes.createJoin(
        JoinType.INNER, rows.original(), totals, Constant.TRUE, window.outputs(), null);
  }

  private PlanNode splitIntoRanges(Window window, Expression rangeExpression) {
    Column range = allocator.allocate("sort_range", DataType.BIGINT);
    SharedRows rows =
        share(
            PlanNodes.defineColumns(
                window.input(),
                PlanNodes.concat(window.input().outputs(), List.of(range)),
                Map.of(range, rangeExpression)));
    List<WindowCall> localCalls = new ArrayList<>();
    List<AggregateCall> totalCalls = new ArrayList<>();
    List<WindowCall> offsetCalls = new ArrayList<>();
    Map<Column, Expression> results = new HashMap<>();
    for (WindowCall call : window.calls()) {
      Column local = copyColumn(call.output());
      Column total = copyColumn(call.output());
      Column offset =
          allocator.allocate(
              "preceding_total",
              AggregateFunctions.resolve("sum", List.of(total.type())).resultType());
      localCalls.add(
          new WindowCall(local, call.function(), call.arguments(), call.filter(), call.frame()));
      totalCalls.add(rows.createTotal(call, total));
      offsetCalls.add(new WindowCall(offset, "sum", List.of(total), null, PRECEDING_ROWS));
      results.put(call.output(), addNullable(local, offset));
    }
    SortKey key = window.order().getFirst();
    Column totalRange = rows.rename(range);
    PlanNode locals = new Window(rows.original(), List.of(range), window.order(), localCalls);
    PlanNode offsets =
        new Window(
            new Aggregate(rows.copy(), List.of(totalRange), totalCalls, false),
            List.of(),
            List.of(new SortKey(totalRange, key.descending(), key.nullsFirst())),
            offsetCalls);
    Expression isSameRange =
        new Call("is_not_distinct_from", List.of(range, totalRange), DataType.BOOLEAN);
    // Every row has a match. Only this join type guarantees that the totals are the build side.
    PlanNode joined =
        PlanNodes.createJoin(
            JoinType.SINGLE,
            locals,
            offsets,
            isSameRange,
            PlanNodes.concat(locals.outputs(), offsets.outputs()),
            null);
    return PlanNodes.defineColumns(joined, window.outputs(), results);
  }

  /** Like {@code sum}, the result ignores a NULL operand. */
  private static Expression addNullable(Column local, Column offset) {
    Expression addend = new Cast(offset, local.type());
    return new Coalesce(
        List.of(new Call("+", List.of(local, addend), local.type()), local, addend));
  }

  private SharedRows share(PlanNode input) {
    Shared original = PlanNodes.createShared(input, allocator);
    List<Column> copies = input.outputs().stream().map(this::copyColumn).toList();
    return new SharedRows(
        original,
        new Shared(original.id(), new Project(input, copies, List.copyOf(input.outputs()))));
  }

  private Column copyColumn(Column column) {
    return allocator.allocate(column.name(), column.type());
  }

  /** Two uses of the same rows, with different columns. */
  private record SharedRows(Shared original, Shared copy) {
    Column rename(Column column) {
      return copy.outputs().get(column.findIndex(original.outputs()));
    }

    /** Returns the aggregate over the copy that totals what {@code call} accumulates. */
    AggregateCall createTotal(WindowCall call, Column output) {
      return new AggregateCall(
          output,
          isRank(call) ? "count" : call.function(),
          call.arguments().stream().map(this::rename).toList(),
          false,
          call.filter() == null ? null : rename(call.filter()),
          List.of());
    }
  }
}

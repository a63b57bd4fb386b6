package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;
import static dev.trivet.optimizer.skew.Terms.createBigint;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Cuts each partition of a window into ranges of its first sort key, which are evaluated apart.
 *
 * <p>{@link CumulativeCalls} corrects the calls that read all preceding rows. A call with a bounded
 * {@link Reach} is wrong only near the ends of a range, so a second window evaluates it again over
 * just those rows and their neighbors.
 */
final class RangeSplit {
  /** Ranges reach lanes by their hash, so it takes many to even out. */
  private static final int RANGES_PER_LANE = 128;

  private static final int MAX_RANGE_COUNT = 1 << 17;

  /** A range has at least this many times the rows that the second window reads of it. */
  private static final int MIN_RANGE_REACHES = 32;

  private final Window window;
  private final ColumnAllocator allocator;
  private final List<Field> fields;
  private final CumulativeCalls cumulativeCalls;
  private final Map<Column, Expression> results = new HashMap<>();
  private final List<WindowCall> boundedCalls = new ArrayList<>();
  private Reach reach = new Reach(0, 0);

  private RangeSplit(Window window, ColumnAllocator allocator) {
    this.window = window;
    this.allocator = allocator;
    fields = Domains.getFields(window.input());
    cumulativeCalls = new CumulativeCalls(allocator);
  }

  /** Returns null if the sort key or one of the calls does not allow it. */
  static @Nullable PlanNode splitWindow(
      Window window, SkewDetector detector, ColumnAllocator allocator) {
    RangeSplit split = new RangeSplit(window, allocator);
    if (window.order().isEmpty() || !window.calls().stream().allMatch(split::tryAddCall)) {
      return null;
    }
    Estimate rows = detector.estimator().estimate(window.input());
    double totalCount =
        Math.min(
            Math.min(MAX_RANGE_COUNT, (double) RANGES_PER_LANE * detector.laneCount()),
            rows.rowCount() / MIN_RANGE_REACHES / (2.0 * split.reach.getRowCount() + 1));
    int rangeCount =
        (int) Math.max(4, totalCount * rows.findLargestFraction(window.partitionKeys()));
    Column key = window.order().getFirst().column();
    Expression range =
        SortRanges.createRangeExpression(
            key, split.getDomain(key), rows.getColumn(key), rangeCount);
    return range == null ? null : split.createPlan(range);
  }

  private boolean tryAddCall(WindowCall call) {
    if (call.frame().tieKeyCount() > 0) {
      return false;
    }
    Reach callReach = Reach.findReach(call, this::getDomain);
    if (callReach != null) {
      reach = reach.mergeReach(callReach);
      boundedCalls.add(call);
      return true;
    }
    Expression result =
        call.function().equals("ntile") ? defineTile(call) : cumulativeCalls.defineResult(call);
    if (result != null) {
      results.put(call.output(), result);
    }
    return result != null;
  }

  private @Nullable Expression defineTile(WindowCall call) {
    Domain counts = getDomain(call.arguments().getFirst());
    return !counts.nullable() && counts.minimum() == counts.maximum() && counts.minimum() > 0
        ? cumulativeCalls.defineTile(counts.minimum())
        : null;
  }

  private Domain getDomain(Column column) {
    return fields.get(column.findIndex(window.input().outputs())).domain();
  }

  private PlanNode createPlan(Expression rangeExpression) {
    Column range = allocator.allocate("sort_range", DataType.BIGINT);
    SortKey rangeKey = window.order().getFirst().withColumn(range);
    Column number = cumulativeCalls.addLocalCount("row_number", Terms.UP_TO_PEERS);
    Column size = cumulativeCalls.addLocalCount("count", Terms.ALL_ROWS);
    Shared locals =
        PlanNodes.createShared(
            new Window(
                Terms.appendColumns(window.input(), Map.of(range, rangeExpression)),
                PlanNodes.concat(window.partitionKeys(), List.of(range)),
                window.order(),
                PlanNodes.concat(boundedCalls, cumulativeCalls.getLocalCalls())),
            allocator);
    PlanNode rows = boundedCalls.isEmpty() ? locals : correctEnds(locals, rangeKey, number, size);
    return PlanNodes.defineColumns(
        cumulativeCalls.joinOffsets(rows, locals, window.partitionKeys(), rangeKey),
        window.outputs(),
        results);
  }

  /** Returns the rows of {@code locals} with the right results of the bounded calls. */
  private PlanNode correctEnds(Shared locals, SortKey range, Column number, Column size) {
    Expression isWrong = reachesBeyondRange(reach, number, size);
    SharedCopy ends = SharedCopy.create(locals, allocator);
    Map<Column, Expression> renames = PlanNodes.mapByIndex(locals.outputs(), ends.node().outputs());
    List<Column> correctedColumns = new ArrayList<>(ends.node().outputs());
    List<WindowCall> calls = new ArrayList<>();
    for (WindowCall call : boundedCalls) {
      Column output = allocator.allocate(call.output().name(), call.output().type());
      calls.add(ends.renameCall(call, output));
      correctedColumns.set(call.output().findIndex(locals.outputs()), output);
    }
    // The row number keeps peers in the order that the first window gave them.
    PlanNode corrected =
        new Window(
            ends.filterRows(
                reachesBeyondRange(
                    new Reach(reach.getRowCount(), reach.getRowCount()), number, size)),
            ends.renameColumns(window.partitionKeys()),
            List.of(
                range.withColumn(ends.renameColumn(range.column())),
                new SortKey(ends.renameColumn(number), false, false)),
            calls);
    return new Union(
        List.of(
            SharedCopy.create(locals, allocator).filterRows(applyFunction("not", isWrong)),
            PlanNodes.selectColumns(
                new Filter(corrected, Expressions.substitute(isWrong, renames)), correctedColumns)),
        locals.outputs());
  }

  private static Expression reachesBeyondRange(Reach reach, Column number, Column size) {
    return new Or(
        List.of(
            applyFunction("<=", number, createBigint(reach.precedingCount())),
            applyFunction(
                "<", applyFunction("-", size, number), createBigint(reach.followingCount()))));
  }
}

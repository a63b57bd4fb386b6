package dev.trivet.optimizer.skew;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.SharedCopy;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.optimizer.rewrite.Terms;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowKind;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the rows of a window's large partitions from the others.
 *
 * @param rows the window's input with {@code number}, in a form that can be copied
 * @param number identifies a large partition among those with the same {@code otherKeys}, and is
 *     NULL in small ones
 * @param fraction the expected fraction of the rows that have a number
 */
record HotPartitions(PlanNode rows, Column number, List<Column> otherKeys, double fraction) {
  /**
   * The frequent values of one key are used if all are known. Otherwise the plan counts each
   * partition.
   */
  static HotPartitions findPartitions(
      Window window, SkewDetector detector, ColumnAllocator allocator) {
    Estimate estimate = detector.estimator().estimate(window.input());
    double minFraction = detector.getMinFraction(estimate);
    List<Column> keys = window.partitionKeys();
    Column key =
        Collections.max(
            keys, Comparator.comparingDouble(column -> estimate.getColumn(column).distinctCount()));
    ColumnEstimate column = estimate.getColumn(key);
    List<ColumnEstimate.FrequentValue> hotValues =
        Stream.concat(
                Stream.of(
                    new ColumnEstimate.FrequentValue(
                        Constant.ofNull(key.type()), column.nullFraction())),
                column.frequentValues().stream())
            .filter(value -> value.fraction() >= minFraction)
            .toList();
    boolean areKnown =
        !hotValues.isEmpty()
            && hotValues.stream().allMatch(value -> value.value() != null)
            && (key.type().isOrderedLong() || key.type().isString());
    PlanNode input = SharedInputs.shareIfCostly(window.input(), allocator);
    Column number = allocator.allocate("hot_" + key.name(), DataType.BIGINT);
    return new HotPartitions(
        areKnown
            ? Terms.appendColumns(input, Map.of(number, numberValues(key, hotValues)))
            : joinLargePartitions(
                input, keys, (long) (minFraction * estimate.rowCount()), number, allocator),
        number,
        areKnown ? keys.stream().filter(other -> !other.equals(key)).toList() : List.of(),
        Math.clamp(
            hotValues.stream().mapToDouble(ColumnEstimate.FrequentValue::fraction).sum(), 0, 1));
  }

  private static Expression numberValues(Column key, List<ColumnEstimate.FrequentValue> values) {
    return new Case(
        values.stream()
            .map(frequent -> requireNonNull(frequent.value()))
            .map(
                value ->
                    value.isNull()
                        ? Conditions.isNull(key)
                        : Conditions.isEqual(
                            key, new Constant(key.type(), value.longValue(), value.bytesValue())))
            .toList(),
        IntStream.range(0, values.size()).<Expression>mapToObj(Terms::createBigint).toList(),
        Constant.ofNull(DataType.BIGINT));
  }

  /** The order is total, so that a repeated fragment computes the same numbers. */
  private static PlanNode joinLargePartitions(
      PlanNode input,
      List<Column> keys,
      long minRowCount,
      Column number,
      ColumnAllocator allocator) {
    SharedCopy copy = SharedCopy.create(input, allocator);
    List<Column> groupKeys = copy.renameColumns(keys);
    Column rowCount = allocator.allocate("row_count", DataType.BIGINT);
    PlanNode large =
        new Filter(
            new Aggregate(
                copy.node(),
                groupKeys,
                List.of(LogicalPlans.createAggregateCall(rowCount, AggregateKind.COUNT, List.of())),
                false),
            Terms.applyFunction(Intrinsic.GREATER, rowCount, Terms.createBigint(minRowCount)));
    List<SortKey> order =
        LogicalPlans.concatenate(List.of(rowCount), groupKeys).stream()
            .map(column -> new SortKey(column, true, false))
            .toList();
    PlanNode numbered =
        new Window(
            new Sort(large, order, 0, SkewDetector.MAX_PARTITION_COUNT),
            List.of(),
            order,
            List.of(
                new WindowCall(
                    number, WindowKind.ROW_NUMBER, List.of(), null, LogicalPlans.DEFAULT_FRAME)));
    return Terms.joinTotals(input, keys, PlanNodes.createShared(numbered, allocator), groupKeys);
  }
}

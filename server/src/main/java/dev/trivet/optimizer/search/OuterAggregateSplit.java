package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.rewrite.ExpressionErrors;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits an aggregate above a LEFT join into an early one on the join's right input and a late one
 * that merges its groups. A left row without a match stands for one row of NULLs, whose partial
 * results are computed above the join.
 */
final class OuterAggregateSplit {
  /** The functions whose result for any number of equal values is that value. */
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "any_value", "bool_and", "bool_or");

  private static final Constant ONE = Constant.ofLong(DataType.BIGINT, 1);

  private final Aggregate aggregate;
  private final SplitAggregates split;
  private final JoinGraph graph;
  private final long inputMask;
  private final PlanNode input;
  private final ColumnAllocator allocator;
  private final Map<Column, Expression> definitions;
  private final Map<Column, Expression> nullRow;

  /** The rows of an early group. It is NULL above the join where there is no match. */
  private final Column rowCount;

  private final Set<Column> earlyKeys = new LinkedHashSet<>();
  private final List<AggregateCall> earlyCalls = new ArrayList<>();
  private final Map<Column, Expression> earlyValues = new HashMap<>();
  private final Map<Column, Expression> lateValues = new HashMap<>();

  private OuterAggregateSplit(
      Aggregate aggregate,
      SplitAggregates split,
      JoinGraph graph,
      long inputMask,
      ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.split = split;
    this.graph = graph;
    this.inputMask = inputMask;
    this.allocator = allocator;
    input = graph.getNodes(inputMask).getFirst();
    definitions = PlanNodes.mapByIndex(aggregate.input().outputs(), graph.outputExpressions());
    nullRow = PlanNodes.mapToNulls(input.outputs());
    rowCount = allocator.allocate("count", DataType.BIGINT);
    earlyCalls.add(new AggregateCall(rowCount, "count", List.of(), false, null, List.of()));
    earlyKeys.addAll(ExistenceSummary.findReadOutputs(graph.getPredicates(), input));
    aggregate.keys().forEach(this::addKey);
  }

  /** Returns null if a call cannot be split. {@code graph} is that of the aggregate's input. */
  static @Nullable OuterAggregateSplit create(
      Aggregate aggregate, JoinGraph graph, long inputMask, ColumnAllocator allocator) {
    SplitAggregates split = SplitAggregates.split(aggregate.calls(), allocator);
    if (split == null) {
      return null;
    }
    OuterAggregateSplit result =
        new OuterAggregateSplit(aggregate, split, graph, inputMask, allocator);
    return split.partialCalls().stream().allMatch(result::tryAddCall) ? result : null;
  }

  Aggregate createEarlyAggregate() {
    List<Column> keys = List.copyOf(earlyKeys);
    return new Aggregate(
        PlanNodes.defineColumns(input, PlanNodes.findInputColumns(keys, earlyCalls), earlyValues),
        keys,
        earlyCalls,
        false);
  }

  /**
   * Returns a plan with the original outputs, given one for the rows of {@link
   * #createEarlyAggregate}.
   */
  PlanNode createPlan(PlanNode earlyGroups) {
    PlanNode joined =
        JoinTrees.joinInputs(
            graph.withInput(Long.numberOfTrailingZeros(inputMask), earlyGroups),
            null,
            0,
            graph.getFullMask());
    PlanNode lateRows =
        PlanNodes.defineColumns(
            joined, PlanNodes.findInputColumns(aggregate.keys(), split.finalCalls()), lateValues);
    return PlanNodes.defineColumns(
        new Aggregate(lateRows, aggregate.keys(), split.finalCalls(), false),
        aggregate.outputs(),
        split.results());
  }

  private void addKey(Column key) {
    Expression value = resolve(key);
    if (!(value instanceof Column) && canComputeEarly(List.of(key))) {
      Column early = defineEarlyColumn(key);
      earlyKeys.add(early);
      lateValues.put(key, selectByMatch(early, value));
    } else {
      earlyKeys.addAll(ExistenceSummary.findReadOutputs(List.of(value), input));
      lateValues.put(key, value);
    }
  }

  private boolean tryAddCall(AggregateCall call) {
    List<Column> operands = PlanNodes.findInputColumns(List.of(), List.of(call));
    boolean isRepeatable =
        call.function().equals("count") || IDEMPOTENT_FUNCTIONS.contains(call.function());
    if (isRepeatable && (getMask(operands) & inputMask) == 0) {
      lateValues.put(call.output(), aggregateCopies(call, new Coalesce(List.of(rowCount, ONE))));
      return true;
    }
    if (!(isRepeatable || call.function().equals("sum")) || !canComputeEarly(operands)) {
      return false;
    }
    Column early = allocator.allocate(call.output().name(), call.output().type());
    earlyCalls.add(
        new AggregateCall(
            early,
            call.function(),
            call.arguments().stream().map(this::defineEarlyColumn).toList(),
            false,
            call.filter() == null ? null : defineEarlyColumn(call.filter()),
            List.of()));
    lateValues.put(call.output(), selectByMatch(early, aggregateCopies(call, ONE)));
    return true;
  }

  /**
   * Returns the result of {@code call} for {@code copyCount} copies of one row; for a sum, one
   * copy.
   */
  private Expression aggregateCopies(AggregateCall call, Expression copyCount) {
    List<Expression> conjuncts =
        new ArrayList<>(List.of(call.filter() == null ? Constant.TRUE : resolve(call.filter())));
    call.arguments()
        .forEach(argument -> conjuncts.add(Predicates.createNotNullTest(resolve(argument))));
    List<Expression> condition = List.of(Expressions.combineConjuncts(conjuncts));
    DataType type = call.output().type();
    return call.function().equals("count")
        ? new Case(condition, List.of(copyCount), Constant.ofLong(type, 0))
        : new Case(
            condition,
            List.of(new Cast(resolve(call.arguments().getFirst()), type)),
            Constant.ofNull(type));
  }

  /**
   * Returns {@code matched} where the join has a match, and elsewhere {@code unmatched} on the row
   * of NULLs.
   */
  private Expression selectByMatch(Column matched, Expression unmatched) {
    Expression value = ConstantFolder.fold(Expressions.substitute(unmatched, nullRow));
    return value instanceof Constant constant && constant.isNull()
        ? matched
        : new Case(List.of(Predicates.createNotNullTest(rowCount)), List.of(matched), value);
  }

  /** The early aggregate also sees rows that the join drops, and those must raise no error. */
  private boolean canComputeEarly(List<Column> columns) {
    return getMask(columns) == inputMask
        && columns.stream()
            .noneMatch(column -> ExpressionErrors.canFail(resolve(column), List.of(input)));
  }

  private Column defineEarlyColumn(Column column) {
    Column early = allocator.allocate(column.name(), column.type());
    earlyValues.put(early, resolve(column));
    return early;
  }

  private long getMask(List<Column> columns) {
    return graph.getMask(PlanNodes.findColumns(PlanNodes.substituteAll(columns, definitions)));
  }

  private Expression resolve(Column column) {
    return Expressions.substitute(column, definitions);
  }
}

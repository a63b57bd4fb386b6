package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites DISTINCT calls as two levels of grouping. The inner level also groups by the distinct
 * arguments, so it is partitioned by them and no task has to hold one group's whole value set.
 */
public final class DistinctAggregates {
  static final Set<String> DUPLICATE_INSENSITIVE =
      Set.of("min", "max", "any_value", "bool_and", "bool_or");

  private final ColumnAllocator allocator;

  /** What makes a row count once: the arguments and the filter of a DISTINCT call. */
  private record DistinctInput(List<Column> arguments, @Nullable Column filter) {
    static DistinctInput of(AggregateCall call) {
      return new DistinctInput(call.arguments(), call.filter());
    }

    List<AggregateCall> selectCalls(List<AggregateCall> calls) {
      return calls.stream().filter(call -> of(call).equals(this)).toList();
    }

    Expression getCondition() {
      return filter == null ? Constant.TRUE : filter;
    }
  }

  private DistinctAggregates(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  public static PlanNode removeDistinctCalls(PlanNode root, RuleContext context) {
    return PlanNodes.transformBottomUp(
        root, new DistinctAggregates(context.getAllocator())::rewriteNode);
  }

  private PlanNode rewriteNode(PlanNode node) {
    if (!(node instanceof Aggregate aggregate)
        || aggregate.calls().stream().noneMatch(AggregateCall::distinct)) {
      return node;
    }
    List<AggregateCall> distinctCalls = new ArrayList<>();
    List<AggregateCall> plainCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      boolean isDistinct = call.distinct() && !DUPLICATE_INSENSITIVE.contains(call.function());
      (isDistinct ? distinctCalls : plainCalls).add(bindCall(call, Map.of(), call.filter()));
    }
    List<DistinctInput> inputs = distinctCalls.stream().map(DistinctInput::of).distinct().toList();
    PlanNode result;
    if (inputs.isEmpty() || SplitAggregates.split(plainCalls, allocator) == null) {
      result = markFirstRows(aggregate, inputs, distinctCalls, plainCalls);
    } else if (inputs.size() == 1) {
      result = groupTwice(aggregate.input(), aggregate.keys(), distinctCalls, plainCalls);
    } else {
      result = expandAndGroupTwice(aggregate, inputs, distinctCalls, plainCalls);
    }
    return PlanNodes.selectColumns(result, aggregate.outputs());
  }

  private PlanNode groupTwice(
      PlanNode input,
      List<Column> keys,
      List<AggregateCall> distinctCalls,
      List<AggregateCall> plainCalls) {
    SplitAggregates split = requireNonNull(SplitAggregates.split(plainCalls, allocator));
    Aggregate inner =
        new Aggregate(
            input, PlanNodes.findInputColumns(keys, distinctCalls), split.partialCalls(), false);
    Aggregate outer =
        new Aggregate(inner, keys, PlanNodes.concat(distinctCalls, split.finalCalls()), false);
    List<Column> outputs = new ArrayList<>(keys);
    PlanNodes.concat(distinctCalls, plainCalls).forEach(call -> outputs.add(call.output()));
    return PlanNodes.defineColumns(outer, outputs, split.results());
  }

  /**
   * Emits each row once per distinct input, with the other inputs' arguments NULL. Longs that are
   * only counted share one column, so that the rows stay narrow.
   */
  private PlanNode expandAndGroupTwice(
      Aggregate aggregate,
      List<DistinctInput> inputs,
      List<AggregateCall> distinctCalls,
      List<AggregateCall> plainCalls) {
    ExpandBuilder expand = new ExpandBuilder(inputs.size());
    PlanNodes.findInputColumns(aggregate.keys(), plainCalls).forEach(expand::addToAll);
    List<AggregateCall> boundDistinctCalls = new ArrayList<>();
    Column sharedArgument = allocator.allocate("counted_value", DataType.BIGINT);
    for (int copy = 0; copy < inputs.size(); copy++) {
      DistinctInput input = inputs.get(copy);
      List<AggregateCall> users = input.selectCalls(distinctCalls);
      Map<Column, Column> arguments = new HashMap<>();
      boolean isShared =
          input.arguments().getFirst().type().isOrderedLong()
              && users.stream().allMatch(call -> call.function().equals("count"));
      for (Column argument : input.arguments()) {
        arguments.put(
            argument,
            isShared
                ? expand.setInOne(copy, sharedArgument, Expressions.getPhysicalValue(argument))
                : expand.addToOne(copy, argument.name(), argument));
      }
      // Every function skips the other copies if their first argument is NULL.
      Column filter =
          input.filter() == null && !isShared ? null : expand.addFilter(copy, input.getCondition());
      users.forEach(call -> boundDistinctCalls.add(bindCall(call, arguments, filter)));
    }
    List<AggregateCall> boundPlainCalls = new ArrayList<>();
    for (AggregateCall call : plainCalls) {
      boundPlainCalls.add(
          bindCall(call, Map.of(), expand.addFilter(0, DistinctInput.of(call).getCondition())));
    }
    return groupTwice(
        expand.build(aggregate.input()), aggregate.keys(), boundDistinctCalls, boundPlainCalls);
  }

  /**
   * Beside a call that needs all rows of its group: numbers the duplicates and counts the first.
   */
  private PlanNode markFirstRows(
      Aggregate aggregate,
      List<DistinctInput> inputs,
      List<AggregateCall> distinctCalls,
      List<AggregateCall> plainCalls) {
    PlanNode plan = aggregate.input();
    List<AggregateCall> calls = new ArrayList<>(plainCalls);
    for (DistinctInput input : inputs) {
      List<AggregateCall> users = input.selectCalls(distinctCalls);
      Column rowNumber = allocator.allocate("row_number", DataType.BIGINT);
      WindowCall.Frame frame =
          new WindowCall.Frame(
              WindowCall.FrameUnit.ROWS,
              new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
              new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null));
      WindowCall numbering = new WindowCall(rowNumber, "row_number", List.of(), null, frame);
      plan =
          new Window(
              plan,
              PlanNodes.findInputColumns(aggregate.keys(), users),
              List.of(),
              List.of(numbering));
      Column isFirst = allocator.allocate("is_first", DataType.BOOLEAN);
      Expression condition =
          new And(
              List.of(
                  Predicates.createEquality(rowNumber, Constant.ofLong(DataType.BIGINT, 1)),
                  input.getCondition()));
      plan =
          PlanNodes.defineColumns(
              plan, PlanNodes.concat(plan.outputs(), List.of(isFirst)), Map.of(isFirst, condition));
      users.forEach(call -> calls.add(bindCall(call, Map.of(), isFirst)));
    }
    return new Aggregate(plan, aggregate.keys(), calls, false);
  }

  /** Returns {@code call} without DISTINCT, over renamed columns and with another filter. */
  static AggregateCall bindCall(
      AggregateCall call, Map<Column, Column> renames, @Nullable Column filter) {
    List<Column> arguments =
        call.arguments().stream().map(column -> renames.getOrDefault(column, column)).toList();
    return new AggregateCall(
        call.output(),
        call.function(),
        arguments,
        false,
        filter,
        renameKeys(call.order(), renames));
  }

  static List<SortKey> renameKeys(List<SortKey> keys, Map<Column, Column> renames) {
    return keys.stream()
        .map(key -> key.withColumn(renames.getOrDefault(key.column(), key.column())))
        .toList();
  }

  /** Collects the outputs and projections of an {@link Expand}. */
  private final class ExpandBuilder {
    private final List<Column> outputs = new ArrayList<>();
    private final List<List<Expression>> projections = new ArrayList<>();

    ExpandBuilder(int copyCount) {
      for (int copy = 0; copy < copyCount; copy++) {
        projections.add(new ArrayList<>());
      }
    }

    void addToAll(Column column) {
      outputs.add(column);
      projections.forEach(projection -> projection.add(column));
    }

    /** Returns a new column that is {@code value} in one copy and NULL in the others. */
    Column addToOne(int owner, String name, Expression value) {
      return setInOne(owner, allocator.allocate(name, value.type()), value);
    }

    /** Returns a new column that is {@code condition} in one copy and false in the others. */
    Column addFilter(int owner, Expression condition) {
      outputs.add(allocator.allocate("is_counted", DataType.BOOLEAN));
      projections.forEach(projection -> projection.add(Constant.FALSE));
      return setInOne(owner, outputs.getLast(), condition);
    }

    /** Sets {@code output} in one copy. If it is new, it is NULL in the others. */
    Column setInOne(int owner, Column output, Expression value) {
      if (!outputs.contains(output)) {
        outputs.add(output);
        projections.forEach(projection -> projection.add(Constant.ofNull(output.type())));
      }
      projections.get(owner).set(outputs.indexOf(output), value);
      return output;
    }

    Expand build(PlanNode input) {
      return new Expand(input, outputs, projections);
    }
  }
}

package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.Table;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Decomposition;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.optimizer.rewrite.ColumnClasses;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The partial results of an aggregate. The argument of a DISTINCT call becomes a further key of the
 * state, unless it is a fact table's key: those have too many values, but their counts add up while
 * appends bring only new ones.
 */
final class AggregateState implements StateForm {
  private final Aggregate aggregate;
  private final SplitAggregates steps;
  private final List<AggregateCall> keyedCalls;
  private final List<Column> stateKeys;
  private final ColumnAllocator allocator;

  private AggregateState(
      Aggregate aggregate,
      SplitAggregates steps,
      List<AggregateCall> keyedCalls,
      ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.steps = steps;
    this.keyedCalls = keyedCalls;
    this.allocator = allocator;
    stateKeys = PlanNodes.findInputColumns(aggregate.keys(), keyedCalls);
  }

  /** Returns null if a call needs all rows of a group at once. */
  static @Nullable AggregateState create(
      Aggregate aggregate, Table factTable, ColumnAllocator allocator) {
    Set<Column> factKeys = findKeyColumns(aggregate.input(), factTable);
    // A further key would spread one counted value over several rows of the state.
    boolean addsDistinctCounts =
        aggregate.calls().stream()
            .filter(AggregateCall::distinct)
            .allMatch(
                call -> call.function().equals("count") && factKeys.containsAll(call.arguments()));
    SplitAggregates steps =
        new SplitAggregates(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    List<AggregateCall> keyedCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (call.distinct() && !addsDistinctCounts) {
        keyedCalls.add(call);
        continue;
      }
      Decomposition parts =
          AggregateFunctions.decompose(setDistinct(call, false), allocator).orElse(null);
      if (parts == null) {
        return null;
      }
      parts
          .partialCalls()
          .forEach(part -> steps.partialCalls().add(setDistinct(part, call.distinct())));
      steps.finalCalls().addAll(parts.finalCalls());
      steps.results().put(call.output(), parts.result());
    }
    return new AggregateState(aggregate, steps, keyedCalls, allocator);
  }

  @Override
  public PlanNode getInput() {
    return aggregate.input();
  }

  @Override
  public PlanNode createState(PlanNode rows) {
    return new Aggregate(rows, stateKeys, steps.partialCalls(), false);
  }

  @Override
  public PlanNode mergeStates(PlanNode states) {
    // The partial step of a final call turns states into a state.
    SplitAggregates merges =
        Objects.requireNonNull(SplitAggregates.split(steps.finalCalls(), allocator));
    return new Aggregate(states, stateKeys, merges.partialCalls(), false);
  }

  @Override
  public PlanNode finishState(PlanNode state) {
    PlanNode totals =
        new Aggregate(
            state, aggregate.keys(), PlanNodes.concat(steps.finalCalls(), keyedCalls), false);
    return PlanNodes.defineColumns(totals, aggregate.outputs(), steps.results());
  }

  @Override
  public List<Column> getDisjointColumns() {
    return steps.partialCalls().stream()
        .filter(AggregateCall::distinct)
        .flatMap(call -> call.arguments().stream())
        .toList();
  }

  private static AggregateCall setDistinct(AggregateCall call, boolean distinct) {
    return new AggregateCall(
        call.output(), call.function(), call.arguments(), distinct, call.filter(), call.order());
  }

  /**
   * Returns the columns that copy, or are joined to, the one-column distribution key of a table.
   */
  private static Set<Column> findKeyColumns(PlanNode plan, Table table) {
    ColumnClasses classes = new ColumnClasses();
    for (Join join : Plans.findNodes(plan, Join.class)) {
      Expressions.splitConjuncts(join.residual()).stream()
          .map(Predicates::findEqualColumns)
          .filter(equal -> !equal.isEmpty())
          .forEach(equal -> classes.addEquality(equal.getFirst(), equal.getLast()));
    }
    for (Project project : Plans.findNodes(plan, Project.class)) {
      PlanNodes.mapByIndex(project.outputs(), project.expressions())
          .forEach(
              (output, expression) -> {
                if (expression instanceof Column source && !source.equals(output)) {
                  classes.addEquality(output, source);
                }
              });
    }
    return Plans.findNodes(plan, Scan.class).stream()
        .filter(scan -> scan.tableId() == table.id())
        .flatMap(scan -> scan.columns().stream())
        .filter(
            column ->
                table.layout().keyIndexes().equals(List.of(column.storageIndex()))
                    && column.column().type().isOrderedLong())
        .flatMap(column -> classes.getEqualColumns(column.column()).stream())
        .collect(Collectors.toSet());
  }
}

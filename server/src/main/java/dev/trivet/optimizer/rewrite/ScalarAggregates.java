package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proposes to compute all aggregates without keys over the same table in one scan. */
public final class ScalarAggregates {
  private final ColumnAllocator allocator;
  private final Map<Integer, ScanColumn> scanColumns = new TreeMap<>();
  private final Set<Expression> scanFilters = new LinkedHashSet<>();
  private final Map<Expression, Column> operands = new LinkedHashMap<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  private ScalarAggregates(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a plan with the rows of {@code root}, or null if no table has two such aggregates. */
  public static @Nullable PlanNode propose(PlanNode root, ColumnAllocator allocator) {
    Map<PlanNode, PlanNode> replacements = new HashMap<>();
    Plans.findNodes(root, Aggregate.class).stream()
        .filter(ScalarAggregates::canMerge)
        .distinct()
        .collect(
            Collectors.groupingBy(
                aggregate -> getScan(aggregate).tableId(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(group -> group.size() > 1)
        .forEach(group -> new ScalarAggregates(allocator).mergeAggregates(group, replacements));
    return replacements.isEmpty()
        ? null
        : PlanNodes.transformBottomUp(
            root, node -> node instanceof Aggregate ? replacements.getOrDefault(node, node) : node);
  }

  /** Operands are computed on the other aggregates' rows too, where they must raise no error. */
  private static boolean canMerge(Aggregate aggregate) {
    PlanNode input = aggregate.input();
    return aggregate.keys().isEmpty()
        && (input instanceof Project project ? project.input() : input) instanceof Scan scan
        && SharedInputs.isCheapAndDeterministic(input)
        && aggregate.calls().stream().allMatch(call -> call.order().isEmpty())
        && getDefinitions(input).values().stream()
            .noneMatch(value -> ExpressionErrors.canFail(value, List.of(scan)));
  }

  private static Scan getScan(Aggregate aggregate) {
    return Plans.findNodes(aggregate, Scan.class).getFirst();
  }

  private static Map<Column, Expression> getDefinitions(PlanNode node) {
    return node instanceof Project project
        ? PlanNodes.mapByIndex(project.outputs(), project.expressions())
        : Map.of();
  }

  private void mergeAggregates(List<Aggregate> aggregates, Map<PlanNode, PlanNode> replacements) {
    aggregates.forEach(this::addCalls);
    Scan first = getScan(aggregates.getFirst());
    Scan scan =
        new Scan(
            first.tableId(),
            first.tableName(),
            List.copyOf(scanColumns.values()),
            Expressions.combineConjuncts(
                Predicates.normalize(List.of(new Or(List.copyOf(scanFilters))))),
            List.of(),
            scanColumns.values().stream().map(ScanColumn::column).toList());
    PlanNode rows =
        new Project(scan, List.copyOf(operands.values()), List.copyOf(operands.keySet()));
    Shared merged = PlanNodes.createShared(new Aggregate(rows, List.of(), calls, false), allocator);
    for (Aggregate aggregate : aggregates) {
      SharedCopy copy = SharedCopy.create(merged, allocator);
      replacements.put(
          aggregate,
          new Project(
              copy.node(),
              aggregate.outputs(),
              List.copyOf(copy.renameColumns(aggregate.outputs()))));
    }
  }

  private void addCalls(Aggregate aggregate) {
    Scan scan = getScan(aggregate);
    Map<Column, Expression> renames = new HashMap<>();
    scan.columns()
        .forEach(
            column ->
                renames.put(
                    column.column(),
                    scanColumns.computeIfAbsent(column.storageIndex(), _ -> column).column()));
    Map<Column, Expression> definitions = getDefinitions(aggregate.input());
    UnaryOperator<Expression> resolver =
        value -> Expressions.substitute(Expressions.substitute(value, definitions), renames);
    Function<Expression, Column> adder =
        value ->
            operands.computeIfAbsent(
                resolver.apply(value), _ -> allocator.allocate("operand", value.type()));
    scanFilters.add(Expressions.substitute(scan.filter(), renames));
    for (AggregateCall call : aggregate.calls()) {
      Expression filter =
          call.filter() == null ? scan.filter() : new And(List.of(scan.filter(), call.filter()));
      calls.add(
          new AggregateCall(
              call.output(),
              call.function(),
              call.arguments().stream().map(adder).toList(),
              false,
              filter.equals(Constant.TRUE) ? null : adder.apply(filter),
              List.of()));
    }
  }
}

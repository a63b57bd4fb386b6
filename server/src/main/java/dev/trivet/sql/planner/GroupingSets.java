package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Aggregates by one or more grouping sets in one pass. With several sets, each input row is emitted
 * once per set, with the set's index and with NULL for the keys that the set lacks.
 */
public final class GroupingSets {
  private final PlanContext context;
  private final List<List<Column>> sets;
  private final List<Column> keys;
  private final List<Column> outputKeys;
  private final Column setIndex;

  /** The input expression of each column that the calls read after the expansion. */
  private final Map<Column, Expression> operands = new LinkedHashMap<>();

  private final Map<Expression, Column> operandColumns = new HashMap<>();

  /** The expression over the output keys of each column that is computed after the expansion. */
  private final Map<Column, Expression> groupOperands = new LinkedHashMap<>();

  public GroupingSets(PlanContext context, List<List<Column>> sets) {
    this.context = context;
    this.sets = sets;
    this.keys = sets.stream().flatMap(List::stream).distinct().toList();
    this.outputKeys = sets.size() == 1 ? keys : context.allocateLike(keys);
    this.setIndex = context.allocate("grouping_set", DataType.INTEGER);
  }

  public Column getOutputKey(Column key) {
    return outputKeys.get(keys.indexOf(key));
  }

  /** Returns a column for a call's argument that is computed from the output keys. */
  public Column addGroupOperand(Expression definition) {
    Column column = context.allocate("operand", definition.type());
    groupOperands.put(column, definition);
    return column;
  }

  public PlanNode aggregate(PlanNode input, List<AggregateCall> calls) {
    if (sets.size() == 1) {
      return new PlanNode.Aggregate(input, keys, calls, false);
    }
    SplitAggregates split =
        keys.isEmpty() ? null : SplitAggregates.split(calls, context.getAllocator());
    if (split == null) {
      return aggregateEachSet(input, calls);
    }
    // Grouping by all keys first makes the expansion repeat groups and not rows.
    PlanNode merged =
        aggregateEachSet(
            new PlanNode.Aggregate(input, keys, split.partialCalls(), false), split.finalCalls());
    List<Column> outputs = new ArrayList<>(Plans.concatenate(List.of(setIndex), outputKeys));
    calls.forEach(call -> outputs.add(call.output()));
    return new PlanNode.Project(
        merged,
        outputs,
        outputs.stream().map(output -> Expressions.substitute(output, split.results())).toList());
  }

  private PlanNode aggregateEachSet(PlanNode input, List<AggregateCall> calls) {
    List<AggregateCall> expandedCalls = calls.stream().map(this::redirectCall).toList();
    List<Column> groupKeys = Plans.concatenate(List.of(setIndex), outputKeys);
    List<Column> outputs = Plans.concatenate(groupKeys, operands.keySet());
    List<List<Expression>> projections =
        IntStream.range(0, sets.size())
            .mapToObj(index -> Plans.concatenate(createKeyValues(index), operands.values()))
            .toList();
    PlanNode expanded;
    if (sets.contains(List.<Column>of())) {
      PlanNode rows = new PlanNode.Expand(input, context.allocateLike(outputs), projections);
      expanded = new PlanNode.Union(List.of(rows, createSeedRows(outputs)), outputs);
    } else {
      expanded = new PlanNode.Expand(input, outputs, projections);
    }
    if (!groupOperands.isEmpty()) {
      PlanBuilder builder = new PlanBuilder(context, expanded);
      List<Expression> definitions = List.copyOf(groupOperands.values());
      List<Expression> values =
          definitions.stream().<Expression>map(builder.addColumns(definitions)).toList();
      expanded = Plans.extend(builder.getPlan(), List.copyOf(groupOperands.keySet()), values);
    }
    return new PlanNode.Aggregate(expanded, groupKeys, expandedCalls, false);
  }

  /** Returns {@code GROUPING(arguments)}: one bit per argument, set if the row's set lacks it. */
  public Expression createMask(List<Column> arguments) {
    List<Expression> conditions = new ArrayList<>();
    List<Expression> masks = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      int mask = 0;
      for (Column argument : arguments) {
        mask = (mask << 1) | (sets.get(index).contains(argument) ? 0 : 1);
      }
      if (mask != 0) {
        conditions.add(Conditions.compare("=", setIndex, createInteger(index)));
        masks.add(createInteger(mask));
      }
    }
    return masks.isEmpty()
        ? createInteger(0)
        : new Expression.Case(conditions, masks, createInteger(0));
  }

  /**
   * An empty set has a group even if there is no input, so it gets a seed row whose operands are
   * all NULL. Every aggregate skips such a row, because {@code count(*)} counts a constant here.
   */
  private PlanNode createSeedRows(List<Column> outputs) {
    List<Constant> nulls =
        operands.keySet().stream().map(column -> Constant.ofNull(column.type())).toList();
    List<List<Expression>> rows =
        IntStream.range(0, sets.size())
            .filter(index -> sets.get(index).isEmpty())
            .mapToObj(index -> Plans.concatenate(createKeyValues(index), nulls))
            .toList();
    return new PlanNode.Values(context.allocateLike(outputs), rows);
  }

  private List<Expression> createKeyValues(int index) {
    List<Expression> values = new ArrayList<>(List.of(createInteger(index)));
    for (Column key : keys) {
      values.add(sets.get(index).contains(key) ? key : Constant.ofNull(key.type()));
    }
    return values;
  }

  private AggregateCall redirectCall(AggregateCall call) {
    List<Column> arguments =
        call.arguments().isEmpty()
            ? List.of(addOperand(Constant.TRUE))
            : call.arguments().stream().map(this::addOperand).toList();
    return new AggregateCall(
        call.output(),
        call.function(),
        arguments,
        call.distinct(),
        call.filter() == null ? null : addOperand(call.filter()),
        call.order().stream()
            .map(key -> new SortKey(addOperand(key.column()), key.descending(), key.nullsFirst()))
            .toList());
  }

  private Column addOperand(Expression input) {
    if (input instanceof Column groupOperand && groupOperands.containsKey(groupOperand)) {
      return groupOperand;
    }
    Column column =
        operandColumns.computeIfAbsent(input, _ -> context.allocate("operand", input.type()));
    operands.put(column, input);
    return column;
  }

  private static Constant createInteger(int value) {
    return Constant.ofLong(DataType.INTEGER, value);
  }
}

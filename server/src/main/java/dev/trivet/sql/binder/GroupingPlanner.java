package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.ColumnRenamer;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.GroupingSets;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.Subquery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Adds a block's aggregation to its plan, and rewrites expressions to read the groups. */
final class GroupingPlanner {
  private static final String UNGROUPED =
      "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function";
  private static final String UNGROUPED_IN_SUBQUERY =
      "subquery uses ungrouped column \"%s\" from outer query";

  private final PlanBuilder builder;
  private final Namespace namespace;
  private final BlockCalls calls;
  private final Set<Column> inputColumns;
  private final ExpressionMatcher matcher;
  private final WrittenForms writtenForms;
  private final Map<Expression, Column> keyColumns = new LinkedHashMap<>();
  private boolean hasSingleSet;

  GroupingPlanner(PlanBuilder builder, Namespace namespace, BlockCalls calls, BindContext context) {
    this.matcher = context.getMatcher();
    this.writtenForms = context.getWrittenForms();
    this.builder = builder;
    this.namespace = namespace;
    this.calls = calls;
    this.inputColumns = Set.copyOf(builder.getPlan().outputs());
  }

  void addAggregate(List<List<Expression>> sets, List<SortKey> inputOrder) {
    hasSingleSet = sets.size() == 1;
    List<Expression> keys = sets.stream().flatMap(List::stream).distinct().toList();
    List<Expression> operands = new ArrayList<>(keys);
    for (BoundCall call : calls.aggregates().keySet()) {
      call.getOperands().stream().skip(countGroupArguments(call, sets)).forEach(operands::add);
    }
    Function<Expression, Column> columns = builder.addColumns(operands);

    GroupingSets grouping =
        new GroupingSets(
            builder.getContext(),
            sets.stream().map(set -> set.stream().map(columns).toList()).toList());
    keys.forEach(key -> keyColumns.put(key, grouping.getOutputKey(columns.apply(key))));
    List<AggregateCall> aggregates = new ArrayList<>();
    calls
        .aggregates()
        .forEach(
            (call, output) -> {
              List<Column> arguments = new ArrayList<>();
              for (Expression argument : call.arguments()) {
                arguments.add(
                    arguments.size() < countGroupArguments(call, sets)
                        ? grouping.addGroupOperand(rewrite(argument))
                        : columns.apply(argument));
              }
              aggregates.add(createCall(call, output, arguments, columns, inputOrder));
            });
    PlanNode grouped = grouping.aggregate(builder.getPlan(), aggregates);

    List<Expression> masks = new ArrayList<>();
    for (List<Expression> arguments : calls.groupings().keySet()) {
      masks.add(
          grouping.createMask(
              arguments.stream().map(this::getGroupingArgument).map(columns).toList()));
    }
    builder.setPlan(Plans.extend(grouped, List.copyOf(calls.groupings().values()), masks));
    if (sets.size() == 1) {
      calls.aggregates().keySet().forEach(this::checkDirectArguments);
    }
  }

  /** Returns the number of leading arguments that see NULL for the keys that a set lacks. */
  private static int countGroupArguments(BoundCall call, List<List<Expression>> sets) {
    return sets.size() > 1
            && AggregateFunctions.isOrderedSet(call.function())
            && !Expressions.findColumns(call.arguments().getFirst()).isEmpty()
        ? call.arguments().size() - 1
        : 0;
  }

  private Expression getGroupingArgument(Expression argument) {
    return matcher
        .findMatch(argument, keyColumns.keySet())
        .orElseThrow(
            () ->
                createError(
                    "arguments to GROUPING must be grouping expressions of the associated query level"));
  }

  private @Nullable Column findKeyColumn(Expression expression) {
    return matcher.findMatch(expression, keyColumns.keySet()).map(keyColumns::get).orElse(null);
  }

  /** A constant matches no key: a select item that is one has been isolated. */
  Expression rewrite(Expression expression) {
    Column key =
        expression instanceof Constant || writtenForms.isGenerated(expression)
            ? null
            : findKeyColumn(expression);
    if (key != null) {
      return key;
    }
    if (hasSingleSet
        && expression instanceof Expression.Call call
        && call.function().equals("not")
        && writtenForms.isGenerated(call.arguments().getFirst())) {
      return Expressions.mapChildren(call, this::rewriteNegatedTest);
    }
    if (!(expression instanceof Column column)) {
      return Expressions.mapChildren(expression, operand -> rewriteOperand(expression, operand));
    }
    PlanContext context = builder.getContext();
    Subquery subquery = context.findSubquery(column);
    if (subquery != null) {
      PlanNode plan =
          ColumnRenamer.rename(
              subquery.plan(), outer -> rewriteColumn(outer, UNGROUPED_IN_SUBQUERY));
      context.replaceSubquery(
          column, new Subquery(subquery.kind(), plan, rewrite(subquery.expression())));
    }
    return rewriteColumn(column, UNGROUPED);
  }

  /**
   * PostgreSQL expands NOT IN and NOT BETWEEN into the opposite tests, each of which can be a key.
   * With several sets, the binder has done the same.
   */
  private Expression rewriteNegatedTest(Expression test) {
    Column key = findKeyColumn(createOppositeTest(test));
    if (key != null) {
      return Conditions.negate(key);
    }
    return (test instanceof Expression.And || test instanceof Expression.Or)
            && findKeyColumn(test) == null
        ? Expressions.mapChildren(test, this::rewriteNegatedTest)
        : rewrite(test);
  }

  private static Expression createOppositeTest(Expression test) {
    List<Expression> operands = Expressions.getChildren(test);
    String operator =
        test instanceof Expression.Call call
            ? ComparisonBinder.NEGATED_OPERATORS.get(call.function())
            : null;
    return switch (test) {
      case Expression.And _ -> new Expression.Or(createOppositeTests(operands));
      case Expression.Or _ -> new Expression.And(createOppositeTests(operands));
      default ->
          operator == null
              ? Conditions.negate(test)
              : new Expression.Call(operator, operands, test.type());
    };
  }

  private static List<Expression> createOppositeTests(List<Expression> tests) {
    return tests.stream().map(GroupingPlanner::createOppositeTest).toList();
  }

  private Expression rewriteOperand(Expression parent, Expression operand) {
    Column key =
        writtenForms.findImplicitCast(parent, operand).map(this::findKeyColumn).orElse(null);
    if (key == null) {
      return rewrite(operand);
    }
    // The parent was resolved for the operand's type, which holds every value of the key.
    return key.type().equals(operand.type()) ? key : new Expression.Cast(key, operand.type());
  }

  private Column rewriteColumn(Column column, String errorFormat) {
    Column key =
        inputColumns.contains(column)
            ? findKeyColumn(column)
            : keyColumns.getOrDefault(column, column);
    if (key == null) {
      throw createError(errorFormat.formatted(namespace.findName(column).orElse(column.name())));
    }
    return key;
  }

  /** The direct arguments of an ordered-set aggregate must have one value in each group. */
  private void checkDirectArguments(BoundCall call) {
    if (AggregateFunctions.isOrderedSet(call.function())) {
      call.arguments().subList(0, call.arguments().size() - 1).forEach(this::rewrite);
    }
  }

  private static AggregateCall createCall(
      BoundCall call,
      Column output,
      List<Column> arguments,
      Function<Expression, Column> columns,
      List<SortKey> inputOrder) {
    List<SortKey> order = OrderKey.toSortKeys(call.order(), columns);
    if (AggregateFunctions.isConcatenation(call.function())) {
      // PostgreSQL removes duplicates by sorting the arguments.
      order =
          Plans.refineOrder(
              order,
              call.distinct()
                  ? List.of(new SortKey(columns.apply(call.arguments().getFirst()), false, false))
                  : inputOrder);
    }
    return new AggregateCall(
        output,
        call.function(),
        List.copyOf(arguments),
        call.distinct(),
        call.filter() == null ? null : columns.apply(call.filter()),
        order);
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlState.GROUPING_ERROR, message, 0);
  }
}

package dev.trivet.sql.binder;

import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import dev.trivet.sql.planner.Subquery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT. All clauses are first bound against the FROM clause, because any of them can
 * contain the aggregate call that makes the block a grouped one.
 */
final class SelectBinder {
  private final BindContext context;
  private final SelectBlock block;
  private final Source source;
  private final List<PrimaryKeyScan> primaryKeyScans;
  private final Scope scope;
  private final BlockCalls calls;
  private final PlanBuilder builder;
  private final @Nullable ParameterizedKeys parameterizedKeys;

  SelectBinder(BindContext context, SelectBlock block, Scope outer) {
    this.context = context;
    this.block = block;
    List<PrimaryKeyScan> openScans = context.getPrimaryKeyScans();
    int outerScanCount = openScans.size();
    this.source = new FromBinder(context, outer).bindFiltered(block.from(), block.where());
    List<PrimaryKeyScan> ownScans = openScans.subList(outerScanCount, openScans.size());
    this.primaryKeyScans = List.copyOf(ownScans);
    ownScans.clear();
    this.scope =
        outer.nest(source.namespace()).markUnreachableIf(context.isEmptyCatalogPlan(source.plan()));
    this.calls = BlockCalls.create(block.windows());
    this.builder = new PlanBuilder(context.getPlans(), source.plan());
    this.parameterizedKeys =
        block.groupingSets().size() > 1 ? new ParameterizedKeys(context) : null;
  }

  /** {@code limitInference} infers the parameter types of OFFSET and LIMIT, before the windows'. */
  Relation bind(List<Query.OrderItem> orderItems, Runnable limitInference) {
    context.getSettingAccesses().removeNullExtendedColumns(source.plan());
    if (parameterizedKeys != null) {
      addParameterizedKeys(parameterizedKeys);
    }
    boolean hasSetCalls = CatalogSetCalls.expandCalls(context, block.items(), scope, builder);
    SelectList list = SelectList.bind(context, block.items(), createBinder("SELECT"));
    if (block.where() != null) {
      builder.addFilter(new ExpressionBinder(context, scope, "WHERE").bindCondition(block.where()));
    }
    Expression having =
        block.having() == null
            ? Constant.TRUE
            : createBinder("HAVING").bindCondition(block.having());
    checkCalls(having, "HAVING", true);
    // ORDER BY decides parameter types before GROUP BY, but several sets change the items that it
    // names.
    Supplier<List<OrderKey>> bindOrder = () -> list.bindOrder(orderItems, createBinder("ORDER BY"));
    List<OrderKey> firstOrder =
        parameterizedKeys == null || context.getParameters().hasUnknownType()
            ? bindOrder.get()
            : List.of();
    List<List<Expression>> groupingSets = bindGroupingSets(list);
    List<OrderKey> order = parameterizedKeys == null ? firstOrder : bindOrder.get();
    List<Expression> distinctKeys =
        block.distinctOn().stream()
            .map(key -> list.bindKey(key, createBinder("DISTINCT ON")))
            .toList();

    if (!context.getParameters().hasValues()) {
      limitInference.run();
    }
    new WindowBinder(context, createBinder("WINDOW"), calls).inferParameterTypes();

    if (context.getSettings().isAssigningBlock(block)) {
      SettingStages stages = new SettingStages(context, calls);
      stages.assignStages(
          source.plan(), groupingSets.stream().flatMap(List::stream).distinct().toList());
      if (!block.distinct()
          && SettingStages.needsSort(order, builder.getPlan(), source.resultOrder())) {
        stages.postponeVolatileItems(
            list.getValues(), Plans.concatenate(OrderKey.getExpressions(order), distinctKeys));
      }
    }

    boolean isGrouped =
        !block.groupingSets().isEmpty()
            || block.having() != null
            || !calls.aggregates().isEmpty()
            || !calls.groupings().isEmpty();
    if (isGrouped || !calls.windows().isEmpty()) {
      if (hasSetCalls) {
        throw SqlException.unsupported("a set-returning function beside aggregates or windows", 0);
      }
      context.getTyping().getBarriers().addAggregatingBlock(block);
    }
    List<Expression> keys = new ArrayList<>(distinctKeys);
    keys.addAll(OrderKey.getExpressions(order));
    groupingSets.forEach(keys::addAll);
    calls.windows().keySet().forEach(window -> keys.addAll(window.keys().getOperands()));
    if (!keys.stream().distinct().allMatch(list.getValues()::contains)) {
      context.getTyping().getBarriers().addBlockWithHiddenKey(block);
    }
    List<Expression> outputs =
        Stream.of(list.getValues(), keys, List.of(having))
            .flatMap(List::stream)
            .collect(Collectors.toCollection(ArrayList::new));
    calls.windows().keySet().forEach(window -> outputs.addAll(window.getOperands()));
    UnaryOperator<Expression> rewriter =
        isGrouped
            ? addGrouping(
                PrimaryKeyScan.addDependentKeys(
                    groupingSets, primaryKeyScans, outputs, context.getPlans()))
            : UnaryOperator.identity();
    builder.addFilter(rewriter.apply(having));
    WindowPlanner.addWindows(builder, calls.windows(), rewriter, getInputOrder(builder.getPlan()));
    Relation rows = addOutputs(list, order, distinctKeys, rewriter);
    context.getSettingAccesses().addColumns(calls, list.getValues(), rows.columns());
    return rows;
  }

  /**
   * As in PostgreSQL, rows keep the order of a sorted subquery, as far as {@code plan} has its
   * keys.
   */
  private List<SortKey> getInputOrder(PlanNode plan) {
    return getAvailableKeys(source.order(), plan);
  }

  private static List<SortKey> getAvailableKeys(List<SortKey> order, PlanNode plan) {
    return order.stream().takeWhile(key -> plan.outputs().contains(key.column())).toList();
  }

  private ExpressionBinder createBinder(String clause) {
    return new ExpressionBinder(context, scope.withCalls(calls), clause, parameterizedKeys);
  }

  private void addParameterizedKeys(ParameterizedKeys keys) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "GROUP BY", keys);
    block.groupingSets().stream()
        .flatMap(List::stream)
        .distinct()
        .flatMap(key -> SelectList.findKeySyntax(key, block.items(), scope).stream())
        .filter(key -> !(key instanceof SqlExpression.ColumnName))
        .sorted(Comparator.comparingInt(key -> key.toString().length()))
        .forEach(
            key ->
                keys.addKey(
                    () -> context.getParameters().bindWithoutInference(() -> binder.bind(key))));
  }

  private List<List<Expression>> bindGroupingSets(SelectList list) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "GROUP BY", parameterizedKeys);
    Map<SqlExpression, Expression> keys = new HashMap<>();
    List<List<Expression>> sets = new ArrayList<>();
    for (List<SqlExpression> set : block.groupingSets()) {
      sets.add(
          set.stream()
              .map(
                  key ->
                      keys.computeIfAbsent(
                          key,
                          _ -> list.bindGroupingKey(key, binder, block.groupingSets().size() > 1)))
              .toList());
    }
    keys.values().forEach(key -> checkCalls(key, "GROUP BY", false));
    return sets.isEmpty() ? List.of(List.of()) : sets;
  }

  /** Returns the function that rewrites an expression over the input to one over the groups. */
  private UnaryOperator<Expression> addGrouping(List<List<Expression>> sets) {
    GroupingPlanner planner = new GroupingPlanner(builder, source.namespace(), calls, context);
    planner.addAggregate(sets, source.order());
    return planner::rewrite;
  }

  private void checkCalls(Expression expression, String clause, boolean allowsAggregates) {
    for (Column column : Expressions.findColumns(expression)) {
      Subquery subquery = context.getPlans().findSubquery(column);
      if (subquery != null) {
        checkCalls(subquery.expression(), clause, allowsAggregates);
      }
      if (calls.windows().containsValue(column)) {
        throw CallBinder.createWindowError(clause, 0);
      }
      if (!allowsAggregates && calls.isAggregate(column)) {
        throw CallBinder.createAggregateError(clause, 0);
      }
    }
  }

  /** Adds the select list, the sort keys that it lacks, and DISTINCT. */
  private Relation addOutputs(
      SelectList list,
      List<OrderKey> order,
      List<Expression> distinctKeys,
      UnaryOperator<Expression> rewriter) {
    List<Expression> expressions =
        new ArrayList<>(
            list.getValues().stream().map(context.getTyping()::resolveUntyped).toList());
    List<String> names = new ArrayList<>(list.getNames());
    for (Expression key : Plans.concatenate(OrderKey.getExpressions(order), distinctKeys)) {
      if (!expressions.contains(key)) {
        if (block.distinct()) {
          throw createReferenceError(
              "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
        }
        expressions.add(key);
        names.add("sort_key");
      }
    }
    List<Expression> rewritten = expressions.stream().map(rewriter).toList();
    List<Column> columns = builder.addDistinctColumns(rewritten, names);
    context.getObjectIdentifiers().recordCopies(expressions, columns);
    Function<Expression, Column> findColumn = key -> columns.get(expressions.indexOf(key));
    List<SortKey> sortKeys = OrderKey.toSortKeys(order, findColumn);

    PlanNode plan =
        block.distinct() ? Plans.distinct(builder.getPlan(), columns) : builder.getPlan();
    if (!distinctKeys.isEmpty()) {
      plan =
          keepFirstRows(plan, distinctKeys.stream().map(findColumn).distinct().toList(), sortKeys);
    }
    Map<Column, Expression> untypedValues = new HashMap<>();
    for (int index = 0; index < list.getValues().size(); index++) {
      if (Typing.isUntyped(list.getValues().get(index))
          && rewritten.get(index) instanceof Constant) {
        untypedValues.put(columns.get(index), list.getValues().get(index));
      }
    }
    return new Relation(
            plan,
            columns.subList(0, list.getValues().size()),
            list.getNames(),
            getInputOrder(plan),
            getAvailableKeys(source.resultOrder(), plan),
            untypedValues)
        .sortByKeys(sortKeys);
  }

  private PlanNode keepFirstRows(PlanNode plan, List<Column> keys, List<SortKey> order) {
    List<Column> leading = order.stream().map(SortKey::column).takeWhile(keys::contains).toList();
    if (leading.size() < order.size() && !Set.copyOf(leading).containsAll(keys)) {
      throw createReferenceError(
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    List<SortKey> remaining =
        Plans.refineOrder(order.subList(leading.size(), order.size()), getInputOrder(plan));
    return Plans.limitRank(
        Plans.rank(context.getPlans(), plan, "row_number", keys, remaining), 0, 1);
  }

  private static SqlException createReferenceError(String message) {
    return new SqlException(SqlState.INVALID_COLUMN_REFERENCE, message, 0);
  }
}

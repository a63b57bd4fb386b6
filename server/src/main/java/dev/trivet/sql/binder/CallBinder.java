package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.execution.window.WindowFunctions;
import dev.trivet.expression.ArrayResolver;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.ast.TypeName;
import dev.trivet.sql.ast.WindowDefinition;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.BoundWindowCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds function calls, and registers aggregate and window calls with their query block. */
final class CallBinder {
  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  /** Functions of PostgreSQL, most of which have an array, JSON or set result. */
  private static final Set<String> UNSUPPORTED_FUNCTIONS =
      Set.of(
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg",
          "xmlagg",
          "json_build_object",
          "jsonb_build_object",
          "row_to_json",
          "to_json",
          "to_jsonb",
          "regexp_split_to_array",
          "regexp_split_to_table",
          "regexp_match",
          "regexp_matches",
          "bit_and",
          "bit_or",
          "bit_xor");

  /** Type names that PostgreSQL also accepts as functions: {@code date(x)} is {@code x::date}. */
  private static final Set<String> CAST_FUNCTIONS =
      Set.of(
          "bool",
          "int2",
          "int4",
          "int8",
          "float4",
          "float8",
          "text",
          "date",
          "timestamptz",
          "uuid");

  private final BindContext context;
  private final ExpressionBinder expressions;

  /** The index in the context of the first reference that the call contains. */
  private final int firstReferenceIndex;

  CallBinder(BindContext context, ExpressionBinder expressions) {
    this.context = context;
    this.expressions = expressions;
    this.firstReferenceIndex = context.getReferenceCount();
  }

  static SqlException createAggregateError(String clause, int position) {
    return new SqlException(
        SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clause, position);
  }

  static SqlException createWindowError(String clause, int position) {
    return new SqlException(
        SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clause, position);
  }

  Expression bind(FunctionCall call) {
    String name = call.name();
    Optional<Expression> catalogValue = bindCatalogArrayCall(call);
    if (catalogValue.isPresent()) {
      return catalogValue.get();
    }
    if (UNSUPPORTED_FUNCTIONS.contains(name)) {
      throw SqlException.unsupported("function " + name, call.position());
    }
    if (name.equals("generate_series") || name.equals("unnest")) {
      throw SqlException.unsupported(name + " outside a FROM clause", call.position());
    }
    if (call.window() != null) {
      return bindWindowCall(call, call.window());
    }
    if (AggregateFunctions.isAggregate(name)) {
      return bindAggregate(call);
    }
    if (WindowFunctions.isWindowFunction(name)) {
      throw call.withinGroup()
          ? SqlException.unsupported("hypothetical-set aggregate " + name, call.position())
          : createKindError("window function " + name + " requires an OVER clause", call);
    }
    if (!call.equals(FunctionCall.of(name, call.arguments(), call.position()))) {
      throw createKindError(name + " is not an aggregate function", call);
    }
    if (CAST_FUNCTIONS.contains(name) && call.arguments().size() == 1) {
      TypeName type = TypeName.of(name, call.position());
      return expressions.bind(
          new SqlExpression.TypeCast(call.arguments().getFirst(), type, call.position()));
    }
    List<Expression> arguments = expressions.bindAll(castRelationName(call));
    if (name.equals("parse_ident")) {
      return IdentifierSplitter.bindCall(context.getTyping(), arguments, call.position());
    }
    if (name.startsWith("array_") || name.equals("cardinality")) {
      checkArrayFunction(call);
      CatalogArrays catalog = new CatalogArrays(context);
      if (catalog.isVector(arguments.getFirst())) {
        return catalog.bindVectorCall(name, arguments);
      }
    }
    if (name.equals("grouping")) {
      return bindGrouping(arguments, call.position());
    }
    Expression result = resolveScalarCall(name, arguments, call.position());
    // A function that expands to an expression, such as NULLIF, can repeat an argument.
    return countVolatileCalls(List.of(result)) > countVolatileCalls(arguments)
        ? resolveScalarCall(
            name, arguments.stream().map(expressions::isolateIfVolatile).toList(), call.position())
        : result;
  }

  private static void checkArrayFunction(FunctionCall call) {
    if (call.name().equals("array_subscript")
        && call.arguments().getFirst() instanceof FunctionCall inner
        && inner.name().equals(call.name())) {
      throw SqlException.unsupported("a multidimensional subscript", call.position());
    }
    if (!ArrayResolver.isSupported(call.name(), call.arguments().size())) {
      throw SqlException.unsupported(
          "function %s with %d arguments".formatted(call.name(), call.arguments().size()),
          call.position());
    }
  }

  /** Returns the arguments as the aggregate or window function {@code name} takes them. */
  private List<Expression> wrapElements(String name, List<Expression> arguments) {
    return name.equals("array_agg") && arguments.size() == 1
        ? List.of(new ArrayBinder(context, expressions).wrapElement(arguments.getFirst()))
        : arguments;
  }

  /** With DISTINCT, the sort key of {@code array_agg} must be its wrapped argument. */
  private static OrderKey replaceDistinctKey(OrderKey key, Expression array, int position) {
    if (key.nullsFirst() != key.descending()) {
      throw SqlException.unsupported(
          "array_agg with DISTINCT and ASC NULLS FIRST or DESC NULLS LAST", position);
    }
    return new OrderKey(array, key.descending(), key.nullsFirst());
  }

  /** Returns the arguments, with a relation's literal name as a {@code regclass}. */
  private static List<SqlExpression> castRelationName(FunctionCall call) {
    List<SqlExpression> arguments = new ArrayList<>(call.arguments());
    if (CatalogFunctions.takesRelation(call.name(), arguments.size())
        && arguments.getFirst() instanceof SqlExpression.Literal literal
        && literal.kind() == SqlExpression.LiteralKind.STRING) {
      arguments.set(
          0,
          new SqlExpression.TypeCast(
              literal, TypeName.of("regclass", literal.position()), literal.position()));
    }
    return arguments;
  }

  private Optional<Expression> bindCatalogArrayCall(FunctionCall call) {
    if (!call.name().equals(SqlExpression.FIELD_SELECTION)) {
      return Optional.ofNullable(context.getSetElements().get(call));
    }
    if (!context.isCatalogRead()) {
      throw SqlException.unsupported(call.name(), call.position());
    }
    Expression row = expressions.resolveUntyped(expressions.bind(call.arguments().getFirst()));
    return Optional.of(
        new CatalogArrays(context)
            .bindField(row, ((SqlExpression.Literal) call.arguments().getLast()).text()));
  }

  private static int countVolatileCalls(List<Expression> operands) {
    int count = 0;
    for (Expression operand : operands) {
      List<Expression> children = Expressions.getChildren(operand);
      count +=
          children.isEmpty() && ExpressionProperties.isVolatile(operand)
              ? 1
              : countVolatileCalls(children);
    }
    return count;
  }

  /**
   * Returns the column of a call. {@code isolated} differs from {@code call} if an operand is
   * volatile.
   */
  private <T extends Record> Column registerCall(
      Map<T, Column> outputs, T call, T isolated, String name, DataType type) {
    Column output = outputs.computeIfAbsent(isolated, _ -> context.getPlans().allocate(name, type));
    if (!isolated.equals(call)) {
      context.getMatcher().addVolatileCall(output, call);
    }
    return context.addReference(output);
  }

  private Expression resolveScalarCall(String name, List<Expression> arguments, int position) {
    return new SessionFunctions(context, expressions)
        .bind(name, arguments, position)
        .or(() -> new CatalogFunctions(context).bindCall(name, arguments))
        .map(context.getTyping()::markUnfolded)
        .orElseGet(() -> Expressions.checkSize(context.getTyping().resolveCall(name, arguments)));
  }

  List<OrderKey> bindOrder(List<Query.OrderItem> items) {
    return items.stream()
        .map(
            item ->
                new OrderKey(
                    expressions.resolveUntyped(expressions.bind(item.expression())),
                    item.descending(),
                    item.nullsFirst()))
        .toList();
  }

  private Expression bindGrouping(List<Expression> arguments, int position) {
    if (arguments.size() > MAX_GROUPING_ARGUMENT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "GROUPING must have fewer than 32 arguments", position);
    }
    return context.addReference(
        findOwningCalls(position)
            .groupings()
            .computeIfAbsent(
                arguments, _ -> context.getPlans().allocate("grouping", DataType.INTEGER)));
  }

  private Expression bindAggregate(FunctionCall call) {
    String name = call.name();
    if (AggregateFunctions.isOrderedSet(name) != call.withinGroup()) {
      throw createKindError(
          call.withinGroup()
              ? name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
              : "WITHIN GROUP is required for ordered-set aggregate " + name,
          call);
    }
    List<Expression> arguments = expressions.bindAll(call.arguments());
    // In PostgreSQL's order, which decides a shared parameter's type.
    List<OrderKey> withinGroup = call.withinGroup() ? bindOrder(call.order()) : null;
    Expression filter = bindFilter(call);
    List<OrderKey> order = withinGroup == null ? bindOrder(call.order()) : withinGroup;
    if (name.equals("percentile_cont")
        && order.size() == 1
        && order.getFirst().expression().type().isString()
        && call.order().getFirst().expression() instanceof SqlExpression.Literal) {
      OrderKey key = order.getFirst();
      Expression value = context.getTyping().castExplicitly(key.expression(), DataType.DOUBLE);
      order = List.of(new OrderKey(value, key.descending(), key.nullsFirst()));
    }
    if (call.withinGroup()) {
      arguments = Plans.concatenate(arguments, OrderKey.getExpressions(order));
    } else if (call.distinct() && !arguments.containsAll(OrderKey.getExpressions(order))) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list",
          call.position());
    }
    arguments = wrapElements(name, arguments);
    if (name.equals("array_agg") && call.distinct() && !order.isEmpty()) {
      order = List.of(replaceDistinctKey(order.getFirst(), arguments.getFirst(), call.position()));
    }
    Signature signature = AggregateFunctions.resolve(name, getTypes(arguments));
    BoundCall bound = createCall(call, signature, arguments, filter, order);
    return registerCall(
        findOwningCalls(call.position()).aggregates(),
        guardOperands(bound),
        guardOperands(bound.mapOperands(expressions::isolateIfVolatile)),
        name,
        signature.resultType());
  }

  private Expression bindWindowCall(FunctionCall call, WindowDefinition window) {
    String name = call.name();
    BlockCalls calls = expressions.getScope().calls();
    if (calls == null) {
      throw createWindowError(expressions.getClause(), call.position());
    }
    if (!AggregateFunctions.isAggregate(name) && !WindowFunctions.isWindowFunction(name)) {
      throw createKindError(
          "OVER specified, but " + name + " is not a window function nor an aggregate function",
          call);
    }
    if (call.distinct()
        || !call.order().isEmpty()
        || (call.filter() != null && WindowFunctions.isWindowFunction(name))) {
      throw SqlException.unsupported(
          (call.distinct() ? "DISTINCT" : call.order().isEmpty() ? "FILTER" : "ORDER BY")
              + " in a call of "
              + name
              + " with OVER",
          call.position());
    }
    List<Expression> arguments = wrapElements(name, expressions.bindAll(call.arguments()));
    if (Set.of("lag", "lead").contains(name) && arguments.size() == 3) {
      List<Expression> values =
          context
              .getObjectIdentifiers()
              .convertLiterals(List.of(arguments.getFirst(), arguments.getLast()));
      arguments = List.of(values.getFirst(), arguments.get(1), values.getLast());
    }
    Expression filter = bindFilter(call);
    Signature signature = WindowFunctions.resolve(name, getTypes(arguments));
    WindowBinder windows = new WindowBinder(context, expressions, calls);
    BoundCall function = createCall(call, signature, arguments, filter, List.of());
    int windowReferenceIndex = context.getReferenceCount();
    BoundWindowCall bound =
        context.getParameters().bindWithoutInference(() -> windows.bind(function, window));
    // In PostgreSQL a window's keys belong to the block, and not to the expression around the call.
    context.removeReferencesFrom(windowReferenceIndex, expressions.getScope().namespace());
    if (context.getReferencesFrom(firstReferenceIndex).stream()
        .anyMatch(calls.windows()::containsValue)) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window function calls cannot be nested", call.position());
    }
    BoundCall isolated = bound.call().mapOperands(expressions::isolateIfVolatile);
    Column output =
        registerCall(
            calls.windows(),
            new BoundWindowCall(guardOperands(bound.call()), bound.keys(), bound.frame()),
            new BoundWindowCall(guardOperands(isolated), bound.keys(), bound.frame()),
            name,
            signature.resultType());
    if (context.getParameters().hasUnknownType()) {
      windows.deferInference(output, guardOperands(isolated), window);
    }
    if (Set.of("lag", "lead", "first_value", "last_value", "nth_value").contains(name)) {
      context.getObjectIdentifiers().recordCopies(arguments, List.of(output));
    }
    return output;
  }

  /** PostgreSQL reports an error in FILTER before it resolves the function. */
  private @Nullable Expression bindFilter(FunctionCall call) {
    return call.filter() == null ? null : expressions.bindBoolean(call.filter(), "FILTER");
  }

  private BoundCall createCall(
      FunctionCall call,
      Signature signature,
      List<Expression> arguments,
      @Nullable Expression filter,
      List<OrderKey> order) {
    if (call.name().equals("count") && arguments.isEmpty() && !call.star()) {
      throw createKindError(
          "count(*) must be used to call a parameterless aggregate function", call);
    }
    List<Expression> operands = new ArrayList<>();
    for (DataType type : signature.argumentTypes()) {
      operands.add(context.getTyping().castImplicitly(arguments.get(operands.size()), type));
    }
    List<OrderKey> keys = List.of();
    if (call.withinGroup()
        || (call.distinct() && !order.isEmpty() && isOrderSensitive(signature))) {
      // These keys are arguments, so they must be the same columns after the casts.
      keys =
          order.stream()
              .map(
                  key ->
                      new OrderKey(
                          operands.get(arguments.lastIndexOf(key.expression())),
                          key.descending(),
                          key.nullsFirst()))
              .toList();
    } else if (isOrderSensitive(signature)) {
      keys = order;
    }
    return new BoundCall(signature.function(), operands, call.distinct(), filter, keys);
  }

  /**
   * Keeps the arguments and sort keys from raising an error on a row that the filter rejects. The
   * direct argument of an ordered-set aggregate belongs to the group, and not to a row.
   */
  private BoundCall guardOperands(BoundCall call) {
    Expression filter = call.filter();
    if (filter == null) {
      return call;
    }
    UnaryOperator<Expression> guard =
        operand ->
            ExpressionProperties.canFail(operand) || context.getPlans().isGuarded()
                ? Conditions.nullUnless(filter, operand)
                : operand;
    List<Expression> arguments = new ArrayList<>(call.arguments());
    int directCount = AggregateFunctions.isOrderedSet(call.function()) ? arguments.size() - 1 : 0;
    arguments.subList(directCount, arguments.size()).replaceAll(guard);
    return new BoundCall(
        call.function(), arguments, call.distinct(), filter, call.mapOperands(guard).order());
  }

  private static boolean isOrderSensitive(Signature signature) {
    return AggregateFunctions.isConcatenation(signature.function());
  }

  /** An aggregate belongs to the innermost block whose columns it names, also in a subquery. */
  private BlockCalls findOwningCalls(int position) {
    List<Column> columns = context.getReferencesFrom(firstReferenceIndex);
    BlockCalls calls = expressions.getScope().findOwner(columns).calls();
    if (calls == null) {
      throw createAggregateError(expressions.getClause(), position);
    }
    if (columns.stream()
        .anyMatch(column -> calls.isAggregate(column) || calls.windows().containsValue(column))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          columns.stream().anyMatch(calls::isAggregate)
              ? "aggregate function calls cannot be nested"
              : "aggregate function calls cannot contain window function calls",
          position);
    }
    return calls;
  }

  private static List<DataType> getTypes(List<Expression> arguments) {
    return arguments.stream().map(Expression::type).toList();
  }

  private static SqlException createKindError(String message, FunctionCall call) {
    return new SqlException(SqlState.WRONG_OBJECT_TYPE, message, call.position());
  }
}

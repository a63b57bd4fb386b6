package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.expression.resolver.Casts;
import dev.trivet.expression.resolver.ConstantFolder;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.IndexSeries;
import dev.trivet.sql.planner.LogicalPlans;
import dev.trivet.sql.planner.PlanBuilder;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds a function in a FROM clause. */
final class TableFunctions {
  private static final List<String> COLUMN_NAMES = List.of("value", "ordinality");
  private static final Constant ONE = Constant.ofLong(DataType.INTEGER, 1);

  private final BindContext context;
  private final Typing typing;
  private final Scope scope;
  private final ExpressionBinder expressions;

  TableFunctions(BindContext context, Scope scope) {
    this.context = context;
    this.typing = context.getTyping();
    this.scope = scope;
    this.expressions =
        new ExpressionBinder(context, scope.nest(Namespace.EMPTY), "a function in FROM");
  }

  Relation bind(FromItem.TableFunction function, String columnName) {
    FunctionCall call = function.call();
    int argumentCount = call.arguments().size();
    Relation rows;
    if (scope.unreachable()) {
      rows = listValues(List.of());
    } else if (call.name().equals("generate_series")
        && (argumentCount == 2 || argumentCount == 3)) {
      rows = bindSeries(expressions.bindAll(call.arguments()));
    } else if (call.name().equals("unnest") && argumentCount == 1) {
      rows = bindUnnest(call.arguments().getFirst());
    } else {
      rows = listValues(List.of(expressions.bind(call)));
    }
    List<String> names =
        function.withOrdinality() ? List.of(columnName, "ordinality") : List.of(columnName);
    return Relation.of(rows.plan(), rows.columns().subList(0, names.size()), names);
  }

  /** Returns the values and their ordinal numbers, as all the methods below do. */
  private Relation listValues(List<Expression> values) {
    DataType type = values.isEmpty() ? DataType.TEXT : Casts.findCommonType("ARRAY", values);
    return listValues(values, type);
  }

  private Relation listValues(List<Expression> values, DataType type) {
    List<List<Expression>> rows = new ArrayList<>();
    for (Expression value : values) {
      rows.add(
          List.of(
              typing.castImplicitly(value, type),
              Constant.ofLong(DataType.BIGINT, rows.size() + 1L)));
    }
    return new ValuesBinder(context, scope).createRelation(allocateColumns(type), rows);
  }

  private Relation bindUnnest(SqlExpression array) {
    ArrayBinder arrays = new ArrayBinder(context, expressions);
    if (!arrays.isCatalogColumn(array)) {
      ArrayBinder.BoundArray bound = arrays.bindArray(array, ConstantFolder::evaluate);
      DataType type = bound.elementType().withoutModifiers();
      return listValues(bound.elements(), type.equals(DataType.UNKNOWN) ? DataType.TEXT : type);
    }
    CatalogArrays catalog = new CatalogArrays(context, "unnest", array.position());
    Expression column = expressions.bind(array);
    Relation elements =
        listValues(
            IntStream.rangeClosed(1, CatalogArrays.MAX_ELEMENT_COUNT)
                .mapToObj(
                    index ->
                        catalog.bindCall(
                            "array_subscript",
                            List.of(column, Constant.ofLong(DataType.INTEGER, index))))
                .toList());
    Expression exists = Conditions.negate(Conditions.isNull(elements.columns().getFirst()));
    return Relation.of(new PlanNode.Filter(elements.plan(), exists));
  }

  private Relation bindSeries(List<Expression> arguments) {
    DataType type = findSeriesType(arguments);
    boolean isTime = type.equals(DataType.TIMESTAMP) || type.equals(DataType.TIMESTAMPTZ);
    Expression start = typing.castImplicitly(arguments.get(0), type);
    Expression stop = typing.castImplicitly(arguments.get(1), type);
    Expression step =
        typing.castImplicitly(
            arguments.size() == 3 ? arguments.get(2) : ONE, isTime ? DataType.INTERVAL : type);
    if (type.isInteger()
        && Stream.of(start, stop, step)
            .allMatch(value -> value instanceof Constant constant && !constant.isNull())
        && !step.equals(Constant.ofLong(type, 0))) {
      return createIntegerSeries((Constant) start, (Constant) stop, (Constant) step);
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), LogicalPlans.SINGLE_ROW);
    List<Expression> joined = Stream.of(start, stop, step).map(builder::joinSubqueries).toList();
    List<Column> columns = allocateColumns(type);
    String zoneId = context.getSession().getTimeZone().getId();
    return Relation.of(
        new PlanNode.Series(
            builder.getPlan(), joined, zoneId, columns.getFirst(), columns.getLast()),
        columns,
        COLUMN_NAMES);
  }

  private List<Column> allocateColumns(DataType type) {
    return List.of(
        context.getPlans().allocate(COLUMN_NAMES.getFirst(), type),
        context.getPlans().allocate(COLUMN_NAMES.getLast(), DataType.BIGINT));
  }

  private static DataType findSeriesType(List<Expression> arguments) {
    if (arguments.subList(0, 2).stream().allMatch(Typing::isUntyped)) {
      return arguments.getLast().type().equals(DataType.INTERVAL)
          ? DataType.TIMESTAMPTZ
          : DataType.INTEGER;
    }
    DataType bounds = Casts.findCommonType("generate_series", arguments.subList(0, 2));
    return switch (bounds.kind()) {
      case DATE -> DataType.TIMESTAMPTZ;
      case TIMESTAMP, TIMESTAMPTZ -> bounds;
      case BOOLEAN, TIME, INTERVAL, CHAR, VARCHAR, TEXT ->
          throw Signature.createUndefinedError(
              "generate_series", arguments.stream().map(Expression::type).toList());
      default -> {
        DataType type =
            Casts.findCommonType(
                "generate_series", LogicalPlans.concatenate(arguments, List.of(ONE)));
        yield type.isInteger() ? type : DataType.NUMERIC;
      }
    };
  }

  /** Unlike a {@link PlanNode.Series}, this plan has an exact row count and domain. */
  private Relation createIntegerSeries(Constant start, Constant stop, Constant step) {
    BigInteger span = toInteger(stop).subtract(toInteger(start)).add(toInteger(step));
    BigInteger rowCount = span.divide(toInteger(step)).max(BigInteger.ZERO);
    if (rowCount.compareTo(BigInteger.valueOf(IndexSeries.MAX_ROW_COUNT)) > 0) {
      throw createLengthError(start.type(), IndexSeries.MAX_ROW_COUNT);
    }
    PlanNode indexes = IndexSeries.create(context.getPlans(), rowCount.longValue());
    Column index = indexes.outputs().getFirst();
    Expression value = typing.resolveCall("+", start, typing.resolveCall("*", index, step));
    PlanBuilder builder = new PlanBuilder(context.getPlans(), indexes);
    List<Column> columns =
        builder.addDistinctColumns(
            List.of(
                typing.castExplicitly(value, start.type()), typing.resolveCall("+", index, ONE)),
            COLUMN_NAMES);
    return Relation.of(builder.getPlan(), columns, COLUMN_NAMES);
  }

  private static BigInteger toInteger(Constant constant) {
    return BigInteger.valueOf(Objects.requireNonNull(constant.longValue()));
  }

  private static SqlException createLengthError(DataType type, long limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "generate_series of type %s exceeds the limit of %d rows".formatted(type, limit),
        0);
  }
}

package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.aggregation.Signature;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.planner.IndexSeries;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Binds a function in a FROM clause. */
final class TableFunctions {
  /** The length of a series that is not of integers, whose values are listed in the plan. */
  private static final int MAX_LISTED_ROW_COUNT = 100_000;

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
      rows = bindSeries(expressions.bindAll(call.arguments()), call.position());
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
    List<Column> columns =
        List.of(
            context.getPlans().allocate("value", type),
            context.getPlans().allocate("ordinality", DataType.BIGINT));
    return new ValuesBinder(context, scope).createRelation(columns, rows);
  }

  private Relation bindUnnest(SqlExpression array) {
    return switch (new ArrayBinder(context, expressions)
        .bindOperand(array, DataType.UNKNOWN, ConstantFolder::evaluate)) {
      case ArrayBinder.ListedArray listed ->
          listValues(
              listed.elements(), Signature.resolveUnknown(listed.elementType().withoutModifiers()));
      case ArrayBinder.ComputedArray(Expression value) -> unnestComputed(value, array.position());
    };
  }

  private Relation unnestComputed(Expression array, int position) {
    CatalogArrays catalog = new CatalogArrays(context);
    if (!catalog.isExpandable(array)) {
      if (!array.type().isArray()) {
        throw Signature.createUndefinedError("unnest", List.of(array.type()));
      }
      throw SqlException.unsupported(
          array instanceof Column column && column.name().endsWith("acl")
              ? "unnest of an ACL (use information_schema.table_privileges)"
              : "unnest of an array that is not a constant or ARRAY[...]",
          position);
    }
    Relation elements =
        listValues(
            CatalogArrays.listPositions().stream()
                .map(index -> catalog.bindElement(array, index))
                .toList());
    Expression exists =
        catalog.bindPositionFilter(elements.columns().getLast(), catalog.bindLength(array));
    return Relation.of(new PlanNode.Filter(elements.plan(), exists));
  }

  private Relation bindSeries(List<Expression> arguments, int position) {
    DataType type = findSeriesType(arguments);
    boolean isTime = type.equals(DataType.TIMESTAMP) || type.equals(DataType.TIMESTAMPTZ);
    Constant start = expressions.evaluate(typing.castImplicitly(arguments.get(0), type), position);
    Constant stop = expressions.evaluate(typing.castImplicitly(arguments.get(1), type), position);
    Constant step =
        expressions.evaluate(
            typing.castImplicitly(
                arguments.size() == 3 ? arguments.get(2) : ONE, isTime ? DataType.INTERVAL : type),
            position);
    if (start.isNull() || stop.isNull() || step.isNull()) {
      return listValues(List.of(), type);
    }
    Expression zero = typing.resolveCall("-", step, step);
    if (isTrue("=", step, zero)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero", position);
    }
    return type.isInteger()
        ? createIntegerSeries(start, stop, step)
        : listSeries(start, isTrue(">", step, zero) ? "<=" : ">=", stop, step);
  }

  private static DataType findSeriesType(List<Expression> arguments) {
    if (arguments.subList(0, 2).stream().allMatch(Typing::isUntyped)) {
      return arguments.getLast().type().equals(DataType.INTERVAL)
          ? DataType.TIMESTAMPTZ
          : findNumberType(arguments);
    }
    DataType bounds = Casts.findCommonType("generate_series", arguments.subList(0, 2));
    return switch (bounds.kind()) {
      case DATE -> DataType.TIMESTAMPTZ;
      case TIMESTAMP, TIMESTAMPTZ -> bounds;
      case BOOLEAN, TIME, INTERVAL, UUID, CHAR, VARCHAR, TEXT, ARRAY ->
          throw Signature.createUndefinedError(
              "generate_series", arguments.stream().map(Expression::type).toList());
      default -> findNumberType(arguments);
    };
  }

  private static DataType findNumberType(List<Expression> arguments) {
    DataType type =
        Casts.findCommonType("generate_series", Plans.concatenate(arguments, List.of(ONE)));
    return type.isInteger() ? type : DataType.NUMERIC;
  }

  private Relation listSeries(Constant start, String comparison, Constant stop, Constant step) {
    List<Expression> values = new ArrayList<>();
    for (Constant value = start;
        isTrue(comparison, value, stop);
        value = ConstantFolder.evaluate(typing.resolveCall("+", value, step))) {
      TimeSlice.checkpoint();
      values.add(value);
      if (values.size() > MAX_LISTED_ROW_COUNT) {
        throw createLengthError(start.type(), MAX_LISTED_ROW_COUNT);
      }
    }
    return listValues(values, start.type());
  }

  private Relation createIntegerSeries(Constant start, Constant stop, Constant step) {
    BigInteger span = toInteger(stop).subtract(toInteger(start)).add(toInteger(step));
    BigInteger rowCount = span.divide(toInteger(step)).max(BigInteger.ZERO);
    if (rowCount.compareTo(BigInteger.valueOf(IndexSeries.MAX_ROW_COUNT)) > 0) {
      throw createLengthError(start.type(), IndexSeries.MAX_ROW_COUNT);
    }
    PlanNode indexes = IndexSeries.create(context.getPlans(), rowCount.longValue());
    Column index = indexes.outputs().getFirst();
    // The distance from start can exceed a BIGINT although no value does.
    Expression factor =
        span.bitLength() < Long.SIZE ? index : typing.castExplicitly(index, DataType.NUMERIC);
    Expression value = typing.resolveCall("+", start, typing.resolveCall("*", factor, step));
    PlanBuilder builder = new PlanBuilder(context.getPlans(), indexes);
    List<String> names = List.of("value", "ordinality");
    List<Column> columns =
        builder.addDistinctColumns(
            List.of(
                typing.castExplicitly(value, start.type()), typing.resolveCall("+", index, ONE)),
            names);
    return Relation.of(builder.getPlan(), columns, names);
  }

  private boolean isTrue(String operator, Expression left, Expression right) {
    return ConstantFolder.evaluate(typing.resolveCall(operator, left, right)).equals(Constant.TRUE);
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

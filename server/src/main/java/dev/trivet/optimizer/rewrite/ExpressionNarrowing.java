package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes wide DECIMAL expressions in longs wherever the columns' domains prove that they fit. */
final class ExpressionNarrowing {
  static final Set<String> ARITHMETIC = Set.of("+", "-", "*");
  static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is_not_distinct_from");

  private final Map<Column, Domain> domains;

  ExpressionNarrowing(Map<Column, Domain> domains) {
    this.domains = domains;
  }

  /** Returns an instance for expressions over the outputs of {@code inputs}. */
  static ExpressionNarrowing create(List<PlanNode> inputs, Domains domains) {
    Map<Column, Domain> columnDomains = new HashMap<>();
    for (PlanNode input : inputs) {
      List<Column> columns = input.outputs();
      List<Field> fields = domains.deriveFields(input);
      for (int index = 0; index < columns.size(); index++) {
        columnDomains.put(columns.get(index), fields.get(index).domain());
      }
    }
    return new ExpressionNarrowing(columnDomains);
  }

  static boolean isWide(DataType type) {
    return type.kind() == DataType.Kind.DECIMAL
        && !type.isLong()
        && type.scale() <= DataType.MAX_LONG_PRECISION;
  }

  static DataType getNarrowType(DataType wideType) {
    return DataType.decimal(DataType.MAX_LONG_PRECISION, wideType.scale());
  }

  Domain inferDomain(Expression expression) {
    return Domains.infer(
        expression, column -> domains.getOrDefault(column, Domains.getTypeDomain(column.type())));
  }

  /** Returns an expression of the same type and value. */
  Expression narrowSubexpressions(Expression expression) {
    if (expression instanceof Call call
        && COMPARISONS.contains(call.function())
        && isWide(call.arguments().getFirst().type())) {
      List<Expression> operands = narrowAll(call.arguments());
      if (operands != null) {
        return new Call(call.function(), operands, call.type());
      }
    }
    Expression castArgument =
        expression instanceof Cast cast ? findNarrowForm(cast.argument()) : null;
    if (castArgument != null) {
      return new Cast(castArgument, expression.type());
    }
    Expression narrow = expression instanceof Constant ? null : findNarrowForm(expression);
    return narrow == null
        ? Expressions.mapChildren(expression, this::narrowSubexpressions)
        : new Cast(narrow, expression.type());
  }

  /** Returns a wide expression as a long DECIMAL of the same scale, or null if it may not fit. */
  @Nullable Expression findNarrowForm(Expression expression) {
    if (expression.type().equals(DataType.NUMERIC)) {
      Expression fixedPoint = findFixedPointForm(expression);
      return fixedPoint == null ? null : findNarrowForm(fixedPoint);
    }
    if (!isWide(expression.type())) {
      return null;
    }
    DataType type = getNarrowType(expression.type());
    if (expression instanceof Cast cast && cast.argument().type().equals(type)) {
      return narrowSubexpressions(cast.argument());
    }
    Expression narrow = retype(expression, type);
    return narrow != null && isWithinTypeLimits(narrow) ? narrow : null;
  }

  /** Returns narrow forms of {@code alternatives}, or null unless all have one of the same type. */
  @Nullable List<Expression> findNarrowForms(List<Expression> alternatives) {
    Map<Expression, Expression> forms = new HashMap<>();
    for (Expression alternative : alternatives) {
      if (!(alternative instanceof Constant constant && constant.isNull())) {
        Expression form = findNarrowForm(alternative);
        if (form == null) {
          return null;
        }
        forms.put(alternative, form);
      }
    }
    List<DataType> types = forms.values().stream().map(Expression::type).distinct().toList();
    return types.size() == 1
        ? alternatives.stream()
            .map(alternative -> forms.getOrDefault(alternative, Constant.ofNull(types.getFirst())))
            .toList()
        : null;
  }

  /** Inference clamps to the type's limits, so only a domain strictly inside them is a proof. */
  boolean isWithinTypeLimits(Expression expression) {
    Domain domain = inferDomain(expression);
    Domain limits = Domains.getTypeDomain(expression.type());
    return domain.minimum() > limits.minimum() && domain.maximum() < limits.maximum();
  }

  /**
   * Returns NUMERIC arithmetic on fixed-point values, whose scale is the same in every row, as a
   * wide DECIMAL. The result is only for narrowing, which proves that it does not overflow.
   */
  private static @Nullable Expression findFixedPointForm(Expression expression) {
    if (isFixedPoint(expression.type())) {
      return expression;
    }
    return switch (expression) {
      case Cast(Expression argument, DataType _) when isFixedPoint(argument.type()) ->
          widen(argument, argument.type().scale());
      case Constant constant when !constant.isNull() -> {
        Constant decimal = Constants.ofDecimal(Constants.toDecimal(constant));
        yield isFixedPoint(decimal.type()) ? widen(decimal, decimal.type().scale()) : null;
      }
      case Call(String function, List<Expression> operands, DataType _)
          when ARITHMETIC.contains(function) ->
          combineFixedPoint(
              function,
              findFixedPointForm(operands.getFirst()),
              findFixedPointForm(operands.getLast()));
      default -> null;
    };
  }

  private static @Nullable Expression combineFixedPoint(
      String function, @Nullable Expression left, @Nullable Expression right) {
    if (left == null || right == null) {
      return null;
    }
    boolean isProduct = function.equals("*");
    int scale =
        isProduct
            ? left.type().scale() + right.type().scale()
            : Math.max(left.type().scale(), right.type().scale());
    if (scale > DataType.MAX_LONG_PRECISION) {
      return null;
    }
    List<Expression> operands =
        isProduct ? List.of(left, right) : List.of(widen(left, scale), widen(right, scale));
    return new Call(function, operands, DataType.decimal(DataType.MAX_PRECISION, scale));
  }

  private static Expression widen(Expression expression, int scale) {
    DataType type = DataType.decimal(DataType.MAX_PRECISION, scale);
    return expression.type().equals(type) ? expression : new Cast(expression, type);
  }

  static boolean isFixedPoint(DataType type) {
    return type.isInteger() || type.kind() == DataType.Kind.DECIMAL;
  }

  private @Nullable Expression retype(Expression expression, DataType type) {
    return switch (expression) {
      case Constant constant -> retypeConstant(constant, type);
      case Cast(Expression argument, DataType _) when isFixedPoint(argument.type()) ->
          rebuild(List.of(argument), operands -> new Cast(operands.getFirst(), type));
      case Call call when ARITHMETIC.contains(call.function()) ->
          rebuild(call.arguments(), operands -> new Call(call.function(), operands, type));
      case Coalesce coalesce -> rebuild(coalesce.arguments(), Coalesce::new);
      case Case choice ->
          rebuild(
              PlanNodes.concat(choice.results(), List.of(choice.otherwise())),
              results ->
                  new Case(
                      choice.conditions().stream().map(this::narrowSubexpressions).toList(),
                      List.copyOf(results.subList(0, choice.results().size())),
                      results.getLast()));
      default -> null;
    };
  }

  private static @Nullable Expression retypeConstant(Constant constant, DataType type) {
    if (constant.isNull()) {
      return Constant.ofNull(type);
    }
    BigDecimal value = Constants.toDecimal(constant);
    return value.precision() <= type.precision()
        ? Constant.ofLong(type, value.unscaledValue().longValueExact())
        : null;
  }

  /**
   * Applies {@code factory} to the narrow forms of {@code operands}, or returns null if one has
   * none.
   */
  private @Nullable Expression rebuild(
      List<Expression> operands, Function<List<Expression>, Expression> factory) {
    List<Expression> narrowOperands = narrowAll(operands);
    return narrowOperands == null ? null : factory.apply(narrowOperands);
  }

  private @Nullable List<Expression> narrowAll(List<Expression> operands) {
    List<Expression> narrowOperands = new ArrayList<>();
    for (Expression operand : operands) {
      Expression narrow =
          operand.type().isLong() ? narrowSubexpressions(operand) : findNarrowForm(operand);
      if (narrow == null) {
        return null;
      }
      narrowOperands.add(narrow);
    }
    return narrowOperands;
  }
}

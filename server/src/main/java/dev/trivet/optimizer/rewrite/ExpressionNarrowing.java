package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.expression.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes wide DECIMAL expressions in longs wherever the columns' domains prove that they fit. */
final class ExpressionNarrowing {
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*");
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is_not_distinct_from");

  private final Map<Column, Domain> domains;

  ExpressionNarrowing(Map<Column, Domain> domains) {
    this.domains = domains;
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
    Expression narrow = expression instanceof Constant ? null : findNarrowForm(expression);
    return narrow == null
        ? Expressions.mapChildren(expression, this::narrowSubexpressions)
        : new Cast(narrow, expression.type());
  }

  /** Returns a wide expression as a long DECIMAL of the same scale, or null if it may not fit. */
  @Nullable Expression findNarrowForm(Expression expression) {
    if (!isWide(expression.type())) {
      return null;
    }
    DataType type = getNarrowType(expression.type());
    if (expression instanceof Cast cast && cast.argument().type().equals(type)) {
      return narrowSubexpressions(cast.argument());
    }
    Expression narrow = retype(expression, type);
    if (narrow == null) {
      return null;
    }
    // Inference clamps to the type's limits, so only a domain strictly inside them is a proof.
    Domain domain = inferDomain(narrow);
    Domain limits = Domains.getTypeDomain(type);
    return domain.minimum() > limits.minimum() && domain.maximum() < limits.maximum()
        ? narrow
        : null;
  }

  private @Nullable Expression retype(Expression expression, DataType type) {
    switch (expression) {
      case Constant constant -> {
        if (constant.isNull()) {
          return Constant.ofNull(type);
        }
        BigDecimal value = Constants.toDecimal(constant);
        return value.precision() <= type.precision()
            ? Constant.ofLong(type, value.unscaledValue().longValueExact())
            : null;
      }
      case Cast cast
          when cast.argument().type().isInteger()
              || cast.argument().type().kind() == DataType.Kind.DECIMAL -> {
        List<Expression> operand = narrowAll(List.of(cast.argument()));
        return operand == null ? null : new Cast(operand.getFirst(), type);
      }
      case Call call when ARITHMETIC.contains(call.function()) -> {
        List<Expression> operands = narrowAll(call.arguments());
        return operands == null ? null : new Call(call.function(), operands, type);
      }
      case Coalesce coalesce -> {
        List<Expression> arguments = narrowAll(coalesce.arguments());
        return arguments == null ? null : new Coalesce(arguments);
      }
      case Case choice -> {
        List<Expression> results =
            narrowAll(PlanNodes.concat(choice.results(), List.of(choice.otherwise())));
        List<Expression> conditions =
            choice.conditions().stream().map(this::narrowSubexpressions).toList();
        return results == null
            ? null
            : new Case(
                conditions, List.copyOf(results.subList(0, conditions.size())), results.getLast());
      }
      default -> {
        return null;
      }
    }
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

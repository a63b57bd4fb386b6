package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.Functions;
import dev.trivet.optimizer.rewrite.SplitNumeric.Alternatives;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expressions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rewrites NUMERIC expressions over fixed-point operands as {@link SplitNumeric}s. */
final class ExpressionSplitting {
  private final Map<Column, SplitNumeric> splitColumns;

  /** Without it, conditionals that are nested in conditions would take exponential time. */
  private final IdentityHashMap<Expression, Optional<SplitNumeric>> cache = new IdentityHashMap<>();

  ExpressionSplitting(Map<Column, SplitNumeric> splitColumns) {
    this.splitColumns = splitColumns;
  }

  static Expression resolveCall(String function, Expression... arguments) {
    return Functions.resolve(function, List.of(arguments));
  }

  /** Returns an expression of the same type, value and digits that reads no split column. */
  Expression rewriteExpression(Expression expression) {
    SplitNumeric split = isNumeric(expression) ? findSplit(expression) : null;
    if (split != null && (split.hasFixedScale() || expression instanceof Column)) {
      return split.toNumeric();
    }
    List<Expression> operands = Expressions.getChildren(expression);
    List<SplitNumeric> splits =
        ignoresScale(expression) && isNumeric(operands.getFirst()) ? splitAll(operands) : null;
    if (splits == null) {
      return Expressions.mapChildren(expression, this::rewriteExpression);
    }
    List<Expression> values = splits.stream().map(SplitNumeric::value).toList();
    return switch (expression) {
      case Call call -> Functions.resolve(call.function(), values);
      case InList in ->
          Functions.resolveIn(values.getFirst(), List.copyOf(in.values()), ZoneOffset.UTC);
      default -> splits.getFirst().castValue(expression.type());
    };
  }

  /** Returns null unless one DECIMAL type holds all of the exact {@code expressions}. */
  @Nullable Alternatives findAlternatives(List<Expression> expressions) {
    List<SplitNumeric> splits = splitAll(expressions);
    return splits == null ? null : Alternatives.unify(splits);
  }

  static boolean isNumeric(Expression expression) {
    return expression.type().equals(DataType.NUMERIC);
  }

  private static boolean ignoresScale(Expression expression) {
    return switch (expression) {
      case Call call ->
          ExpressionNarrowing.COMPARISONS.contains(call.function())
              || call.function().equals("is_null");
      case Cast cast -> !cast.type().isString() && !isNumeric(cast);
      case InList _ -> true;
      default -> false;
    };
  }

  private @Nullable List<SplitNumeric> splitAll(List<Expression> expressions) {
    List<SplitNumeric> splits = new ArrayList<>();
    for (Expression expression : expressions) {
      SplitNumeric split = findSplit(expression);
      if (split == null) {
        return null;
      }
      splits.add(split);
    }
    return splits;
  }

  private @Nullable SplitNumeric findSplit(Expression expression) {
    Optional<SplitNumeric> split = cache.get(expression);
    if (split == null) {
      // A variable scale evaluates the value's conditions again.
      split =
          Optional.ofNullable(splitNode(expression))
              .filter(parts -> !ExpressionProperties.isVolatile(parts.scale()));
      cache.put(expression, split);
    }
    return split.orElse(null);
  }

  private @Nullable SplitNumeric splitNode(Expression expression) {
    if (!isNumeric(expression)) {
      return ExpressionNarrowing.isFixedPoint(expression.type())
          ? splitFixedPoint(rewriteExpression(expression))
          : null;
    }
    return switch (expression) {
      case Column column -> splitColumns.get(column);
      case Constant constant -> splitFixedPoint(constant);
      case Cast cast -> findSplit(cast.argument());
      case Case choice -> splitCase(choice);
      case Coalesce coalesce -> splitCoalesce(coalesce);
      case Call call ->
          switch (call.function()) {
            case "+", "-", "*" -> splitArithmetic(call);
            case "greatest", "least" -> splitExtreme(call);
            case "abs", "round", "trunc", "ceil", "ceiling", "floor" -> splitFunction(call);
            default -> null;
          };
      default -> null;
    };
  }

  private static @Nullable SplitNumeric splitFixedPoint(Expression value) {
    DataType type = Casts.findCommonDecimal(List.of(value));
    return type.equals(DataType.NUMERIC)
        ? null
        : SplitNumeric.ofDecimal(Casts.castImplicitly(value, type, ZoneOffset.UTC));
  }

  private @Nullable SplitNumeric splitCase(Case choice) {
    Alternatives branches =
        findAlternatives(PlanNodes.concat(choice.results(), List.of(choice.otherwise())));
    if (branches == null) {
      return null;
    }
    List<Expression> conditions =
        choice.conditions().stream().map(this::rewriteExpression).toList();
    return branches.createSplit(
        createCase(conditions, branches.values()), createCase(conditions, branches.scales()));
  }

  private @Nullable SplitNumeric splitCoalesce(Coalesce coalesce) {
    Alternatives arguments = findAlternatives(coalesce.arguments());
    return arguments == null
        ? null
        : selectFirstMatch(
            arguments,
            new Coalesce(arguments.values()),
            argument -> resolveCall("not", resolveCall("is_null", argument)));
  }

  private @Nullable SplitNumeric splitExtreme(Call call) {
    Alternatives arguments = findAlternatives(call.arguments());
    if (arguments == null) {
      return null;
    }
    Expression extreme = new Call(call.function(), arguments.values(), arguments.type());
    return selectFirstMatch(arguments, extreme, argument -> resolveCall("=", argument, extreme));
  }

  /** Gives {@code value} the scale of the first argument for which {@code condition} is true. */
  private static SplitNumeric selectFirstMatch(
      Alternatives arguments, Expression value, UnaryOperator<Expression> condition) {
    List<Expression> tested = arguments.values().subList(0, arguments.values().size() - 1);
    return arguments.createSplit(
        value, createCase(tested.stream().map(condition).toList(), arguments.scales()));
  }

  private static Expression createCase(List<Expression> conditions, List<Expression> branches) {
    return conditions.isEmpty()
        ? branches.getLast()
        : new Case(
            conditions, List.copyOf(branches.subList(0, conditions.size())), branches.getLast());
  }

  private @Nullable SplitNumeric splitArithmetic(Call call) {
    List<SplitNumeric> operands = splitAll(call.arguments());
    if (operands == null) {
      return null;
    }
    SplitNumeric left = operands.getFirst();
    SplitNumeric right = operands.getLast();
    Expression value = resolveCall(call.function(), left.value(), right.value());
    if (call.function().equals("*")) {
      return new SplitNumeric(
          value,
          resolveCall("+", left.scale(), right.scale()),
          left.minScale() + right.minScale(),
          left.maxScale() + right.maxScale());
    }
    return new SplitNumeric(
        value,
        getLargerScale(left, right),
        Math.max(left.minScale(), right.minScale()),
        Math.max(left.maxScale(), right.maxScale()));
  }

  private static Expression getLargerScale(SplitNumeric left, SplitNumeric right) {
    if (left.minScale() >= right.maxScale()) {
      return left.scale();
    }
    return right.minScale() >= left.maxScale()
        ? right.scale()
        : resolveCall("greatest", left.scale(), right.scale());
  }

  /** {@code abs} keeps the display scale, and rounding to a constant digit count sets it. */
  private @Nullable SplitNumeric splitFunction(Call call) {
    List<Expression> options = call.arguments().subList(1, call.arguments().size());
    SplitNumeric argument = findSplit(call.arguments().getFirst());
    if (argument == null || !options.stream().allMatch(Constant.class::isInstance)) {
      return null;
    }
    Expression value =
        Functions.resolve(call.function(), PlanNodes.concat(List.of(argument.value()), options));
    if (isNumeric(value)) {
      return null;
    }
    return call.function().equals("abs")
        ? argument.withParts(value, argument.scale())
        : SplitNumeric.ofDecimal(value);
  }
}

package dev.trivet.plan;

import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Domain;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Interval arithmetic over expressions. What it cannot bound gets its type's whole domain. */
final class ExpressionDomains {
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*");

  private static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private final Function<Column, Domain> columnDomains;

  ExpressionDomains(Function<Column, Domain> columnDomains) {
    this.columnDomains = columnDomains;
  }

  Domain infer(Expression expression) {
    return switch (expression) {
      case Column column -> columnDomains.apply(column);
      case Constant constant -> inferConstant(constant);
      case Cast cast -> inferCast(cast);
      case Call call when ARITHMETIC.contains(call.function()) -> inferArithmetic(call);
      case Call call when call.function().equals("||") && call.type().equals(DataType.TEXT) ->
          inferConcatenation(call);
      case Call(String function, List<Expression> arguments, DataType _)
          when function.equals(Expressions.PHYSICAL_VALUE_FUNCTION) ->
          infer(arguments.getFirst());
      case Call call when call.function().equals("/") && call.type().isInteger() ->
          inferQuotient(call);
      case Call call
          when COMPARISONS.contains(call.function())
              && call.arguments().getFirst().type().isLong() ->
          Domain.ofRange(
              call.arguments().stream().anyMatch(operand -> infer(operand).nullable()), 0, 1);
      case Call call when CalendarDomains.isCalendarCall(call) ->
          CalendarDomains.inferCall(call, infer(call.arguments().get(1)));
      case Case choice -> {
        List<Expression> results = new ArrayList<>(choice.results());
        results.add(choice.otherwise());
        yield inferUnion(results);
      }
      case Coalesce coalesce -> inferUnion(coalesce.arguments());
      default -> Domains.getTypeDomain(expression.type());
    };
  }

  /** Returns a domain that contains the values of all {@code alternatives}, which share a type. */
  Domain inferUnion(List<Expression> alternatives) {
    Domain union = null;
    boolean hasNull = false;
    // One union for each string would sort the values again and again.
    Set<Bytes> strings = new LinkedHashSet<>();
    for (Expression alternative : alternatives) {
      if (alternative instanceof Constant constant && constant.isNull()) {
        hasNull = true;
      } else if (alternative instanceof Constant(DataType type, Long _, Bytes value)
          && value != null
          && type.isString()) {
        strings.add(value);
      } else {
        union = union == null ? infer(alternative) : union.union(infer(alternative));
      }
    }
    if (!strings.isEmpty()) {
      // A pattern needs no order.
      Domain listed =
          Domain.ofValues(
              false,
              strings.size() > Domain.MAX_VALUE_COUNT
                  ? List.copyOf(strings)
                  : strings.stream().sorted().toList());
      union = union == null ? listed : union.union(listed);
    }
    if (union == null) {
      return infer(alternatives.getFirst());
    }
    return union.withNullable(union.nullable() || hasNull);
  }

  private static Domain inferConstant(Constant constant) {
    if (constant.type().isOrderedLong()) {
      long value = constant.longValue() == null ? 0 : constant.longValue();
      return Domain.ofRange(constant.isNull(), value, value);
    }
    if (constant.type().isString()) {
      Bytes value = constant.bytesValue();
      return Domain.ofValues(value == null, value == null ? List.of() : List.of(value));
    }
    return Domain.ANY.withNullable(constant.isNull());
  }

  private Domain inferCast(Cast cast) {
    DataType source = cast.argument().type();
    Domain input = infer(cast.argument());
    boolean isUnlimitedString =
        cast.type().equals(DataType.TEXT) || cast.type().equals(DataType.VARCHAR);
    if (source.equals(cast.type())
        || (source.isKeyCompatible(DataType.TEXT) && isUnlimitedString)) {
      return input;
    }
    if (source.equals(DataType.TIMESTAMP) && cast.type().equals(DataType.DATE)) {
      return CalendarDomains.convertToDays(input);
    }
    return toDomain(cast.type(), input.nullable(), getBounds(source, input));
  }

  private Domain inferConcatenation(Call call) {
    Domain left = infer(call.arguments().getFirst());
    Domain right = infer(call.arguments().getLast());
    List<Bytes> prefixes = left.values();
    List<Bytes> suffixes = right.values();
    if (prefixes == null
        || suffixes == null
        || prefixes.size() * suffixes.size() > Domain.MAX_VALUE_COUNT) {
      return Domain.ANY;
    }
    return Domain.ofValues(
        left.nullable() || right.nullable(),
        prefixes.stream()
            .flatMap(
                prefix -> suffixes.stream().map(suffix -> Bytes.of(prefix.toString() + suffix)))
            .distinct()
            .sorted()
            .toList());
  }

  private Domain inferQuotient(Call call) {
    if (call.arguments().getLast() instanceof Constant constant
        && constant.longValue() != null
        && constant.longValue() > 0) {
      long divisor = constant.longValue();
      Domain dividend = infer(call.arguments().getFirst());
      return Domain.ofRange(
          dividend.nullable(), dividend.minimum() / divisor, dividend.maximum() / divisor);
    }
    return Domains.getTypeDomain(call.type());
  }

  private Domain inferArithmetic(Call call) {
    if (call.arguments().size() != 2) {
      return Domains.getTypeDomain(call.type());
    }
    Domain left = infer(call.arguments().getFirst());
    Domain right = infer(call.arguments().getLast());
    List<BigDecimal> leftBounds = getBounds(call.arguments().getFirst().type(), left);
    List<BigDecimal> rightBounds = getBounds(call.arguments().getLast().type(), right);
    if (leftBounds == null || rightBounds == null) {
      return Domains.getTypeDomain(call.type());
    }
    List<BigDecimal> corners = new ArrayList<>();
    for (BigDecimal a : leftBounds) {
      for (BigDecimal b : rightBounds) {
        corners.add(
            switch (call.function()) {
              case "+" -> a.add(b);
              case "-" -> a.subtract(b);
              default -> a.multiply(b);
            });
      }
    }
    return toDomain(call.type(), left.nullable() || right.nullable(), corners);
  }

  private static @Nullable List<BigDecimal> getBounds(DataType type, Domain domain) {
    if (!isExactLong(type)) {
      return null;
    }
    return List.of(
        BigDecimal.valueOf(domain.minimum(), type.scale()),
        BigDecimal.valueOf(domain.maximum(), type.scale()));
  }

  /** A result outside the type's range raises an error, so the bounds are clamped to that range. */
  private static Domain toDomain(
      DataType type, boolean nullable, @Nullable List<BigDecimal> bounds) {
    Domain limits = Domains.getTypeDomain(type).withNullable(nullable);
    if (bounds == null || !isExactLong(type)) {
      return limits;
    }
    return Domain.ofRange(
        nullable,
        clamp(Collections.min(bounds).setScale(type.scale(), RoundingMode.FLOOR), limits),
        clamp(Collections.max(bounds).setScale(type.scale(), RoundingMode.CEILING), limits));
  }

  private static long clamp(BigDecimal value, Domain limits) {
    return new BigDecimal(value.unscaledValue())
        .max(BigDecimal.valueOf(limits.minimum()))
        .min(BigDecimal.valueOf(limits.maximum()))
        .longValueExact();
  }

  private static boolean isExactLong(DataType type) {
    return type.isInteger() || (type.kind() == Kind.DECIMAL && type.isLong());
  }
}

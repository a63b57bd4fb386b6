package dev.trivet.plan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Domain;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a sort key by an expression of the columns that a row already has. The other terms become
 * the limits of their domains. The result has only arithmetic that cannot fail.
 */
final class KeyBounder {
  /** Definitions may repeat each other, so expanding all could take exponential time. */
  private static final int MAX_TERM_COUNT = 100;

  /** Other calls can have a narrow domain too, but their bounds do not follow from two operands. */
  private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/");

  private record Interval(Expression lower, Expression upper) {
    boolean isExact() {
      return lower.equals(upper);
    }
  }

  private final SortKey key;
  private final Map<Column, Domain> columnDomains;
  private final Map<Column, Expression> definitions;
  private final List<Column> knownColumns;
  private int termCount;
  private boolean hidesNull;

  KeyBounder(
      SortKey key,
      Map<Column, Domain> columnDomains,
      Map<Column, Expression> definitions,
      List<Column> knownColumns) {
    this.key = key;
    this.columnDomains = columnDomains;
    this.definitions = definitions;
    this.knownColumns = knownColumns;
  }

  /** Returns the bound that comes first in sort order, or null if none depends on the row. */
  @Nullable Expression findBound() {
    Interval interval = findInterval(key.column());
    Expression bound = key.descending() ? interval.upper : interval.lower;
    return Expressions.findColumns(bound).isEmpty() || (hidesNull && key.nullsFirst())
        ? null
        : bound;
  }

  /** Returns the length of the interval of {@code definition}, over that of its domain. */
  double estimateUndeterminedFraction(Expression definition) {
    Interval interval = findInterval(definition);
    if (hidesNull && key.nullsFirst()) {
      return 1;
    }
    Domain domain = inferDomain(definition);
    return ((double) inferAtMidpoints(interval.upper).maximum()
            - (double) inferAtMidpoints(interval.lower).minimum()
            + 1)
        / ((double) domain.maximum() - (double) domain.minimum() + 1);
  }

  private Domain inferAtMidpoints(Expression expression) {
    return Domains.infer(
        expression,
        column -> {
          Domain domain = inferDomain(column);
          long midpoint = domain.minimum() + ((domain.maximum() - domain.minimum()) >>> 1);
          return Domain.ofRange(false, midpoint, midpoint);
        });
  }

  private Interval findInterval(Expression expression) {
    if (expression instanceof Constant
        || (expression instanceof Column column && knownColumns.contains(column))) {
      return new Interval(expression, expression);
    }
    Interval interval = ++termCount > MAX_TERM_COUNT ? null : expandTerm(expression);
    if (interval != null) {
      return interval;
    }
    Domain domain = inferDomain(expression);
    hidesNull |= domain.nullable();
    return new Interval(
        Constant.ofLong(expression.type(), domain.minimum()),
        Constant.ofLong(expression.type(), domain.maximum()));
  }

  private @Nullable Interval expandTerm(Expression expression) {
    return switch (expression) {
      case Column column when definitions.containsKey(column) ->
          findInterval(definitions.get(column));
      case Cast cast when isSafeArithmetic(cast) -> {
        Interval input = findInterval(cast.argument());
        yield new Interval(new Cast(input.lower, cast.type()), new Cast(input.upper, cast.type()));
      }
      case Call call when OPERATORS.contains(call.function()) && isSafeArithmetic(call) ->
          expandCall(call);
      default -> null;
    };
  }

  private @Nullable Interval expandCall(Call call) {
    Interval left = findInterval(call.arguments().getFirst());
    Interval right = findInterval(call.arguments().getLast());
    if (call.function().equals("-")) {
      return new Interval(
          applyCall(call, left.lower, right.upper), applyCall(call, left.upper, right.lower));
    }
    boolean isMonotonic =
        call.function().equals("+")
            || (left.isExact() && right.isExact())
            || call.arguments().stream().allMatch(factor -> inferDomain(factor).minimum() >= 0);
    return isMonotonic
        ? new Interval(
            applyCall(call, left.lower, right.lower), applyCall(call, left.upper, right.upper))
        : null;
  }

  private static Call applyCall(Call call, Expression left, Expression right) {
    return new Call(call.function(), List.of(left, right), call.type());
  }

  /** A domain narrower than the type's comes only from exact arithmetic that cannot overflow. */
  private boolean isSafeArithmetic(Expression expression) {
    Domain domain = inferDomain(expression);
    Domain limits = Domains.getTypeDomain(expression.type());
    return domain.minimum() > limits.minimum() && domain.maximum() < limits.maximum();
  }

  private Domain inferDomain(Expression expression) {
    return Domains.infer(expression, column -> requireNonNull(columnDomains.get(column)));
  }
}

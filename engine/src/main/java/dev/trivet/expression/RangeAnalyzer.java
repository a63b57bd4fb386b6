package dev.trivet.expression;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;

/**
 * Decides whether a predicate may be true for a row within given column ranges, by interval
 * arithmetic. A range bounds the non-NULL values; that of a boolean tells if it may be false or
 * true. Thread-safe.
 */
public final class RangeAnalyzer {
  private static final Range UNBOUNDED = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final Range ANY_BOOLEAN = new Range(0, 1);

  private final Node root;

  private record Range(long minimum, long maximum) {
    static Range ofBoolean(boolean mayBeFalse, boolean mayBeTrue) {
      return new Range(mayBeFalse ? 0 : 1, mayBeTrue ? 1 : 0);
    }
  }

  private interface Node {
    Range getRange(long[] minimums, long[] maximums);
  }

  public RangeAnalyzer(Expression predicate, List<Column> columns) {
    root = compile(predicate, columns);
  }

  /** Takes the bounds of each column's non-NULL values, and reads those of ordered long types. */
  public boolean mayMatch(long[] minimums, long[] maximums) {
    return root.getRange(minimums, maximums).maximum() > 0;
  }

  private static Node compile(Expression expression, List<Column> columns) {
    Range fallback = expression.type().kind() == Kind.BOOLEAN ? ANY_BOOLEAN : UNBOUNDED;
    List<Expression> children = Expressions.getChildren(expression);
    if (!expression.type().isOrderedLong()
        || !children.stream().allMatch(child -> child.type().isOrderedLong())) {
      return (_, _) -> fallback;
    }
    List<Node> nodes = children.stream().map(child -> compile(child, columns)).toList();
    return switch (expression) {
      case Column column -> {
        int index = column.findIndex(columns);
        yield (minimums, maximums) -> new Range(minimums[index], maximums[index]);
      }
      case Constant constant when constant.longValue() != null -> {
        Range range = new Range(constant.longValue(), constant.longValue());
        yield (_, _) -> range;
      }
      case And _ -> reduce(nodes, Math::min);
      case Or _ -> reduce(nodes, Math::max);
      case InList in -> compileIn(in, nodes.getFirst());
      case Cast cast when CastCompiler.isIdentity(cast.argument().type(), cast.type()) ->
          nodes.getFirst();
      case Cast cast
          when DateTimes.isTimestamp(cast.argument().type()) && cast.type().kind() == Kind.DATE ->
          map(nodes.getFirst(), RangeAnalyzer::convertToDays);
      case Call call -> compileCall(call, nodes, fallback);
      default -> (_, _) -> fallback;
    };
  }

  private static Node compileCall(Call call, List<Node> nodes, Range fallback) {
    Comparison comparison = Comparison.find(call.function());
    if (comparison != null) {
      return combine(nodes, (left, right) -> compare(comparison, left, right));
    }
    LongOperator operator = ArithmeticResolver.findKernelOperator(call);
    if (operator == LongOperator.ADD || operator == LongOperator.SUBTRACT) {
      return combine(nodes, (left, right) -> shift(operator, left, right));
    }
    if (call.function().equals("not")) {
      return map(
          nodes.getFirst(), range -> Range.ofBoolean(range.maximum() > 0, range.minimum() <= 0));
    }
    return (_, _) -> fallback;
  }

  private static Node compileIn(InList in, Node argument) {
    long[] values =
        in.values().stream()
            .map(Constant::longValue)
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    return map(
        argument,
        range -> {
          int index = Arrays.binarySearch(values, range.minimum());
          int first = index >= 0 ? index : -index - 1;
          return Range.ofBoolean(true, first < values.length && values[first] <= range.maximum());
        });
  }

  private static Range compare(Comparison comparison, Range left, Range right) {
    int lowestOrder = Long.compare(left.minimum(), right.maximum());
    int highestOrder = Long.compare(left.maximum(), right.minimum());
    boolean mayBeTrue = false;
    boolean mayBeFalse = false;
    for (int order = lowestOrder; order <= highestOrder; order++) {
      mayBeTrue |= comparison.accepts(order);
      mayBeFalse |= !comparison.accepts(order);
    }
    return Range.ofBoolean(mayBeFalse, mayBeTrue);
  }

  private static Range shift(LongOperator operator, Range left, Range right) {
    long low = operator == LongOperator.ADD ? right.minimum() : right.maximum();
    long high = operator == LongOperator.ADD ? right.maximum() : right.minimum();
    return operator.overflows(left.minimum(), low) || operator.overflows(left.maximum(), high)
        ? UNBOUNDED
        : new Range(operator.apply(left.minimum(), low), operator.apply(left.maximum(), high));
  }

  private static Range convertToDays(Range range) {
    return new Range(
        Math.floorDiv(range.minimum(), MICROSECONDS_PER_DAY),
        Math.floorDiv(range.maximum(), MICROSECONDS_PER_DAY));
  }

  /** Combines booleans: AND is their minimum and OR their maximum. */
  private static Node reduce(List<Node> nodes, LongBinaryOperator operator) {
    return combine(
        nodes,
        (left, right) ->
            new Range(
                operator.applyAsLong(left.minimum(), right.minimum()),
                operator.applyAsLong(left.maximum(), right.maximum())));
  }

  private static Node combine(List<Node> nodes, BinaryOperator<Range> operator) {
    return (minimums, maximums) -> {
      Range range = nodes.getFirst().getRange(minimums, maximums);
      for (int index = 1; index < nodes.size(); index++) {
        range = operator.apply(range, nodes.get(index).getRange(minimums, maximums));
      }
      return range;
    };
  }

  private static Node map(Node node, UnaryOperator<Range> operator) {
    return (minimums, maximums) -> operator.apply(node.getRange(minimums, maximums));
  }
}

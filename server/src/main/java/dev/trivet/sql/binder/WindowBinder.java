package dev.trivet.sql.binder;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.Casts;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.WindowDefinition;
import dev.trivet.sql.ast.WindowDefinition.FrameBound;
import dev.trivet.sql.ast.WindowDefinition.FrameClause;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.BoundWindowCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.binder.BlockCalls.WindowKeys;
import dev.trivet.sql.planner.Plans;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;

/** Binds an OVER clause. */
final class WindowBinder {
  private final BindContext context;
  private final ExpressionBinder expressions;
  private final BlockCalls calls;

  WindowBinder(BindContext context, ExpressionBinder expressions, BlockCalls calls) {
    this.context = context;
    this.expressions = expressions;
    this.calls = calls;
  }

  BoundWindowCall bind(BoundCall call, WindowDefinition written) {
    WindowDefinition window = inheritClauses(written, Integer.MAX_VALUE);
    WindowKeys keys = bindKeys(window);
    return new BoundWindowCall(call, keys, bindFrame(window, keys));
  }

  private WindowKeys bindKeys(WindowDefinition window) {
    List<OrderKey> order = new CallBinder(context, expressions).bindOrder(window.order());
    List<Expression> partitionKeys =
        expressions.bindAll(window.partitionKeys()).stream()
            .map(expressions::resolveUntyped)
            .toList();
    return new WindowKeys(partitionKeys, order);
  }

  /**
   * PostgreSQL infers parameter types from windows last, and from the named ones before the others.
   */
  void inferParameterTypes() {
    if (context.getParameters().hasUnknownType()) {
      calls.namedWindows().values().stream()
          .sorted(Comparator.comparingInt(WindowDefinition::position))
          .map(window -> inheritClauses(window, window.position()))
          .forEach(window -> bindFrame(window, bindKeys(window)));
    }
    List.copyOf(calls.deferredWindows()).forEach(Runnable::run);
  }

  /** Makes {@link #inferParameterTypes} bind the window of {@code output} again. */
  void deferInference(Column output, BoundCall call, WindowDefinition written) {
    calls
        .deferredWindows()
        .add(
            () -> {
              calls.windows().values().remove(output);
              calls.windows().put(bind(call, written), output);
            });
  }

  /** A named window can extend only one that is defined before {@code endPosition}. */
  private WindowDefinition inheritClauses(WindowDefinition window, int endPosition) {
    String name = window.baseName();
    if (name == null) {
      return window;
    }
    WindowDefinition named = calls.namedWindows().get(name);
    if (named == null || named.position() >= endPosition) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist", window.position());
    }
    WindowDefinition base =
        context.bindNested(window.position(), () -> inheritClauses(named, named.position()));
    if (window.nameOnly()) {
      return base;
    }
    if (!window.partitionKeys().isEmpty()
        || (!window.order().isEmpty() && !base.order().isEmpty())
        || base.frame() != null) {
      throw createError(
          "cannot override the PARTITION BY, ORDER BY or frame clause of window \"" + name + "\"",
          window.position());
    }
    return new WindowDefinition(
        null,
        false,
        base.partitionKeys(),
        window.order().isEmpty() ? base.order() : window.order(),
        window.frame(),
        window.position());
  }

  private Frame bindFrame(WindowDefinition window, WindowKeys keys) {
    FrameClause frame = window.frame();
    if (frame == null) {
      return Plans.DEFAULT_FRAME;
    }
    List<OrderKey> order = keys.order();
    int position = window.position();
    BoundKind start = frame.start().kind();
    BoundKind end = frame.end().kind();
    if (start == BoundKind.UNBOUNDED_FOLLOWING
        || end == BoundKind.UNBOUNDED_PRECEDING
        || start.compareTo(end) > 0) {
      throw createError(
          "a frame cannot start at %s and end at %s".formatted(start, end).replace('_', ' '),
          position);
    }
    if (frame.unit() == FrameUnit.GROUPS && order.isEmpty()) {
      throw createError("GROUPS mode requires an ORDER BY clause", position);
    }
    return new Frame(
        frame.unit(),
        bindBound(frame.unit(), frame.start(), order),
        bindBound(frame.unit(), frame.end(), order));
  }

  private Bound bindBound(FrameUnit unit, FrameBound bound, List<OrderKey> order) {
    SqlExpression syntax = bound.offset();
    if (syntax == null) {
      return new Bound(bound.kind(), null);
    }
    Typing typing = context.getTyping();
    int position = syntax.position();
    ExpressionBinder binder =
        new ExpressionBinder(
            context, expressions.getScope().nest(Namespace.EMPTY), "a frame offset");
    Expression value = binder.bind(syntax);
    Constant offset =
        binder.evaluate(
            unit == FrameUnit.RANGE
                ? castDistance(value, order, position)
                : typing.castForAssignment(value, DataType.BIGINT, unit.name()),
            position);
    if (offset.isNull() && context.getParameters().hasValues()) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null", position);
    }
    if (unit == FrameUnit.RANGE
        && !offset.isNull()
        && order.getFirst().expression().type().equals(DataType.TIME)) {
      offset = convertToTimeOffset(offset);
    }
    Expression isNegative =
        typing.resolveCall("<", offset, typing.resolveCall("-", offset, offset));
    if (isFloatValue(offset, "Infinity")) {
      throw SqlException.unsupported("an infinite frame offset", position);
    }
    if (isFloatValue(offset, "NaN") || ConstantFolder.evaluate(isNegative).equals(Constant.TRUE)) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "invalid preceding or following size in window function",
          position);
    }
    if (unit == FrameUnit.RANGE && !offset.isNull()) {
      checkIndependentOfTimeZone(order.getFirst().expression().type(), offset, position);
    }
    return new Bound(bound.kind(), offset);
  }

  /**
   * Returns the microseconds of {@code interval}: over a TIME, its months and days have no effect.
   * Any offset of more than one day leads past every value.
   */
  private static Constant convertToTimeOffset(Constant interval) {
    long microseconds =
        Interval.read((ByteStringVector) Constants.toVector(interval), 0).microseconds();
    return Constant.ofLong(
        DataType.BIGINT, Math.min(microseconds, Interval.MICROSECONDS_PER_DAY + 1));
  }

  private boolean isFloatValue(Constant offset, String value) {
    return offset.type().isFloatingPoint()
        && context
            .getTyping()
            .resolveCall("=", offset, Constant.ofString(DataType.UNKNOWN, value))
            .equals(Constant.TRUE);
  }

  /** Workers add an offset in UTC, but a day or a month begins in the session's time zone. */
  private void checkIndependentOfTimeZone(DataType keyType, Constant offset, int position) {
    if (keyType.kind() != DataType.Kind.TIMESTAMPTZ
        || context.getSession().getTimeZone().normalized().equals(ZoneOffset.UTC)) {
      return;
    }
    Interval interval = Interval.read((ByteStringVector) Constants.toVector(offset), 0);
    if (interval.months() != 0 || interval.days() != 0) {
      throw SqlException.unsupported(
          "RANGE with an offset in days or months over timestamptz outside time zone UTC",
          position);
    }
  }

  private Expression castDistance(Expression distance, List<OrderKey> order, int position) {
    if (order.size() != 1) {
      throw createError(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column", position);
    }
    DataType keyType = order.getFirst().expression().type();
    DataType type =
        switch (keyType.kind()) {
          case SMALLINT, INTEGER, BIGINT -> DataType.BIGINT;
          case DECIMAL, NUMERIC ->
              distance.type().isInteger() || distance.type().kind() == DataType.Kind.DECIMAL
                  ? distance.type()
                  : DataType.NUMERIC;
          case REAL, DOUBLE -> DataType.DOUBLE;
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
          default -> null;
        };
    if (type == null || !(Typing.isUntyped(distance) || Casts.isImplicit(distance.type(), type))) {
      throw SqlException.unsupported(
          "RANGE with an offset of type %s over a key of type %s"
              .formatted(distance.type(), keyType),
          position);
    }
    return context.getTyping().castImplicitly(distance, type);
  }

  private static SqlException createError(String message, int position) {
    return new SqlException(SqlState.WINDOWING_ERROR, message, position);
  }
}

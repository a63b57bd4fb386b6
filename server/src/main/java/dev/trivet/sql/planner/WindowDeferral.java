package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SetFunction;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import dev.trivet.plan.WindowKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The part of {@link ErrorDeferral} for one window. As in PostgreSQL, an argument is evaluated only
 * on the rows whose value some result needs.
 */
final class WindowDeferral {
  private static final Set<SetFunction> VALUE_FUNCTIONS =
      Set.of(
          WindowKind.LAG,
          WindowKind.LEAD,
          WindowKind.FIRST_VALUE,
          WindowKind.LAST_VALUE,
          WindowKind.NTH_VALUE);

  private final PlanContext context;
  private final PlanNode.Window window;
  private final Column rowExists;
  private final Decorrelated input;
  private final List<WindowCall> calls = new ArrayList<>();

  /** {@code input} is the window's input, without deferred predicates. */
  WindowDeferral(PlanContext context, PlanNode.Window window, Decorrelated input) {
    this.context = context;
    this.window = window;
    rowExists = context.allocate("row_exists", DataType.BOOLEAN);
    this.input =
        input.withPlan(
            LogicalPlans.extend(input.plan(), List.of(rowExists), List.of(Constant.TRUE)));
  }

  /** An aggregate that a later window computes, and the number of frames that contain each row. */
  private record GuardedCall(
      WindowCall call, Column frameCount, List<SortKey> order, Frame frame) {}

  Decorrelated deferArguments() {
    Map<Column, Expression> definitions = new HashMap<>();
    List<GuardedCall> guardedCalls = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      boolean canFail =
          call.arguments().stream().map(input::rewrite).anyMatch(ErrorDeferral::isDeferrable);
      if (canFail && VALUE_FUNCTIONS.contains(call.function())) {
        definitions.put(call.output(), deferValue(call));
      } else if (canFail && call.function() != WindowKind.NTILE && canOmitRows(call.frame())) {
        guardedCalls.add(countFrames(call));
      } else {
        calls.add(call);
      }
    }
    Decorrelated rows = addWindow(input, window.order(), calls);
    for (GuardedCall guarded : guardedCalls) {
      rows = addGuardedWindow(rows, guarded);
    }
    definitions.putAll(rows.definitions());
    return new Decorrelated(rows.plan(), List.of(), definitions);
  }

  /**
   * The window fetches the columns that the argument reads, and the result evaluates it on them.
   */
  private Expression deferValue(WindowCall call) {
    DataType type = call.output().type();
    List<Expression> arguments = call.arguments().stream().map(input::rewrite).toList();
    Map<Column, Column> fetched = new HashMap<>();
    for (Column column : Expressions.findColumns(arguments.getFirst())) {
      fetched.put(column, fetchColumn(call, column));
    }
    // With a NULL offset, lag and lead return NULL and not their default.
    Expression fallback =
        arguments.size() == 3
            ? Conditions.nullUnless(
                Conditions.negate(Conditions.isNull(arguments.get(1))),
                new Expression.Cast(arguments.getLast(), type))
            : Constant.ofNull(type);
    Expression value = Expressions.substitute(arguments.getFirst(), fetched);
    return new Expression.Case(
        List.of(fetchColumn(call, rowExists)), List.of(new Expression.Cast(value, type)), fallback);
  }

  private Column fetchColumn(WindowCall call, Column column) {
    List<Column> arguments =
        Stream.concat(Stream.of(column), call.arguments().stream().skip(1).limit(1)).toList();
    return addCall(call.function(), arguments, column.type(), call.frame());
  }

  /** A row is in the frames of exactly the rows that its own mirrored frame contains. */
  private GuardedCall countFrames(WindowCall call) {
    Frame frame = call.frame();
    Frame mirrored =
        new Frame(
            frame.unit(),
            mirrorBound(frame.end()),
            mirrorBound(frame.start()),
            frame.tieKeyCount());
    Column frameCount = addCall(AggregateKind.COUNT, List.of(), DataType.BIGINT, mirrored);
    if (frame.unit() == FrameUnit.GROUPS) {
      return new GuardedCall(call, frameCount, window.order(), frame);
    }
    // The later window must see peers in the same order.
    Column rowNumber = addCall(WindowKind.ROW_NUMBER, List.of(), DataType.BIGINT, frame);
    return new GuardedCall(
        call,
        frameCount,
        List.of(new SortKey(rowNumber, false, false)),
        new Frame(frame.unit(), frame.start(), frame.end()));
  }

  private Column addCall(SetFunction function, List<Column> arguments, DataType type, Frame frame) {
    calls.add(
        new WindowCall(
            context.allocate(function.toString(), type), function, arguments, null, frame));
    return calls.getLast().output();
  }

  private Decorrelated addGuardedWindow(Decorrelated rows, GuardedCall guarded) {
    WindowCall call = guarded.call;
    Expression isNeeded = Conditions.isPositive(guarded.frameCount);
    List<Column> arguments = context.allocateLike(call.arguments());
    List<Expression> values =
        call.arguments().stream()
            .map(argument -> Conditions.nullUnless(isNeeded, rows.rewrite(argument)))
            .toList();
    return addWindow(
        rows.withPlan(LogicalPlans.extend(rows.plan(), arguments, values)),
        guarded.order,
        List.of(
            new WindowCall(
                call.output(), call.function(), arguments, call.filter(), guarded.frame)));
  }

  private Decorrelated addWindow(
      Decorrelated rows, List<SortKey> order, List<WindowCall> windowCalls) {
    List<Column> operands = new ArrayList<>(window.partitionKeys());
    order.forEach(key -> operands.add(key.column()));
    for (WindowCall call : windowCalls) {
      operands.addAll(call.arguments());
      Stream.ofNullable(call.filter()).forEach(operands::add);
    }
    Decorrelated computed = ErrorDeferral.computeColumns(rows, operands);
    return computed.withPlan(
        new PlanNode.Window(computed.plan(), window.partitionKeys(), order, windowCalls));
  }

  /** Excludes RANGE, whose mirrored frame is inexact for months and floating-point numbers. */
  private static boolean canOmitRows(Frame frame) {
    return frame.unit() != FrameUnit.RANGE
        && (frame.start().kind() == BoundKind.FOLLOWING
            || frame.end().kind() == BoundKind.PRECEDING);
  }

  private static Bound mirrorBound(Bound bound) {
    BoundKind kind =
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> BoundKind.UNBOUNDED_FOLLOWING;
          case PRECEDING -> BoundKind.FOLLOWING;
          case CURRENT_ROW -> BoundKind.CURRENT_ROW;
          case FOLLOWING -> BoundKind.PRECEDING;
          case UNBOUNDED_FOLLOWING -> BoundKind.UNBOUNDED_PRECEDING;
        };
    return new Bound(kind, bound.offset());
  }
}

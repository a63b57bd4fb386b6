package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of {@link ErrorDeferral} for one window. As in PostgreSQL, an argument fails only on a
 * row that some result reads. A call gets NULL where its argument fails, a second call fetches the
 * error from the same rows, and the result raises that.
 */
final class WindowDeferral {
  private static final Set<String> VALUE_FUNCTIONS =
      Set.of("lag", "lead", "first_value", "last_value", "nth_value");

  /** Of the arguments of a value function, this one is evaluated on every row. */
  private static final int OFFSET_INDEX = 1;

  private final PlanContext context;
  private final Decorrelated input;
  private final Map<Column, Expression> definitions;
  private final List<WindowCall> calls = new ArrayList<>();

  /** {@code input} is the window's input, without deferred predicates. */
  WindowDeferral(PlanContext context, Decorrelated input) {
    this.context = context;
    this.input = input;
    definitions = new HashMap<>(input.definitions());
  }

  Decorrelated deferArguments(PlanNode.Window window) {
    window.calls().forEach(this::addCalls);
    List<Column> operands = new ArrayList<>(window.partitionKeys());
    window.order().forEach(key -> operands.add(key.column()));
    for (WindowCall call : calls) {
      operands.addAll(call.arguments());
      Stream.ofNullable(call.filter()).forEach(operands::add);
    }
    Decorrelated rows =
        ErrorDeferral.computeColumns(
            new Decorrelated(input.plan(), List.of(), definitions), operands);
    return rows.withPlan(
        new PlanNode.Window(rows.plan(), window.partitionKeys(), window.order(), calls));
  }

  private void addCalls(WindowCall call) {
    if (IntStream.range(0, call.arguments().size()).noneMatch(index -> isDeferrable(call, index))) {
      calls.add(call);
      return;
    }
    boolean isValueFunction = VALUE_FUNCTIONS.contains(call.function());
    List<Expression> values = new ArrayList<>(call.arguments());
    List<Expression> errors = new ArrayList<>(call.arguments());
    for (int index = 0; index < values.size(); index++) {
      Expression value = input.rewrite(values.get(index));
      if (isDeferrable(call, index)) {
        values.set(index, ErrorCalls.replaceErrors(value, Constant.ofNull(value.type())));
        errors.set(index, ErrorCalls.catchError(value));
      } else if (!isValueFunction || index != OFFSET_INDEX) {
        errors.set(index, Constant.ofNull(DataType.TEXT));
      }
    }
    Column error =
        isValueFunction
            ? addCall(call, call.function(), errors, DataType.TEXT)
            : addCall(call, "min", List.of(new Expression.Coalesce(errors)), DataType.TEXT);
    Column result = addCall(call, call.function(), values, call.output().type());
    definitions.put(call.output(), ErrorCalls.raiseError(error, result));
  }

  /** PostgreSQL evaluates a constant argument before it reads any row. */
  private boolean isDeferrable(WindowCall call, int index) {
    Expression value = input.rewrite(call.arguments().get(index));
    return !call.function().equals("ntile")
        && !(VALUE_FUNCTIONS.contains(call.function()) && index == OFFSET_INDEX)
        && ErrorDeferral.isDeferrable(value)
        && !Expressions.findColumns(value).isEmpty();
  }

  /** Adds a call with the filter and the frame of {@code original}, and returns its output. */
  private Column addCall(
      WindowCall original, String function, List<Expression> values, DataType type) {
    List<Column> arguments = values.stream().map(this::defineArgument).toList();
    Column output = context.allocate(function, type);
    calls.add(new WindowCall(output, function, arguments, original.filter(), original.frame()));
    return output;
  }

  private Column defineArgument(Expression value) {
    if (value instanceof Column column) {
      return column;
    }
    Column argument = context.allocate("argument", value.type());
    definitions.put(argument, value);
    return argument;
  }
}

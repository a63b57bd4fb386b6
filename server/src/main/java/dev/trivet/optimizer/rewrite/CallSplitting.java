package dev.trivet.optimizer.rewrite;

import static dev.trivet.optimizer.rewrite.ExpressionSplitting.resolveCall;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.PlanNode;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rewrites the calls of one aggregate or window operator over {@link SplitNumeric} columns. */
final class CallSplitting {
  /** Two digits hold any DECIMAL's scale, and keep it below half a unit of the preceding digit. */
  private static final int SCALE_DIGITS = 2;

  private final ColumnAllocator allocator;
  private final Map<Column, SplitNumeric> splitColumns;
  private final Map<Expression, Column> argumentColumns = new LinkedHashMap<>();
  private final Map<Expression, Column> resultColumns = new LinkedHashMap<>();

  /** Adds a call that has the filter, order and frame of the original one. */
  interface CallSink {
    void addCall(Column output, String function, List<Column> arguments);
  }

  /** Each output that this splits is added to {@code splitColumns}. */
  CallSplitting(ColumnAllocator allocator, Map<Column, SplitNumeric> splitColumns) {
    this.allocator = allocator;
    this.splitColumns = splitColumns;
  }

  void splitCall(Column output, String function, List<Column> arguments, CallSink sink) {
    SplitNumeric argument = arguments.size() == 1 ? splitColumns.get(arguments.getFirst()) : null;
    if (argument != null && function.equals("count")) {
      sink.addCall(output, function, List.of((Column) argument.value()));
      return;
    }
    if (argument != null && function.equals("sum") && needsNumericSum(argument)) {
      resultColumns.put(sumParts(argument, DataType.NUMERIC, sink).toNumeric(), output);
      return;
    }
    SplitNumeric result =
        argument == null
            ? null
            : switch (function) {
              case "sum" -> splitSum(argument, sink);
              case "min", "max" -> splitExtreme(function, argument, sink);
              default -> null;
            };
    if (result == null) {
      sink.addCall(output, function, arguments.stream().map(this::restoreColumn).toList());
    } else {
      splitColumns.put(output, result);
    }
  }

  /** Returns an input column of the operator with the type and the values of {@code column}. */
  Column restoreColumn(Column column) {
    SplitNumeric split = splitColumns.get(column);
    return split == null ? column : addColumn(argumentColumns, split.toNumeric());
  }

  PlanNode defineArguments(PlanNode input) {
    return defineColumns(input, argumentColumns);
  }

  PlanNode defineResults(PlanNode operator) {
    return defineColumns(operator, resultColumns);
  }

  /** Returns whether the sum of values with several scales may exceed 38 digits. */
  private static boolean needsNumericSum(SplitNumeric argument) {
    return !argument.hasFixedScale()
        && argument.value().type().precision() > AggregateFunctions.MAX_SUMMED_PRECISION;
  }

  private @Nullable SplitNumeric splitSum(SplitNumeric argument, CallSink sink) {
    Expression value = argument.value();
    if (argument.hasFixedScale() && !value.type().isLong()) {
      // The sum may exceed 38 digits. DecimalNarrowing handles those whose domain excludes that.
      return null;
    }
    return sumParts(argument, DataType.decimal(DataType.MAX_PRECISION, value.type().scale()), sink);
  }

  /** A sum displays the largest scale of its non-NULL terms. */
  private SplitNumeric sumParts(SplitNumeric argument, DataType type, CallSink sink) {
    Expression value = argument.value();
    Column sum = addCall("sum", value, type, sink);
    if (argument.hasFixedScale()) {
      return SplitNumeric.ofDecimal(sum);
    }
    Expression termScale =
        new Case(
            List.of(resolveCall("is_null", value)),
            List.of(SplitNumeric.createScale(0)),
            argument.scale());
    return argument.withParts(sum, addCall("max", termScale, DataType.INTEGER, sink));
  }

  /** Appends the scale to the value as further digits, so that one call finds both. */
  private @Nullable SplitNumeric splitExtreme(
      String function, SplitNumeric argument, CallSink sink) {
    DataType type = argument.value().type();
    if (argument.hasFixedScale()) {
      return SplitNumeric.ofDecimal(addCall(function, argument.value(), type, sink));
    }
    int shift = type.scale() + SCALE_DIGITS;
    Expression suffix =
        movePoint(new Cast(argument.scale(), DataType.decimal(SCALE_DIGITS, 0)), -shift);
    Expression packed = resolveCall("+", argument.value(), suffix);
    if (ExpressionSplitting.isNumeric(packed)) {
      return null;
    }
    Column extreme = addCall(function, packed, packed.type(), sink);
    Expression value = new Cast(extreme, type);
    Expression scale =
        new Cast(movePoint(resolveCall("-", extreme, value), shift), DataType.INTEGER);
    return argument.withParts(addColumn(resultColumns, value), addColumn(resultColumns, scale));
  }

  private static Expression movePoint(Expression value, int digits) {
    return resolveCall("*", value, Constants.ofDecimal(BigDecimal.ONE.movePointRight(digits)));
  }

  private Column addCall(String function, Expression argument, DataType type, CallSink sink) {
    Column output = allocator.allocate(function, type);
    sink.addCall(output, function, List.of(addColumn(argumentColumns, argument)));
    return output;
  }

  private Column addColumn(Map<Expression, Column> columns, Expression value) {
    return value instanceof Column column
        ? column
        : columns.computeIfAbsent(value, _ -> allocator.allocate("expression", value.type()));
  }

  private static PlanNode defineColumns(PlanNode input, Map<Expression, Column> columns) {
    return PlanNodes.createProject(
        input,
        PlanNodes.concat(input.outputs(), columns.values()),
        PlanNodes.concat(input.outputs(), columns.keySet()));
  }
}

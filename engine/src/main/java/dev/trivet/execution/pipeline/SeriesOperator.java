package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.OperatorContext;
import dev.trivet.expression.evaluator.CompiledExpression;
import dev.trivet.expression.evaluator.ExpressionCompiler;
import dev.trivet.expression.resolver.Functions;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode.Series;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/**
 * Runs a {@link Series}. Each value is the previous one plus the step, since months differ in
 * length.
 */
final class SeriesOperator extends ForwardingSink {
  private final DataType type;
  private final OperatorContext context;
  private final List<CompiledExpression> arguments;

  /** The sign of the step, and the next value. Both read a row of a value and a step. */
  private final CompiledExpression direction;

  private final CompiledExpression successor;
  private final BatchBuilder current;
  private final BatchBuilder generated;
  private final BatchGatherer gatherer;
  private final int[] inputRows;

  SeriesOperator(Series series, OperatorContext context, BatchSink downstream) {
    super(downstream);
    this.context = context;
    type = series.value().type();
    List<Column> input = series.input().outputs();
    arguments =
        series.arguments().stream()
            .map(argument -> ExpressionCompiler.compile(argument, input))
            .toList();
    Column step = new Column(1, "step", series.arguments().getLast().type());
    List<Column> operands = List.of(new Column(0, "value", type), step);
    direction = ExpressionCompiler.compile(createSign(step), operands);
    successor =
        ExpressionCompiler.compile(
            Functions.resolve("+", List.copyOf(operands), ZoneId.of(series.zoneId())), operands);
    current = new BatchBuilder(Column.getTypes(operands));
    generated = new BatchBuilder(List.of(type, DataType.BIGINT));
    gatherer = new BatchGatherer(input.size());
    inputRows = new int[context.getBatchRowCount()];
  }

  @Override
  public void accept(Batch batch) {
    Vector starts = arguments.get(0).evaluate(batch);
    Vector stops = arguments.get(1).evaluate(batch);
    Vector steps = arguments.get(2).evaluate(batch);
    long stringBytes = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (starts.isNull(row) || stops.isNull(row) || steps.isNull(row)) {
        continue;
      }
      Batch operands = setOperands(starts, row, steps, row);
      long sign = getStepSign(operands);
      long rowBytes = BatchSizes.getStringBytes(batch, row);
      for (long ordinal = 1;
          Keys.compare(type, operands.getColumn(0), 0, stops, row) * sign <= 0;
          ordinal++) {
        appendValue(row, operands.getColumn(0), ordinal);
        stringBytes += rowBytes;
        if (generated.isFull(inputRows.length) || stringBytes >= Batch.MAX_STRING_BYTES) {
          emitRows(batch);
          stringBytes = 0;
          if (!needsInput()) {
            return;
          }
        }
        if (isLastInteger(operands)) {
          break;
        }
        operands = setOperands(successor.evaluate(operands), 0, steps, row);
      }
    }
    if (generated.getRowCount() > 0) {
      emitRows(batch);
    }
  }

  private static Expression createSign(Column step) {
    List<Expression> operands = List.of(step, Constant.ofString(DataType.UNKNOWN, "0"));
    return new Expression.Case(
        List.of(Functions.resolve(">", operands), Functions.resolve("<", operands)),
        List.of(Constant.ofLong(DataType.INTEGER, 1), Constant.ofLong(DataType.INTEGER, -1)),
        Constant.ofLong(DataType.INTEGER, 0));
  }

  private long getStepSign(Batch operands) {
    long sign = getFirstLong(direction.evaluate(operands));
    if (sign == 0) {
      throw new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    return sign;
  }

  /** A series of integers ends at the end of its type's range, without an error. */
  private boolean isLastInteger(Batch operands) {
    if (!type.isInteger()) {
      return false;
    }
    long value = getFirstLong(operands.getColumn(0));
    long step = getFirstLong(operands.getColumn(1));
    return step > 0
        ? value > TypeRanges.getMaximum(type) - step
        : value < TypeRanges.getMinimum(type) - step;
  }

  private static long getFirstLong(Vector vector) {
    return ((LongVector) vector).values()[0];
  }

  private Batch setOperands(Vector values, int valueRow, Vector steps, int stepRow) {
    current.clear();
    current.getColumn(0).appendRow(values, valueRow);
    current.getColumn(1).appendRow(steps, stepRow);
    current.endRow();
    return current.build();
  }

  private void appendValue(int inputRow, Vector value, long ordinal) {
    inputRows[generated.getRowCount()] = inputRow;
    generated.getColumn(0).appendRow(value, 0);
    ((LongVectorBuilder) generated.getColumn(1)).append(ordinal);
    generated.endRow();
  }

  private void emitRows(Batch input) {
    context.checkpoint();
    Batch values = generated.build();
    int inputWidth = input.columns().length;
    Vector[] columns =
        Arrays.copyOf(
            gatherer.gather(input, inputRows, values.rowCount()).columns(), inputWidth + 2);
    System.arraycopy(values.columns(), 0, columns, inputWidth, 2);
    downstream.accept(new Batch(values.rowCount(), columns));
    generated.clear();
  }
}

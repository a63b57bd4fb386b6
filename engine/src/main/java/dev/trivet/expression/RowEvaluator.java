package dev.trivet.expression;

import static dev.trivet.columnar.DataType.INTEGER;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.function.Arguments;
import dev.trivet.expression.function.Implementation;
import dev.trivet.expression.kernel.BufferLimits;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.value.Errors;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression;
import java.time.DateTimeException;
import java.util.List;

/** Runs an {@link Implementation} on each row: the evaluator of every function without a kernel. */
final class RowEvaluator implements CompiledExpression {

  private static final int ROWS_PER_CHECKPOINT = 64;

  private final Implementation implementation;
  private final List<CompiledExpression> evaluators;
  private final DataType type;
  private final Arguments arguments;
  private final VectorBuilder output;

  RowEvaluator(
      Implementation implementation,
      List<Expression> expressions,
      List<CompiledExpression> evaluators,
      DataType type) {
    this.implementation = implementation;
    this.evaluators = evaluators;
    this.type = type;
    arguments = new Arguments(expressions);
    output = VectorBuilder.create(type);
  }

  @Override
  public Vector evaluate(Batch batch) {
    boolean checksNulls = false;
    for (int index = 0; index < evaluators.size(); index++) {
      Vector vector = evaluators.get(index).evaluate(batch);
      arguments.setVector(index, vector);
      checksNulls |= implementation.strict() && vector.nulls() != null;
    }
    output.clear();
    try {
      appendRows(batch.rowCount(), checksNulls);
    } catch (ArithmeticException | DateTimeException _) {
      // Bodies use Math.addExact, java.time and the like, and leave the error to the result type.
      throw Errors.createOutOfRange(type.isString() ? INTEGER : type);
    }
    return output.build();
  }

  private void appendRows(int rowCount, boolean checksNulls) {
    Implementation.Body body = implementation.body();
    int maxStringBytes = BufferLimits.getMaxStringBytes(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (row % ROWS_PER_CHECKPOINT == 0) {
        TimeSlice.checkpoint();
      }
      arguments.setRow(row);
      if (checksNulls && arguments.hasNull()) {
        output.appendNull();
      } else {
        body.append(arguments, type, output);
      }
      if (output instanceof BytesVectorBuilder strings
          && strings.getStringBytes() > maxStringBytes) {
        throw new BufferLimits.OverflowException();
      }
    }
  }
}

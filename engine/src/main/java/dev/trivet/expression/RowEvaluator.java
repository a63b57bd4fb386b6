package dev.trivet.expression;

import static dev.trivet.columnar.DataType.INTEGER;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.plan.Expression;
import java.time.DateTimeException;
import java.util.List;

/** Runs an {@link Implementation} on each row: the evaluator of every function without a kernel. */
final class RowEvaluator implements CompiledExpression {
  /** The output buffer is outside the memory pool, so a query must not grow it without bound. */
  private static final int MAX_BATCH_BYTES = 32 << 20;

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
    boolean buildsStrings = !type.isLong();
    for (int row = 0; row < rowCount; row++) {
      arguments.setRow(row);
      if (checksNulls && arguments.hasNull()) {
        output.appendNull();
      } else {
        body.append(arguments, type, output);
      }
      if (buildsStrings && output.getRetainedBytes() > MAX_BATCH_BYTES) {
        throw new TrivetException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the results of a function for one batch of rows exceed the limit of "
                + MAX_BATCH_BYTES
                + " bytes; lower trivet.batch_row_count");
      }
    }
  }
}

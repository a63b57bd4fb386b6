package dev.trivet.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.BufferLimits;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates {@link ErrorCalls#catchError}: row by row, but only in a batch that fails. */
final class CatchErrorEvaluator implements CompiledExpression {
  private final int[] columnIndexes;
  private final CompiledExpression value;
  private final BatchGatherer gatherer;

  CatchErrorEvaluator(Expression value, List<Column> input) {
    List<Column> columns = List.copyOf(Expressions.findColumns(value));
    columnIndexes = Column.findIndexes(columns, input);
    this.value = ExpressionCompiler.compile(value, columns);
    gatherer = new BatchGatherer(columns.size());
  }

  @Override
  public Vector evaluate(Batch batch) {
    Batch columns = batch.selectColumns(columnIndexes);
    boolean hasError = findError(columns) != null;
    BytesVectorBuilder errors = new BytesVectorBuilder();
    long remainingBytes = BufferLimits.getMaxStringBytes(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      byte[] error = hasError ? findError(gatherer.gather(columns, new int[] {row}, 1)) : null;
      if (error == null) {
        errors.appendNull();
        continue;
      }
      remainingBytes -= error.length;
      if (remainingBytes < 0) {
        throw new BufferLimits.OverflowException();
      }
      errors.append(error);
    }
    return errors.build();
  }

  private byte @Nullable [] findError(Batch rows) {
    TimeSlice.checkpoint();
    try {
      value.evaluate(rows);
      return null;
    } catch (TrivetException error) {
      if (!error.getSqlState().isDataError()) {
        throw error;
      }
      return ErrorCalls.encodeError(error).getBytes(UTF_8);
    }
  }
}

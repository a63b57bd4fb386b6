package dev.trivet.expression.evaluator;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.io.scheduling.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import java.util.List;

/** Evaluates {@link ErrorCalls#createErrorTest}: row by row, but only in a batch that fails. */
final class ErrorTestEvaluator implements CompiledExpression {
  private final int[] columnIndexes;
  private final CompiledExpression value;
  private final BatchGatherer gatherer;
  private final ResultBuffer buffer = new ResultBuffer();
  private final int[] selection = new int[1];

  ErrorTestEvaluator(Expression value, List<Column> input) {
    List<Column> columns = List.copyOf(Expressions.findColumns(value));
    columnIndexes = Column.findIndexes(columns, input);
    this.value = ExpressionCompiler.compile(value, columns);
    gatherer = new BatchGatherer(columns.size());
  }

  @Override
  public Vector evaluate(Batch batch) {
    Batch columns = batch.selectColumns(columnIndexes);
    boolean hasError = raisesError(columns);
    long[] results = buffer.getValues(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      selection[0] = row;
      results[row] = hasError && raisesError(gatherer.gather(columns, selection, 1)) ? 1 : 0;
    }
    return new LongVector(results, null);
  }

  private boolean raisesError(Batch rows) {
    TimeSlice.checkpoint();
    try {
      value.evaluate(rows);
      return false;
    } catch (TrivetException error) {
      if (!ErrorCalls.isDataException(error)) {
        throw error;
      }
      return true;
    }
  }
}

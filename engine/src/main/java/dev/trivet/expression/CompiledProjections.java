package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.BatchSlicer;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.ExpressionSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Executable lists of expressions, whose buffers stay small for any lists and any batch. */
public final class CompiledProjections {
  private final CompiledExpression[][] projections;
  private final BatchSlicer slicer;

  public CompiledProjections(List<List<Expression>> lists, List<Column> input) {
    // Grouping sets repeat few constants many times, and a constant's vector never changes.
    Map<Expression, CompiledExpression> constants = new HashMap<>();
    projections = new CompiledExpression[lists.size()][];
    for (int i = 0; i < projections.length; i++) {
      projections[i] =
          lists.get(i).stream()
              .map(
                  term ->
                      term instanceof Constant
                          ? constants.computeIfAbsent(
                              term, _ -> ExpressionCompiler.compile(term, input))
                          : ExpressionCompiler.compile(term, input))
              .toArray(CompiledExpression[]::new);
    }
    slicer = new BatchSlicer(ExpressionSize.findEvaluated(lists), input.size());
  }

  /** Pushes the rows of {@code batch} into {@code sink} once for each list. */
  public void project(Batch batch, BatchSink sink) {
    for (CompiledExpression[] projection : projections) {
      for (int start = 0; start < batch.rowCount() && (start == 0 || sink.needsInput()); ) {
        TimeSlice.checkpoint();
        Batch output = slicer.evaluateSlice(batch, start, slice -> evaluate(projection, slice));
        start += output.rowCount();
        sink.accept(output);
      }
    }
  }

  private static Batch evaluate(CompiledExpression[] projection, Batch batch) {
    Vector[] columns = new Vector[projection.length];
    for (int i = 0; i < columns.length; i++) {
      TimeSlice.chargeWork(batch.rowCount());
      columns[i] = projection[i].evaluate(batch);
    }
    return new Batch(batch.rowCount(), columns);
  }
}

package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.CompiledExpression;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.List;

/** Emits each batch once for each list of expressions. */
final class ProjectOperator extends ForwardingSink {
  private final CompiledExpression[][] projections;

  ProjectOperator(List<List<Expression>> projections, List<Column> input, BatchSink downstream) {
    super(downstream);
    this.projections =
        projections.stream()
            .map(
                projection ->
                    projection.stream()
                        .map(expression -> ExpressionCompiler.compile(expression, input))
                        .toArray(CompiledExpression[]::new))
            .toArray(CompiledExpression[][]::new);
  }

  @Override
  public void accept(Batch batch) {
    for (CompiledExpression[] projection : projections) {
      Vector[] columns = new Vector[projection.length];
      for (int i = 0; i < columns.length; i++) {
        columns[i] = projection[i].evaluate(batch);
      }
      downstream.accept(new Batch(batch.rowCount(), columns));
    }
  }
}

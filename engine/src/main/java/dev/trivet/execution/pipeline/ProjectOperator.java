package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.expression.CompiledProjections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.List;

/** Emits each batch once for each list of expressions. */
final class ProjectOperator extends ForwardingSink {
  private final CompiledProjections projections;

  ProjectOperator(List<List<Expression>> projections, List<Column> input, BatchSink downstream) {
    super(downstream);
    this.projections = new CompiledProjections(projections, input);
  }

  @Override
  public void accept(Batch batch) {
    projections.project(batch, downstream);
  }
}

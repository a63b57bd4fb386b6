package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.expression.CompiledFilter;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.plan.PlanNode.Filter;

/** Passes on the rows for which a predicate is true. */
final class FilterOperator extends ForwardingSink {
  private final CompiledFilter filter;
  private final BatchGatherer gatherer;
  private int[] selection = new int[0];

  FilterOperator(Filter node, BatchSink downstream) {
    super(downstream);
    filter = ExpressionCompiler.compileFilter(node.predicate(), node.outputs());
    gatherer = new BatchGatherer(node.outputs().size());
  }

  @Override
  public void accept(Batch batch) {
    if (selection.length < batch.rowCount()) {
      selection = new int[Math.max(batch.rowCount(), selection.length * 2)];
    }
    int count = filter.select(batch, selection);
    if (count > 0) {
      downstream.accept(gatherer.filter(batch, selection, count));
    }
  }
}

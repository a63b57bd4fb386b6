package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.storage.scan.ScanFilter;
import java.util.function.ToIntBiFunction;

/** Passes on the rows for which a predicate is true. */
final class FilterOperator extends ForwardingSink {
  private final ToIntBiFunction<Batch, int[]> selector;
  private final BatchGatherer gatherer;
  private int[] selection = new int[0];

  private FilterOperator(
      ToIntBiFunction<Batch, int[]> selector, int columnCount, BatchSink downstream) {
    super(downstream);
    this.selector = selector;
    gatherer = new BatchGatherer(columnCount);
  }

  static FilterOperator create(Filter node, BatchSink downstream) {
    CompiledFilter filter = ExpressionCompiler.compileFilter(node.predicate(), node.outputs());
    return new FilterOperator(filter::select, node.outputs().size(), downstream);
  }

  static FilterOperator create(ScanFilter filter, int columnCount, BatchSink downstream) {
    return new FilterOperator(
        (batch, selection) ->
            filter.select(batch.selectColumns(filter.getColumnIndexes()), selection),
        columnCount,
        downstream);
  }

  @Override
  public void accept(Batch batch) {
    if (selection.length < batch.rowCount()) {
      selection = new int[Math.max(batch.rowCount(), selection.length * 2)];
    }
    int count = selector.applyAsInt(batch, selection);
    if (count > 0) {
      downstream.accept(gatherer.filter(batch, selection, count));
    }
  }
}

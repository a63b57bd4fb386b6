package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.expression.kernel.BatchSlicer;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.RowFilter;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.List;

/** A filter whose buffers stay small for any predicate and any batch. */
final class SlicingFilter implements CompiledFilter {
  private final RowFilter filter;
  private final BatchSlicer slicer;
  private final ResultBuffer buffer = new ResultBuffer();

  private record Matches(int sliceRowCount, int count) {}

  SlicingFilter(Expression predicate, List<Column> input) {
    filter = FilterCompiler.compile(predicate, input);
    slicer = new BatchSlicer(List.of(predicate), input.size());
  }

  @Override
  public int select(Batch batch, int[] selection) {
    int count = 0;
    for (int start = 0; start < batch.rowCount(); ) {
      int[] rows = start == 0 ? selection : buffer.getRows(batch.rowCount());
      Matches matches = slicer.evaluateSlice(batch, start, slice -> selectRows(slice, rows));
      for (int i = 0; start > 0 && i < matches.count; i++) {
        selection[count + i] = start + rows[i];
      }
      count += matches.count;
      start += matches.sliceRowCount;
    }
    return count;
  }

  private Matches selectRows(Batch slice, int[] rows) {
    int rowCount = slice.rowCount();
    return new Matches(
        rowCount, filter.refine(slice, Selections.selectAll(rows, rowCount), rowCount));
  }
}

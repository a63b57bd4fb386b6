package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.plan.Expression;
import java.util.List;
import java.util.function.Function;

/**
 * Evaluates expressions on as many rows at a time as their {@link BufferLimits} allow. The length
 * of results is known only afterwards, so a slice that overflows is repeated with half the rows.
 */
public final class BatchSlicer {
  /** After this many slices without an overflow, twice the rows are tried. */
  private static final int GROWTH_SLICE_COUNT = 16;

  private final BufferLimits limits;
  private final ScopedValue.Carrier scope;
  private final BatchGatherer gatherer;
  private int sliceRowCount;
  private int fittingSliceCount;

  public BatchSlicer(List<Expression> expressions, int inputColumnCount) {
    limits = BufferLimits.of(expressions);
    scope = ScopedValue.where(BufferLimits.CURRENT, limits);
    gatherer = new BatchGatherer(inputColumnCount);
    sliceRowCount = limits.rowCount();
  }

  /** Returns the result of {@code evaluator} for one or more rows from {@code start} on. */
  public <T> T evaluateSlice(Batch batch, int start, Function<Batch, T> evaluator) {
    if (++fittingSliceCount == GROWTH_SLICE_COUNT) {
      resizeSlices(Math.min(limits.rowCount(), 2 * sliceRowCount));
    }
    while (true) {
      Batch slice = gatherer.slice(batch, start, Math.min(batch.rowCount(), start + sliceRowCount));
      try {
        return scope.call(() -> evaluator.apply(slice));
      } catch (BufferLimits.OverflowException _) {
        resizeSlices(slice.rowCount() / 2);
      }
    }
  }

  private void resizeSlices(int rowCount) {
    sliceRowCount = rowCount;
    fittingSliceCount = 0;
  }
}

package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of byte strings. A row is copied only if it is a new extreme. */
final class BytesExtremeAccumulator extends ReducingAccumulator<BytesVector> {
  private final Extreme extreme;

  private record Extreme(DataType type, boolean isMaximum) implements Reducer<BytesVector> {
    @Override
    public BytesVector read(CallInput input, Batch batch, int row) {
      byte[] value = ((ByteStringVector) input.getArgument(batch, 0)).copyValue(row);
      return new BytesVector(value, new int[] {0, value.length}, null);
    }

    @Override
    public BytesVector combine(BytesVector first, BytesVector second) {
      return replaces(second, 0, first) ? second : first;
    }

    @Override
    public void write(BytesVector state, VectorBuilder results) {
      results.appendRow(state, 0);
    }

    @Override
    public int getSizeBytes(BytesVector state) {
      return OBJECT_BYTES + state.data().length;
    }

    boolean replaces(ByteStringVector values, int row, @Nullable BytesVector state) {
      if (state == null) {
        return true;
      }
      int order = Keys.compare(type, values, row, state, 0);
      return isMaximum ? order > 0 : order < 0;
    }
  }

  BytesExtremeAccumulator(CallInput input, DataType type, boolean isMaximum) {
    super(input, type, new Extreme(type, isMaximum));
    extreme = new Extreme(type, isMaximum);
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    if (extreme.replaces((ByteStringVector) input.getArgument(batch, 0), row, getState(group))) {
      super.accumulate(group, batch, row);
    }
  }
}

package dev.trivet.execution.aggregation;

import static dev.trivet.execution.aggregation.FloatMoments.FIELD_COUNT;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Any step (see {@link Decomposer}) of a statistic whose original arguments are doubles. */
final class FloatMomentsAccumulator extends Accumulator {
  private final String function;
  private final boolean readsState;
  private final int lastArgument;
  private final VectorBuilder results;

  /** The fields of each group's {@link FloatMoments}. */
  private double[] states = new double[0];

  FloatMomentsAccumulator(CallInput input, String step, DataType resultType) {
    super(input);
    function = Decomposer.getBaseFunction(step);
    readsState = Decomposer.readsState(step);
    lastArgument = AggregateFunctions.REGRESSIONS.contains(function) ? 1 : 0;
    results = VectorBuilder.create(resultType);
  }

  @Override
  public void grow(int capacity) {
    states = Arrays.copyOf(states, capacity * FIELD_COUNT);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    if (readsState) {
      super.add(batch, groups);
      return;
    }
    boolean[] skipped = input.findSkippedRows(batch);
    long[] ys = input.getLongs(batch, 0);
    long[] xs = input.getLongs(batch, lastArgument);
    for (int row = 0; row < batch.rowCount(); row++) {
      double y = Double.longBitsToDouble(ys[row]);
      double x = Double.longBitsToDouble(xs[row]);
      if ((skipped == null || !skipped[row])
          && !FloatMoments.tryAddRow(states, groups[row] * FIELD_COUNT, y, x)) {
        combine(groups[row], FloatMoments.of(y, x));
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    if (readsState) {
      double[] fields = new double[FIELD_COUNT];
      ByteBuffer.wrap(((ByteStringVector) input.getArgument(batch, 0)).copyValue(row))
          .asDoubleBuffer()
          .get(fields);
      combine(group, FloatMoments.read(fields, 0));
    } else {
      double y = Double.longBitsToDouble(input.getLongs(batch, 0)[row]);
      combine(
          group,
          FloatMoments.of(y, Double.longBitsToDouble(input.getLongs(batch, lastArgument)[row])));
    }
  }

  @Override
  public void merge(int target, int source) {
    combine(target, getState(source));
  }

  @Override
  public Vector emit(int start, int end) {
    results.clear();
    for (int group = start; group < end; group++) {
      if (results instanceof BytesVectorBuilder encoded) {
        ByteBuffer buffer = ByteBuffer.allocate(FIELD_COUNT * Double.BYTES);
        buffer.asDoubleBuffer().put(states, group * FIELD_COUNT, FIELD_COUNT);
        encoded.append(buffer.array());
      } else {
        appendResult(getState(group), (LongVectorBuilder) results);
      }
    }
    return results.build();
  }

  @Override
  public void reset(int start, int end) {
    Arrays.fill(states, start * FIELD_COUNT, end * FIELD_COUNT, 0);
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(states.length, Double.BYTES);
  }

  private FloatMoments getState(int group) {
    return FloatMoments.read(states, group * FIELD_COUNT);
  }

  private void combine(int group, FloatMoments addition) {
    FloatMoments state = getState(group);
    if (state.count() == 0) {
      addition.write(states, group * FIELD_COUNT);
    } else if (addition.count() > 0) {
      state.combine(addition).write(states, group * FIELD_COUNT);
    }
  }

  private void appendResult(FloatMoments state, LongVectorBuilder output) {
    if (function.equals("regr_count")) {
      output.append(state.count());
      return;
    }
    Double result = state.count() == 0 ? null : state.computeResult(function);
    if (result == null) {
      output.appendNull();
    } else {
      output.append(Double.doubleToLongBits(result));
    }
  }
}

package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An accumulator with one object for each group that has rows. */
class ReducingAccumulator<T> extends Accumulator {
  private final Reducer<T> reducer;
  private final VectorBuilder results;
  private final List<@Nullable T> states = new ArrayList<>();
  private long stateBytes;

  ReducingAccumulator(CallInput input, DataType resultType, Reducer<T> reducer) {
    super(input);
    this.reducer = reducer;
    results = VectorBuilder.create(resultType);
  }

  final @Nullable T getState(int group) {
    return states.get(group);
  }

  @Override
  public void grow(int capacity) {
    states.addAll(Collections.nCopies(capacity - states.size(), null));
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    combine(group, reducer.read(input, batch, row));
  }

  @Override
  public void merge(int target, int source) {
    T state = states.get(source);
    if (state != null) {
      combine(target, state);
    }
  }

  @Override
  public Vector emit(int start, int end) {
    results.clear();
    for (T state : states.subList(start, end)) {
      if (state == null) {
        results.appendNull();
      } else {
        reducer.write(state, results);
      }
    }
    return results.build();
  }

  @Override
  public long getResultBytes(int group) {
    return getSizeBytes(states.get(group));
  }

  @Override
  public void reset(int start, int end) {
    for (int group = start; group < end; group++) {
      stateBytes -= getSizeBytes(states.set(group, null));
    }
  }

  @Override
  public long getRetainedBytes() {
    return stateBytes + HeapFootprint.getArrayBytes(states.size(), Integer.BYTES);
  }

  final void combine(int group, T addition) {
    T previous = states.get(group);
    T state = previous == null ? addition : reducer.combine(previous, addition);
    stateBytes += getSizeBytes(state) - getSizeBytes(previous);
    states.set(group, state);
  }

  private int getSizeBytes(@Nullable T state) {
    return state == null ? 0 : reducer.getSizeBytes(state);
  }
}

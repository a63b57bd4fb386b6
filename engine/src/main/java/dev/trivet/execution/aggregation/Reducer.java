package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.VectorBuilder;

/** An aggregate function over immutable states of type {@code T}. */
interface Reducer<T> {
  /** The approximate size of a small state with its object headers. */
  int OBJECT_BYTES = 64;

  /** Returns the state of one row alone. */
  T read(CallInput input, Batch batch, int row);

  T combine(T first, T second);

  void write(T state, VectorBuilder results);

  default int getSizeBytes(T state) {
    return OBJECT_BYTES;
  }
}

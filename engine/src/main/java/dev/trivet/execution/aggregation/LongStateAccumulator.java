package dev.trivet.execution.aggregation;

import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import java.util.Arrays;

/** An accumulator with one long for each group, whose result is NULL until it has a value. */
abstract class LongStateAccumulator extends Accumulator {
  long[] states = new long[0];

  /**
   * Whether a group whose state is the identity has a value all the same. Updating this only in
   * that case saves a cache miss for each row.
   */
  boolean[] hasIdentityValue = new boolean[0];

  private final long identity;
  private long[] output = new long[0];
  private boolean[] outputNulls = new boolean[0];

  /** {@code identity} is the state that combining with any state leaves unchanged. */
  LongStateAccumulator(CallInput input, long identity) {
    super(input);
    this.identity = identity;
  }

  /** Folds {@code state} into the state of {@code group}. */
  abstract void combine(int group, long state);

  @Override
  public void grow(int capacity) {
    int oldCapacity = states.length;
    states = Arrays.copyOf(states, capacity);
    hasIdentityValue = Arrays.copyOf(hasIdentityValue, capacity);
    Arrays.fill(states, oldCapacity, capacity, identity);
  }

  @Override
  public void merge(int target, int source) {
    if (hasValue(source)) {
      combine(target, states[source]);
    }
  }

  @Override
  public void reset(int start, int end) {
    Arrays.fill(states, start, end, identity);
    Arrays.fill(hasIdentityValue, start, end, false);
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(states) + HeapFootprint.getArrayBytes(states.length, 1);
  }

  final boolean hasValue(int group) {
    return states[group] != identity || hasIdentityValue[group];
  }

  /** Stores the state of a group that has a value. */
  final void setState(int group, long state) {
    states[group] = state;
    if (state == identity) {
      hasIdentityValue[group] = true;
    }
  }

  /** Returns the states of a range of groups, in arrays that the caller may change. */
  final LongVector copyStates(int start, int end) {
    int count = end - start;
    if (output.length < count) {
      output = new long[count];
      outputNulls = new boolean[count];
    }
    System.arraycopy(states, start, output, 0, count);
    boolean hasNulls = false;
    for (int i = 0; i < count; i++) {
      outputNulls[i] = !hasValue(start + i);
      hasNulls |= outputNulls[i];
    }
    return new LongVector(output, hasNulls ? outputNulls : null);
  }
}

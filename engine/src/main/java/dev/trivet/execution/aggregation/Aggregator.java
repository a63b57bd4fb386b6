package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;

/** Computes one aggregate call for each of a number of groups. */
public interface Aggregator extends AutoCloseable {
  /** Adds empty groups until there are {@code capacity}, which is more than before. */
  void grow(int capacity);

  /** Adds each row that passes the call's filter to its entry of {@code groups}. */
  void add(Batch batch, int[] groups);

  /**
   * Returns the results of the groups from {@code start} up to {@code end}, until the next call.
   */
  Vector emit(int start, int end);

  /** Returns about the length of a group's result if it is a byte string, and otherwise 0. */
  default long getResultBytes(int group) {
    return 0;
  }

  /** Empties the groups from {@code start} up to {@code end}. */
  void reset(int start, int end);

  long getRetainedBytes();

  /**
   * Returns by how much the states of {@code groupCount} groups, which include all current ones,
   * can exceed their current size. It is 0 if a state has a fixed size, or no largest one.
   */
  default long getMaxGrowthBytes(long groupCount) {
    return 0;
  }

  @Override
  default void close() {}
}

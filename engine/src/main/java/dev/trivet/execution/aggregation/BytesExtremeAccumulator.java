package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.execution.sort.KeyPrefixes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of byte strings. A row is copied only if it is a new extreme. */
final class BytesExtremeAccumulator extends ReducingAccumulator<BytesVector> {
  private final Extreme extreme;

  /** The key prefix of each group's state, inverted for a maximum. It rejects most rows. */
  private long[] prefixes = new long[0];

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
  public void grow(int capacity) {
    super.grow(capacity);
    int oldCapacity = prefixes.length;
    prefixes = Arrays.copyOf(prefixes, capacity);
    Arrays.fill(prefixes, oldCapacity, capacity, Long.MAX_VALUE);
  }

  @Override
  public void reset(int start, int end) {
    super.reset(start, end);
    Arrays.fill(prefixes, start, end, Long.MAX_VALUE);
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + HeapFootprint.getArrayBytes(prefixes);
  }

  /** A merge leaves the target's prefix, which then only rejects fewer rows. */
  @Override
  void accumulate(int group, Batch batch, int row) {
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    long prefix =
        KeyPrefixes.getPrefix(extreme.type, values, row, 0) ^ (extreme.isMaximum ? -1 : 0);
    if (prefix <= prefixes[group] && extreme.replaces(values, row, getState(group))) {
      prefixes[group] = prefix;
      super.accumulate(group, batch, row);
    }
  }
}

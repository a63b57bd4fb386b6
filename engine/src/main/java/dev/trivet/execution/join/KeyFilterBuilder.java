package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.execution.MemoryReservation;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects keys for a {@link KeyFilter}, and gives up on too many: a filter is never needed. */
public final class KeyFilterBuilder {
  public static final int MAX_KEY_COUNT = 1 << 21;

  private final List<DataType> types;
  private final MemoryReservation memory;
  private final KeyHasher hasher;
  private final long[] minimums;
  private final long[] maximums;
  private @Nullable LongVectorBuilder keys = new LongVectorBuilder();

  /** Creates a builder whose filter stays in {@code memory}, which the caller closes. */
  public KeyFilterBuilder(List<DataType> types, MemoryReservation memory) {
    this.types = types;
    this.memory = memory;
    hasher = KeyFilter.createHasher(types);
    minimums = new long[types.size()];
    maximums = new long[types.size()];
    Arrays.setAll(
        minimums, key -> types.get(key).isOrderedLong() ? Long.MAX_VALUE : Long.MIN_VALUE);
    Arrays.setAll(maximums, key -> ~minimums[key]);
  }

  /** Adds a batch whose first columns are the keys. */
  public void add(Batch batch) {
    LongVectorBuilder collected = keys;
    if (collected == null) {
      return;
    }
    boolean usesValues = KeyFilter.usesValues(types);
    long[] values = usesValues ? ((LongVector) batch.getColumn(0)).values() : hasher.hash(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!(usesValues && batch.getColumn(0).isNull(row))) {
        collected.append(values[row]);
      }
    }
    for (int key = 0; key < types.size(); key++) {
      if (types.get(key).isOrderedLong()) {
        extendRange(key, (LongVector) batch.getColumn(key), batch.rowCount());
      }
    }
    if (collected.getRowCount() > MAX_KEY_COUNT
        || !memory.tryResizeBriefly(collected.getRetainedBytes())) {
      abandon();
    }
  }

  /** Makes {@link #build} return no filter. */
  public void abandon() {
    keys = null;
    memory.close();
  }

  public Optional<KeyFilter> build() {
    LongVectorBuilder collected = keys;
    if (collected == null) {
      return Optional.empty();
    }
    KeyFilter filter =
        new KeyFilter(
            types, minimums, maximums, collected.build().values(), collected.getRowCount());
    abandon();
    return memory.tryResizeBriefly(filter.getRetainedBytes())
        ? Optional.of(filter)
        : Optional.empty();
  }

  private void extendRange(int key, LongVector vector, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        minimums[key] = Math.min(minimums[key], vector.values()[row]);
        maximums[key] = Math.max(maximums[key], vector.values()[row]);
      }
    }
  }
}

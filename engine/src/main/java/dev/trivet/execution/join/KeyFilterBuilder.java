package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Collects the keys of all lanes for a {@link KeyFilter}, and gives up on too many: a filter is
 * never needed.
 */
public final class KeyFilterBuilder {
  private final List<DataType> types;
  private final MemoryReservation memory;
  private final long maxKeyCount;
  private final LaneTeam team;
  private final List<Lane> lanes;
  private long keyCount;
  private volatile boolean isAbandoned;

  /** Creates a builder whose filter stays in {@code memory}, which the caller closes. */
  public KeyFilterBuilder(
      List<DataType> types, MemoryReservation memory, long maxKeyCount, int laneCount) {
    this.types = types;
    this.memory = memory;
    this.maxKeyCount = maxKeyCount;
    team = new LaneTeam(laneCount);
    lanes = Stream.generate(Lane::new).limit(laneCount).toList();
  }

  /** Adds a batch whose first columns are the keys. */
  public void addKeys(int lane, Batch batch) {
    if (tryReserveKeys(lane, batch.rowCount())) {
      Lane target = lanes.get(lane);
      if (KeyFilter.usesValues(types)) {
        target.addKeys(batch, (LongVector) batch.getColumn(0));
      } else {
        target.addKeys(batch, new LongVector(target.hasher.hash(batch), null));
      }
    }
  }

  /** Like {@link #addKeys}, with their {@link KeyFilter#createHasher} hashes. Reads no string. */
  public void addHashedKeys(int lane, Batch batch, LongVector hashes) {
    if (tryReserveKeys(lane, batch.rowCount())) {
      lanes.get(lane).addKeys(batch, hashes);
    }
  }

  /** Makes the result empty. */
  public synchronized void abandon() {
    isAbandoned = true;
    memory.close();
  }

  /**
   * Ends a lane's keys. Returns after one of the lanes has passed the result to {@code consumer}.
   */
  public void finishLane(int lane, Consumer<Optional<KeyFilter>> consumer) {
    team.joinTeam(lane, () -> consumer.accept(buildFilter()));
  }

  private synchronized boolean tryReserveKeys(int lane, int count) {
    keyCount += count;
    if (isAbandoned || keyCount > maxKeyCount || !memory.tryResizeBriefly(keyCount * Long.BYTES)) {
      abandon();
      lanes.get(lane).chunks.clear();
    }
    return !isAbandoned;
  }

  private Optional<KeyFilter> buildFilter() {
    List<RowChunk> chunks = new ArrayList<>();
    long[] minimums = lanes.getFirst().minimums;
    long[] maximums = lanes.getFirst().maximums;
    for (Lane lane : lanes) {
      chunks.addAll(lane.chunks);
      lane.chunks.clear();
      Arrays.setAll(minimums, key -> Math.min(minimums[key], lane.minimums[key]));
      Arrays.setAll(maximums, key -> Math.max(maximums[key], lane.maximums[key]));
    }
    if (isAbandoned) {
      return Optional.empty();
    }
    KeyFilter filter = new KeyFilter(types, minimums, maximums, chunks, team);
    chunks.forEach(RowChunk::recycle);
    memory.close();
    return memory.tryResizeBriefly(filter.getRetainedBytes())
        ? Optional.of(filter)
        : Optional.empty();
  }

  private final class Lane {
    final KeyHasher hasher = KeyFilter.createHasher(types);
    final List<RowChunk> chunks = new ArrayList<>();
    final long[] minimums = new long[types.size()];
    final long[] maximums = new long[types.size()];

    Lane() {
      Arrays.setAll(
          minimums, key -> types.get(key).isOrderedLong() ? Long.MAX_VALUE : Long.MIN_VALUE);
      Arrays.setAll(maximums, key -> ~minimums[key]);
    }

    void addKeys(Batch batch, LongVector keys) {
      for (int start = 0, end; start < batch.rowCount(); start = end) {
        RowChunk chunk = RowChunk.getOpenChunk(chunks, 1);
        end = Math.min(batch.rowCount(), start + chunk.getFreeRowCount());
        appendKeys(keys, start, end, chunk);
      }
      for (int key = 0; key < types.size(); key++) {
        if (types.get(key).isOrderedLong()) {
          extendRange(key, (LongVector) batch.getColumn(key), batch.rowCount());
        }
      }
    }

    private static void appendKeys(LongVector keys, int start, int end, RowChunk chunk) {
      int count = chunk.rowCount;
      for (int row = start; row < end; row++) {
        chunk.words[count] = keys.values()[row];
        count += keys.isNull(row) ? 0 : 1;
      }
      chunk.rowCount = count;
    }

    private void extendRange(int key, LongVector vector, int rowCount) {
      long minimum = minimums[key];
      long maximum = maximums[key];
      for (int row = 0; row < rowCount; row++) {
        if (!vector.isNull(row)) {
          minimum = Math.min(minimum, vector.values()[row]);
          maximum = Math.max(maximum, vector.values()[row]);
        }
      }
      minimums[key] = minimum;
      maximums[key] = maximum;
    }
  }
}

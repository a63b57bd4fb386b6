package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.MemoryReservation;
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
  private final List<FilterKeys> lanes;
  private long keyCount;
  private volatile boolean isAbandoned;
  private volatile boolean hasMessages;

  /** Creates a builder whose filter stays in {@code memory}, which the caller closes. */
  public KeyFilterBuilder(
      List<DataType> types, MemoryReservation memory, long maxKeyCount, int laneCount) {
    this.types = types;
    this.memory = memory;
    this.maxKeyCount = maxKeyCount;
    team = new LaneTeam(laneCount);
    lanes = Stream.generate(() -> new FilterKeys(types)).limit(laneCount).toList();
  }

  /** Adds a batch whose first columns are the keys. */
  public void addKeys(int lane, Batch batch) {
    if (!isAbandoned) {
      lanes.get(lane).addKeys(batch);
      reserveKeys(batch.rowCount());
    }
    dropKeysIfAbandoned(lane);
  }

  /** Adds rows of a {@link FilterKeySender}. One builder takes either those or keys. */
  public void addMessages(int lane, Batch rows) {
    hasMessages = true;
    ByteStringVector messages = (ByteStringVector) rows.getColumn(0);
    RowChunk scratch = new RowChunk(1);
    for (int row = 0; row < rows.rowCount() && !isAbandoned; row++) {
      if (messages.getStart(row) == messages.getEnd(row)) {
        abandon();
      } else {
        ByteInput message = new ByteInput(messages.data(), messages.getStart(row));
        reserveKeys(lanes.get(lane).addMessage(message, scratch.words));
      }
    }
    scratch.recycle();
    dropKeysIfAbandoned(lane);
  }

  /**
   * Ends a lane's keys. Returns after one of the lanes has passed the result to {@code consumer}.
   */
  public void finishLane(int lane, Consumer<Optional<KeyFilter>> consumer) {
    team.joinTeam(lane, () -> consumer.accept(buildFilter()));
  }

  private synchronized void reserveKeys(int count) {
    keyCount += count;
    if (isAbandoned || keyCount > maxKeyCount || !memory.tryResizeBriefly(keyCount * Long.BYTES)) {
      abandon();
    }
  }

  private synchronized void abandon() {
    isAbandoned = true;
    memory.close();
  }

  private void dropKeysIfAbandoned(int lane) {
    if (isAbandoned) {
      lanes.get(lane).recycleChunks();
    }
  }

  private Optional<KeyFilter> buildFilter() {
    FilterKeys keys = new FilterKeys(types);
    lanes.forEach(keys::mergeKeys);
    Optional<KeyFilter> filter =
        isAbandoned ? Optional.empty() : Optional.of(new KeyFilter(types, keys, hasMessages, team));
    keys.recycleChunks();
    memory.close();
    return filter.filter(built -> memory.tryResizeBriefly(built.getRetainedBytes()));
  }
}

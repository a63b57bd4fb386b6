package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.encoding.ByteOutput;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends one lane's keys of a global runtime filter, as rows that each hold a message of {@link
 * FilterKeys}. A task with too many keys sends an empty message, which disables the filter.
 */
public final class FilterKeySender implements BatchSink {
  public static final List<Field> FIELDS =
      List.of(new Field(DataType.TEXT, Domain.ANY.withNullable(false)));

  /** With fewer receivers, sorting a key takes longer than sending the bits that it saves. */
  private static final int MIN_SORTING_TASK_COUNT = 4;

  /** Each doubling of the keys that are sorted together would save one bit of each. */
  private static final int MAX_CHUNK_COUNT = 32;

  private final FilterKeys keys;
  private final BatchSink downstream;
  private final AtomicLong remainingKeyCount;
  private final boolean sortsKeys;

  private FilterKeySender(
      List<DataType> types, BatchSink downstream, AtomicLong remainingKeyCount, boolean sortsKeys) {
    this.downstream = downstream;
    this.remainingKeyCount = remainingKeyCount;
    this.sortsKeys = sortsKeys;
    keys = new FilterKeys(types);
  }

  /** Returns a sink of keys for each of a task's {@code senders}. */
  public static List<BatchSink> create(
      List<DataType> types, List<BatchSink> senders, long maxKeyCount, int taskCount) {
    AtomicLong remainingKeyCount = new AtomicLong(maxKeyCount / taskCount);
    boolean sortsKeys = taskCount >= MIN_SORTING_TASK_COUNT;
    return senders.stream()
        .<BatchSink>map(sender -> new FilterKeySender(types, sender, remainingKeyCount, sortsKeys))
        .toList();
  }

  @Override
  public void accept(Batch batch) {
    long allowedCount = remainingKeyCount.getAndAdd(-batch.rowCount());
    if (allowedCount >= batch.rowCount()) {
      keys.addKeys(batch);
    } else if (allowedCount >= 0) {
      sendMessage(new ByteOutput());
    }
    if (keys.chunks.size() > MAX_CHUNK_COUNT) {
      keys.drainMessages(sortsKeys, this::sendMessage);
    }
  }

  @Override
  public void finish() {
    if (remainingKeyCount.get() >= 0) {
      keys.drainMessages(sortsKeys, this::sendMessage);
    }
    downstream.finish();
  }

  private void sendMessage(ByteOutput message) {
    int[] offsets = {0, message.getSize()};
    downstream.accept(new Batch(1, new BytesVector(message.getData(), offsets, null)));
  }
}

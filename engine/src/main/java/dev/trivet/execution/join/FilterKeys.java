package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.LongSetCodec;
import dev.trivet.execution.PreemptibleSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One lane's keys for a {@link KeyFilter}: each column's range, and their values or hashes.
 *
 * <p>Between workers they travel as messages, each the ranges and some keys in a {@link
 * LongSetCodec}. A message has only the high bits of a hash. Those choose the task too, so the gaps
 * within a task's sorted hashes are as small as those of all tasks' hashes together, and the
 * messages are about as large as the filter itself.
 */
final class FilterKeys {
  /** With 500M keys, the remaining bits add 0.7% of false positives. */
  static final int DROPPED_HASH_BITS = 28;

  final List<RowChunk> chunks = new ArrayList<>();
  final long[] minimums;
  final long[] maximums;
  private final List<DataType> types;
  private final KeyHasher hasher;

  FilterKeys(List<DataType> types) {
    this.types = types;
    hasher = KeyFilter.createHasher(types);
    minimums = new long[types.size()];
    maximums = new long[types.size()];
    Arrays.setAll(
        minimums, key -> types.get(key).isOrderedLong() ? Long.MAX_VALUE : Long.MIN_VALUE);
    Arrays.setAll(maximums, key -> ~minimums[key]);
  }

  /** Adds a batch whose first columns are the keys. */
  void addKeys(Batch batch) {
    LongVector keys =
        KeyFilter.usesValues(types)
            ? (LongVector) batch.getColumn(0)
            : new LongVector(hasher.hash(batch), null);
    appendKeys(keys, batch.rowCount());
    for (int key = 0; key < types.size(); key++) {
      if (types.get(key).isOrderedLong()) {
        extendRange(key, (LongVector) batch.getColumn(key), batch.rowCount());
      }
    }
  }

  /** Adds the keys of a message, and returns their number. Overwrites {@code scratch}. */
  int addMessage(ByteInput message, long[] scratch) {
    for (int key = 0; key < types.size(); key++) {
      extendRange(key, message.readSignedVarLong(), message.readSignedVarLong());
    }
    int count = LongSetCodec.decode(message, scratch);
    int shift = getDroppedBits();
    for (int i = 0; i < count; i++) {
      scratch[i] <<= shift;
    }
    appendKeys(new LongVector(scratch, null), count);
    return count;
  }

  /** Removes all keys, and passes them to {@code consumer} as messages. */
  void drainMessages(boolean sortsKeys, Consumer<ByteOutput> consumer) {
    int shift = getDroppedBits();
    long[] keys = copyKeys();
    Arrays.setAll(keys, i -> keys[i] >>> shift);
    recycleChunks();
    if (sortsKeys) {
      PreemptibleSort.sortLongs(keys, 0, keys.length);
    }
    ByteOutput message = new ByteOutput();
    for (int start = 0; start < keys.length; start += RowChunk.WORD_CAPACITY) {
      message.clear();
      for (int key = 0; key < types.size(); key++) {
        message.writeSignedVarLong(minimums[key]);
        message.writeSignedVarLong(maximums[key]);
      }
      int end = Math.min(keys.length, start + RowChunk.WORD_CAPACITY);
      LongSetCodec.encode(keys, start, end, sortsKeys, message);
      consumer.accept(message);
    }
  }

  /** Moves the keys of {@code other} here. */
  void mergeKeys(FilterKeys other) {
    chunks.addAll(other.chunks);
    other.chunks.clear();
    for (int key = 0; key < types.size(); key++) {
      extendRange(key, other.minimums[key], other.maximums[key]);
    }
  }

  long countKeys() {
    return chunks.stream().mapToLong(chunk -> chunk.rowCount).sum();
  }

  long[] copyKeys() {
    long[] keys = new long[Math.toIntExact(countKeys())];
    int count = 0;
    for (RowChunk chunk : chunks) {
      System.arraycopy(chunk.words, 0, keys, count, chunk.rowCount);
      count += chunk.rowCount;
    }
    return keys;
  }

  void recycleChunks() {
    chunks.forEach(RowChunk::recycle);
    chunks.clear();
  }

  private int getDroppedBits() {
    return KeyFilter.usesValues(types) ? 0 : DROPPED_HASH_BITS;
  }

  private void appendKeys(LongVector keys, int rowCount) {
    for (int row = 0; row < rowCount; ) {
      RowChunk chunk = RowChunk.getOpenChunk(chunks, 1);
      int count = chunk.rowCount;
      for (int end = Math.min(rowCount, row + chunk.getFreeRowCount()); row < end; row++) {
        chunk.words[count] = keys.values()[row];
        count += keys.isNull(row) ? 0 : 1;
      }
      chunk.rowCount = count;
    }
  }

  private void extendRange(int key, LongVector vector, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        minimum = Math.min(minimum, vector.values()[row]);
        maximum = Math.max(maximum, vector.values()[row]);
      }
    }
    extendRange(key, minimum, maximum);
  }

  private void extendRange(int key, long minimum, long maximum) {
    minimums[key] = Math.min(minimums[key], minimum);
    maximums[key] = Math.max(maximums[key], maximum);
  }
}

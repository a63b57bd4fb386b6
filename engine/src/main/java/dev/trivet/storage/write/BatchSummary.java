package dev.trivet.storage.write;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import java.util.Arrays;

/**
 * What a seal knows about a staged batch without decoding it. Only the row count is verified: a
 * wrong size or key costs memory or sortedness, but no rows.
 *
 * @param expandedBytes the batch's encoded length if it had no dictionaries
 * @param keys three {@code SortKeys} of equal length: a lower bound, an upper bound, and a sample
 */
public record BatchSummary(int rowCount, int expandedBytes, long[] keys) {
  private static final int KEY_COUNT = 3;

  static BatchSummary read(ByteInput input) {
    int rowCount = input.readVarInt();
    int expandedBytes = input.readVarInt();
    long[] keys = new long[KEY_COUNT * input.readByte()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = input.readSignedVarLong();
    }
    return new BatchSummary(rowCount, expandedBytes, keys);
  }

  void write(ByteOutput output) {
    output.writeVarLong(rowCount);
    output.writeVarLong(expandedBytes);
    output.writeByte(keys.length / KEY_COUNT);
    for (long key : keys) {
      output.writeSignedVarLong(key);
    }
  }

  long[] getMinimumKey() {
    return getKey(0);
  }

  long[] getMaximumKey() {
    return getKey(1);
  }

  long[] getSampleKey() {
    return getKey(2);
  }

  private long[] getKey(int index) {
    int length = keys.length / KEY_COUNT;
    return Arrays.copyOfRange(keys, index * length, (index + 1) * length);
  }
}

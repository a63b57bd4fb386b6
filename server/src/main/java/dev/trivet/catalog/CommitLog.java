package dev.trivet.catalog;

import dev.trivet.columnar.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * When the loads of a table were committed. A merged row keeps the id of its load as its origin, so
 * this is all that the past of a table without deletions needs.
 *
 * @param entries a time in microseconds and a load id for each commit, oldest first
 */
public record CommitLog(Bytes entries) {
  static final CommitLog EMPTY = new CommitLog(new Bytes(new byte[0]));

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  int getEntryCount() {
    return entries.data().length / ENTRY_BYTES;
  }

  long getMicros(int index) {
    return ByteBuffer.wrap(entries.data()).getLong(index * ENTRY_BYTES);
  }

  /** Copies the log once, so an entry adds all its loads together. */
  CommitLog addCommits(long micros, List<Long> loadIds) {
    if (loadIds.isEmpty()) {
      return this;
    }
    ByteBuffer extended = ByteBuffer.allocate(entries.data().length + loadIds.size() * ENTRY_BYTES);
    extended.put(entries.data());
    loadIds.forEach(loadId -> extended.putLong(micros).putLong(loadId));
    return new CommitLog(new Bytes(extended.array()));
  }

  /**
   * Returns the ascending load ids of the commits after {@code startMicros} up to {@code
   * endMicros}.
   */
  List<Long> listLoadIds(long startMicros, long endMicros) {
    ByteBuffer buffer = ByteBuffer.wrap(entries.data());
    return IntStream.range(countEntriesUntil(startMicros), countEntriesUntil(endMicros))
        .mapToObj(index -> buffer.getLong(index * ENTRY_BYTES + Long.BYTES))
        .sorted()
        .toList();
  }

  CommitLog removeUntil(long micros) {
    byte[] data = entries.data();
    return new CommitLog(
        new Bytes(Arrays.copyOfRange(data, countEntriesUntil(micros) * ENTRY_BYTES, data.length)));
  }

  int countEntriesUntil(long micros) {
    int low = 0;
    int high = getEntryCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getMicros(middle) <= micros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

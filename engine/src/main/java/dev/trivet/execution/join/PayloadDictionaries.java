package dev.trivet.execution.join;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.Dictionary;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A small {@link JoinTable}'s strings as dictionaries, in which entry {@code i + 1} belongs to row
 * {@code i}. The join then copies no string, and later operators hash or evaluate each entry once.
 * They are built only after the join has copied the strings several times. Thread-safe.
 */
final class PayloadDictionaries {
  private static final int MAX_ROW_COUNT = 1 << 17;
  private static final int MAX_STRING_BYTES = 4 << 20;
  private static final int MIN_READS_PER_ROW = 4;

  /** An offset and a NULL flag, and what a later operator caches for an entry. */
  private static final int ENTRY_BYTES = 16;

  /**
   * One string column.
   *
   * @param entryNulls whether each entry stands for NULL; null if only entry 0 does
   */
  record CodedColumn(Dictionary dictionary, boolean @Nullable [] entryNulls) {}

  private final JoinTable table;
  private final MemoryReservation memory;
  private final AtomicLong readRowCount = new AtomicLong();
  private volatile boolean isDecided;
  private volatile List<CodedColumn> columns = List.of();

  /** {@code memory} holds {@code table}, and nothing else resizes it during the probe. */
  PayloadDictionaries(JoinTable table, MemoryReservation memory) {
    this.table = table;
    this.memory = memory;
    isDecided =
        table.getSpec().buildLayout.getStringCount() == 0
            || table.summary.rowCount() == 0
            || table.summary.rowCount() > MAX_ROW_COUNT
            || table.strings.getRetainedBytes() > MAX_STRING_BYTES;
  }

  /** Counts a read of {@code rowCount} rows, and returns each string column, or else none. */
  List<CodedColumn> findColumns(int rowCount, RuntimeChoices choices) {
    if (!isDecided) {
      long threshold =
          choices.forces(Choice.PAYLOAD_DICTIONARIES)
              ? 0
              : (long) MIN_READS_PER_ROW * table.summary.rowCount();
      long previousCount = readRowCount.getAndAdd(rowCount);
      // Exactly one read crosses the threshold. The other lanes go on copying meanwhile.
      if (previousCount <= threshold && previousCount + rowCount > threshold) {
        isDecided = true;
        if (choices.allows(Choice.PAYLOAD_DICTIONARIES) && tryReserveMemory()) {
          columns = buildColumns();
          Choice.PAYLOAD_DICTIONARIES.recordUse();
        }
      }
    }
    return columns;
  }

  private boolean tryReserveMemory() {
    long entryCount =
        (table.summary.rowCount() + 1L) * table.getSpec().buildLayout.getStringCount();
    // A builder's array may be twice as long as its strings.
    return memory.tryResize(
        memory.getBytes() + 2 * table.strings.getRetainedBytes() + entryCount * ENTRY_BYTES);
  }

  private List<CodedColumn> buildColumns() {
    JoinSpec spec = table.getSpec();
    int[] rows = IntStream.range(-1, table.summary.rowCount()).toArray();
    PayloadReader reader = new PayloadReader(spec, table);
    reader.load(rows, rows.length, /* mayBeMissing= */ true);
    return IntStream.range(0, spec.stringIndexes.length)
        .filter(index -> spec.stringIndexes[index] >= 0)
        .mapToObj(index -> createColumn((BytesVector) reader.readColumn(index), rows.length))
        .toList();
  }

  private static CodedColumn createColumn(BytesVector entries, int entryCount) {
    return new CodedColumn(
        new Dictionary(new BytesVector(entries.data(), entries.offsets(), null), entryCount),
        IntStream.range(1, entryCount).anyMatch(entries::isNull) ? entries.nulls() : null);
  }
}

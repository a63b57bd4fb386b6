package dev.trivet.storage.statistics;

import dev.trivet.columnar.encoding.ByteInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The parts of {@link TableStatistics} that the catalog may reduce to bound its size. Estimates
 * become less accurate, and domains wider.
 */
public enum StatisticsDetail {
  /** The sampled rows. The last one is never removed. */
  SAMPLE(SampleBudget.MAX_BYTES),

  /** See {@link ColumnStatistics#getDetailBytes}. */
  COLUMNS(64 << 20);

  private final long budgetBytes;

  StatisticsDetail(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Returns the limit for the live tables together. The retained ones have the same. */
  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the heap that this detail takes, or 0 if {@link #halve} cannot reduce it. */
  public long getBytes(TableStatistics table) {
    return switch (this) {
      case SAMPLE -> {
        byte[] sample = table.sample().data();
        yield new ByteInput(sample, 0).readVarLong() > 1 ? sample.length : 0;
      }
      case COLUMNS -> table.columns().stream().mapToLong(ColumnStatistics::getDetailBytes).sum();
    };
  }

  /** Returns statistics with about half of this detail. The result is deterministic. */
  public TableStatistics halve(TableStatistics table) {
    return switch (this) {
      case SAMPLE -> table.shrinkSample(0.5);
      case COLUMNS -> halveColumns(table);
    };
  }

  /** Coarsens the largest columns first. */
  private static TableStatistics halveColumns(TableStatistics table) {
    List<ColumnStatistics> columns = new ArrayList<>(table.columns());
    long[] bytes = columns.stream().mapToLong(ColumnStatistics::getDetailBytes).toArray();
    PriorityQueue<Integer> largest =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(index -> -bytes[index])
                .thenComparing(Comparator.naturalOrder()));
    for (int index = 0; index < bytes.length; index++) {
      largest.add(index);
    }
    for (long excessBytes = Math.ceilDiv(COLUMNS.getBytes(table), 2); excessBytes > 0; ) {
      int index = largest.remove();
      columns.set(index, columns.get(index).coarsen());
      long remainingBytes = columns.get(index).getDetailBytes();
      excessBytes -= bytes[index] - remainingBytes;
      bytes[index] = remainingBytes;
      largest.add(index);
    }
    return new TableStatistics(
        table.types(),
        table.rowCount(),
        List.copyOf(columns),
        table.distinctKeys(),
        table.sample());
  }
}

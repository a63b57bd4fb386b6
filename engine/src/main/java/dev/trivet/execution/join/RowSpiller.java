package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.execution.SpillPartitions;

/** Divides one lane's build or probe rows into resident and spilled ones, by their key codes. */
final class RowSpiller {
  private final SpillPartitions.Writer writer;
  private final BatchGatherer gatherer;

  /** {@code columnCount} is that of the resident rows. */
  RowSpiller(SpillPartitions partitions, int columnCount) {
    writer = partitions.openWriter();
    gatherer = new BatchGatherer(columnCount);
  }

  /**
   * Writes the rows of {@code packed} whose partition is not among the first {@code residentCount},
   * and returns the others from {@code batch}. Rows with a negative code count as resident.
   */
  Batch spillRows(Batch batch, Batch packed, long[] codes, int residentCount) {
    int[] partitions = writer.assignPartitions(codes, batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      partitions[row] = codes[row] < 0 ? SpillPartitions.RESIDENT : partitions[row];
    }
    int count = writer.spillRows(packed, residentCount);
    return gatherer.filter(batch, writer.getResidentRows(), count);
  }
}

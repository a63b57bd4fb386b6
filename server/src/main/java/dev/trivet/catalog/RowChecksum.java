package dev.trivet.catalog;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.io.cpu.TimeSlice;
import java.util.function.Consumer;

/**
 * Identifies a multiset of rows by their count and their {@link MultisetHash}.
 *
 * @param sourceHash identifies the statements and inputs that computed the rows. Another evaluation
 *     may give other values, as with {@code now()} or a floating-point sum.
 */
public record RowChecksum(long rowCount, long hashSum, long sourceHash) {
  /** Creates the checksum of rows that a client has sent, which are their own source. */
  public RowChecksum(long rowCount, long hashSum) {
    this(rowCount, hashSum, hashSum);
  }

  /** Reads all {@code rows}, and passes each batch on to {@code consumer}. */
  public static RowChecksum computeChecksum(
      Table table, BatchReader rows, Consumer<Batch> consumer) {
    MultisetHash hash = new MultisetHash(table.layout().getTypes());
    long rowCount = 0;
    for (Batch batch; (batch = rows.read()) != null; ) {
      TimeSlice.checkpoint();
      hash.addRows(batch);
      rowCount += batch.rowCount();
      consumer.accept(batch);
    }
    return new RowChecksum(rowCount, hash.getSum());
  }

  public RowChecksum addRows(RowChecksum other) {
    return new RowChecksum(
        rowCount + other.rowCount, hashSum + other.hashSum, sourceHash + other.sourceHash);
  }

  public RowChecksum withSourceHash(long newSourceHash) {
    return new RowChecksum(rowCount, hashSum, newSourceHash);
  }

  boolean isRepetitionOf(RowChecksum other) {
    return (rowCount == other.rowCount && hashSum == other.hashSum)
        || sourceHash == other.sourceHash;
  }
}

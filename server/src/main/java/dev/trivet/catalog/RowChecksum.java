package dev.trivet.catalog;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.io.TimeSlice;
import java.util.function.Consumer;

/** Identifies a multiset of rows by their count and their {@link MultisetHash}. */
public record RowChecksum(long rowCount, long hashSum) {
  /** Reads all {@code rows}, and passes each batch on to {@code consumer}. */
  public static RowChecksum computeChecksum(BatchReader rows, Consumer<Batch> consumer) {
    MultisetHash hash = new MultisetHash();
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
    return new RowChecksum(rowCount + other.rowCount, hashSum + other.hashSum);
  }
}

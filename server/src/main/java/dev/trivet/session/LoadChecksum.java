package dev.trivet.session;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.io.TimeSlice;
import java.util.function.Consumer;

/** Identifies a load by its table and its multiset of rows, whatever their order. */
record LoadChecksum(String tableName, long rowCount, long hashSum) {
  /** Reads all {@code rows}, and passes each batch on to {@code consumer}. */
  static LoadChecksum compute(Table table, BatchReader rows, Consumer<Batch> consumer) {
    MultisetHash hash = new MultisetHash(table.layout().getTypes());
    long rowCount = 0;
    for (Batch batch; (batch = rows.read()) != null; ) {
      TimeSlice.checkpoint();
      hash.addRows(batch);
      rowCount += batch.rowCount();
      consumer.accept(batch);
    }
    return new LoadChecksum(table.name(), rowCount, hash.getSum());
  }
}

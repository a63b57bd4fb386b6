package dev.trivet.session;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.io.TimeSlice;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Identifies a load by its table and its multiset of rows, whatever their order. */
record LoadChecksum(String tableName, long rowCount, long hashSum) {
  /** Reads all {@code rows}, and passes each batch on to {@code consumer}. */
  static LoadChecksum compute(Table table, BatchReader rows, Consumer<Batch> consumer) {
    List<DataType> types = table.layout().columns().stream().map(ColumnLayout::type).toList();
    KeyHasher hasher = new KeyHasher(types, IntStream.range(0, types.size()).toArray());
    long rowCount = 0;
    long hashSum = 0;
    for (Batch batch; (batch = rows.read()) != null; ) {
      TimeSlice.checkpoint();
      long[] hashes = hasher.hash(batch);
      for (int row = 0; row < batch.rowCount(); row++) {
        hashSum += KeyHasher.mix(hashes[row] + 1);
      }
      rowCount += batch.rowCount();
      consumer.accept(batch);
    }
    return new LoadChecksum(table.name(), rowCount, hashSum);
  }
}

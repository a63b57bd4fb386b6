package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.SortKeys;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.function.BiConsumer;

/** Encodes rows as the small batches that writers send and workers stage. Not thread-safe. */
final class StagingEncoder {
  /** Many writers may each have a batch of this size waiting on a small worker. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Bounds a decoded batch of a table with many columns. */
  private static final int MAX_VALUE_COUNT = 1 << 17;

  private final List<DataType> types;
  private final int[] sortColumns;
  private final StagingSlicer slicer;
  private final ByteOutput output = new ByteOutput();

  StagingEncoder(TableLayout layout) {
    types = layout.getTypes();
    sortColumns = SortKeys.findColumns(layout);
    slicer = new StagingSlicer(types.size());
  }

  /**
   * Passes the rows from {@code start} up to {@code end} to {@code consumer}, in BatchCodec's form.
   */
  void encodeRange(Batch batch, int start, int end, BiConsumer<BatchSummary, byte[]> consumer) {
    int maxRowCount =
        Math.clamp(MAX_VALUE_COUNT / Math.max(1, types.size()), 1, AppendRows.MAX_BATCH_ROW_COUNT);
    if (start < end
        && (end - start > maxRowCount || !tryEncodeBatch(batch, start, end, consumer))) {
      int middle = (start + end) >>> 1;
      encodeRange(batch, start, middle, consumer);
      encodeRange(batch, middle, end, consumer);
    }
  }

  private boolean tryEncodeBatch(
      Batch batch, int start, int end, BiConsumer<BatchSummary, byte[]> consumer) {
    int rowCount = end - start;
    if (rowCount > 1 && StagingSlicer.countStringBytes(batch, start, end) > MAX_BATCH_BYTES) {
      return false;
    }
    Batch rows = slicer.sliceRows(batch, start, end);
    output.clear();
    BatchCodec.encode(types, rows, output);
    if (output.getSize() > MAX_BATCH_BYTES && rowCount > 1) {
      return false;
    }
    consumer.accept(
        new BatchSummary(
            rowCount, output.getSize() + slicer.getSavedBytes(), findSummaryKeys(rows)),
        output.toByteArray());
    return true;
  }

  private long[] findSummaryKeys(Batch rows) {
    SortKeys keys = SortKeys.extract(rows, sortColumns);
    // Replicas must sample the same row.
    int sampleRow =
        Math.floorMod(Checksums.compute(output.getData(), 0, output.getSize()), rows.rowCount());
    return keys.summarizeRows(rows.rowCount(), sampleRow);
  }
}

package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.DictionaryBuilder;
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

  private static final int MIN_ROWS_PER_DICTIONARY_ENTRY = 8;

  private final List<DataType> types;
  private final int[] sortColumns;
  private final BatchBuilder rangeRows;
  private final ByteOutput output = new ByteOutput();

  StagingEncoder(TableLayout layout) {
    types = layout.getTypes();
    sortColumns = SortKeys.findColumns(layout);
    rangeRows = new BatchBuilder(types);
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
    rangeRows.clear();
    rangeRows.appendRange(batch, start, end);
    if (rangeRows.getStringBytes() > MAX_BATCH_BYTES && rowCount > 1) {
      return false;
    }
    Batch rows = rangeRows.build();
    int savedBytes = substituteDictionaries(rows);
    output.clear();
    BatchCodec.encode(types, rows, output);
    if (output.getSize() > MAX_BATCH_BYTES && rowCount > 1) {
      return false;
    }
    consumer.accept(
        new BatchSummary(rowCount, output.getSize() + savedBytes, findSummaryKeys(rows)),
        output.toByteArray());
    return true;
  }

  /** Replaces the columns of repetitive strings, and returns the bytes that this saves. */
  private static int substituteDictionaries(Batch rows) {
    int maxEntryCount = rows.rowCount() / MIN_ROWS_PER_DICTIONARY_ENTRY;
    int savedBytes = 0;
    for (int column = 0; column < rows.columns().length; column++) {
      if (!(rows.getColumn(column) instanceof BytesVector strings)) {
        continue;
      }
      DictionaryVector coded =
          DictionaryBuilder.encodeStrings(strings, rows.rowCount(), maxEntryCount, MAX_BATCH_BYTES);
      if (coded != null) {
        rows.columns()[column] = coded;
        Dictionary dictionary = coded.dictionary();
        savedBytes +=
            strings.offsets()[rows.rowCount()] - dictionary.entries().offsets()[dictionary.size()];
      }
    }
    return savedBytes;
  }

  private long[] findSummaryKeys(Batch rows) {
    SortKeys keys = SortKeys.extract(rows, sortColumns);
    int lowestRow = 0;
    int highestRow = 0;
    for (int row = 1; row < rows.rowCount(); row++) {
      lowestRow = keys.compareRows(row, lowestRow) < 0 ? row : lowestRow;
      highestRow = keys.compareRows(row, highestRow) >= 0 ? row : highestRow;
    }
    // Replicas must sample the same row.
    int sampleRow =
        Math.floorMod(Checksums.compute(output.getData(), 0, output.getSize()), rows.rowCount());
    return keys.copyKeys(lowestRow, highestRow, sampleRow);
  }
}

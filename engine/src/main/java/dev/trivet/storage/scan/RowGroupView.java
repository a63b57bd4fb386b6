package dev.trivet.storage.scan;

import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.io.Futures;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.TableVersion;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A stored row group as one snapshot sees it: with the table's current columns and its deleted
 * rows.
 */
final class RowGroupView {
  final RowGroupIndex index;
  private final TableVersion table;
  private final ScanRowsets.ScanRowset rowset;
  private final StoredColumns columns;
  private final int tableColumnCount;
  private final int startWord;
  private @Nullable CompletableFuture<DeletionBitmap> deletions;
  private @Nullable PageBounds labelBounds;

  /** {@code startWord} is the {@link HiddenColumn#WORD_INDEX} of the first row. */
  RowGroupView(
      TableVersion table, ScanRowsets.ScanRowset rowset, RowGroupIndex index, int startWord) {
    this.table = table;
    this.rowset = rowset;
    this.index = index;
    this.startWord = startWord;
    columns = rowset.load().columns();
    tableColumnCount = table.types().size();
  }

  ScanRowsets.ScanRowset getRowset() {
    return rowset;
  }

  /** Returns the stored index of a table or hidden column, or {@link StoredColumns#ABSENT}. */
  int findStoredIndex(int column) {
    return columns.findIndex(column, tableColumnCount);
  }

  PageBounds getBounds(int column) {
    int storedIndex = findStoredIndex(column);
    if (storedIndex != StoredColumns.ABSENT) {
      return index.getChunk(storedIndex).bounds();
    }
    if (column != tableColumnCount) {
      return PageBounds.UNKNOWN;
    }
    if (labelBounds == null) {
      long[] labelIds = repeatValue(columns.labelId(), index.getPageCount());
      labelBounds = new PageBounds(labelIds, labelIds);
    }
    return labelBounds;
  }

  int getPageWord(int page) {
    return startWord + page * DeletionBitmap.WORDS_PER_PAGE;
  }

  int getEndWord() {
    return getPageWord(index.getPageCount());
  }

  void setDeletions(@Nullable CompletableFuture<DeletionBitmap> bitmap) {
    deletions = bitmap;
  }

  /** Returns null if no row of the load is deleted. */
  @Nullable DeletionBitmap awaitDeletions() {

    return deletions == null ? null : Futures.await(deletions);
  }

  /** Returns a page of a column that is not stored. */
  Vector generatePage(int column, int page) {
    int rowCount = index.getPageRowCount(page);
    if (column < tableColumnCount) {
      return Vector.createNulls(table.types().get(column), rowCount);
    }
    long[] values = new long[rowCount];
    switch (HiddenColumn.values()[column - tableColumnCount]) {
      case LABEL_ID -> Arrays.fill(values, columns.labelId());
      case ROWSET_KEY -> Arrays.fill(values, rowset.getRowsetKey(table));
      case LOAD_ID -> Arrays.fill(values, rowset.load().loadId());
      case WORD_INDEX -> Arrays.setAll(values, row -> (long) getPageWord(page) + row / Long.SIZE);
      case ROW_BITS -> Arrays.setAll(values, row -> 1L << (row % Long.SIZE));
    }
    return new LongVector(values, null);
  }

  private static long[] repeatValue(long value, int count) {
    long[] values = new long[count];
    Arrays.fill(values, value);
    return values;
  }
}

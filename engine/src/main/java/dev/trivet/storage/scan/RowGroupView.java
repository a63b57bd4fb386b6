package dev.trivet.storage.scan;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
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
public final class RowGroupView {
  final RowGroupIndex index;

  /** That of the section's load, which may exceed the scan's during a split. */
  final int bucketCount;

  /** The index of its split in the scan's request. */
  final int splitIndex;

  private final TableVersion table;
  private final ScanSections.ScanSection section;
  private final StoredColumns columns;
  private final int tableColumnCount;
  private final int startWord;
  private @Nullable CompletableFuture<DeletionBitmap> deletions;
  private @Nullable PageBounds labelBounds;

  /** {@code startWord} is the {@link HiddenColumn#WORD_INDEX} of the first row. */
  RowGroupView(
      TableVersion table,
      ScanSections.ScanSection section,
      RowGroupIndex index,
      int startWord,
      int splitIndex) {
    this.splitIndex = splitIndex;
    this.table = table;
    this.section = section;
    this.index = index;
    this.startWord = startWord;
    bucketCount = table.getReplicaMap(section.load()).getBucketCount();
    columns = section.load().columns();
    tableColumnCount = table.types().size();
  }

  ScanSections.ScanSection getSection() {
    return section;
  }

  /** Returns the stored index of a table or hidden column, or {@link StoredColumns#ABSENT}. */
  int findStoredIndex(int column) {
    return columns.findIndex(column, tableColumnCount);
  }

  int getOriginColumn() {
    return tableColumnCount + HiddenColumn.STORED_COUNT - 1;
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

    return deletions == null ? null : Futures.await(deletions, Wait.DISK);
  }

  /** Returns a page of a column that is not stored. */
  Vector generatePage(int column, int page) {
    int rowCount = index.getPageRowCount(page);
    if (column < tableColumnCount) {
      return createNulls(table.types().get(column), rowCount);
    }
    long[] values = new long[rowCount];
    switch (HiddenColumn.values()[column - tableColumnCount]) {
      case LABEL_ID -> Arrays.fill(values, columns.labelId());
      case SECTION_KEY -> Arrays.fill(values, section.getSectionKey(table));
      case ORIGIN_ID, LOAD_ID -> Arrays.fill(values, section.load().loadId());
      case WORD_INDEX -> Arrays.setAll(values, row -> (long) getPageWord(page) + row / Long.SIZE);
      case ROW_BITS -> Arrays.setAll(values, row -> 1L << (row % Long.SIZE));
    }
    return new LongVector(values, null);
  }

  public static Vector createNulls(DataType type, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    return type.isLong()
        ? new LongVector(new long[rowCount], nulls)
        : new BytesVector(new byte[0], new int[rowCount + 1], nulls);
  }

  private static long[] repeatValue(long value, int count) {
    long[] values = new long[count];
    Arrays.fill(values, value);
    return values;
  }
}

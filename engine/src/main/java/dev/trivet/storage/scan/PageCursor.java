package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.PageRows;
import dev.trivet.columnar.encoding.PageRuns;
import dev.trivet.storage.format.ColumnReference;
import dev.trivet.storage.scan.MorselQueue.Morsel;
import dev.trivet.storage.table.StoredColumns;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Steps through the pages of morsels, and decodes a column of the current page on first use. */
final class PageCursor {
  private final List<DataType> types;

  /** Both by stored index. */
  private @Nullable ColumnReader[] readers;

  private @Nullable Vector[] decodedColumns;
  private @Nullable List<Integer> storedIndexes;
  private @Nullable RowGroupView rowGroup;
  private @Nullable DeletionBitmap deletions;
  private int[] pages = new int[0];
  private int nextIndex;
  private int endIndex;
  private int page;

  PageCursor(List<DataType> types) {
    this.types = types;
    readers = new ColumnReader[types.size()];
    decodedColumns = new Vector[types.size()];
  }

  /** Waits for the bytes of {@code morsel}. */
  void startMorsel(Morsel morsel) {
    rowGroup = morsel.rowGroup().view;
    prepareReaders(rowGroup);
    deletions = rowGroup.awaitDeletions();
    for (SliceRead read : morsel.rowGroup().slices) {
      getReader(read.slice.column()).startChunk(read.awaitBlocks(), read.packedChunk);
    }

    pages = morsel.rowGroup().pages;
    nextIndex = morsel.startIndex();
    endIndex = morsel.endIndex();
  }

  /** Moves to the morsel's next page; returns false if it has none. */
  boolean advance() {
    if (nextIndex == endIndex) {
      return false;
    }
    page = pages[nextIndex++];
    Arrays.fill(decodedColumns, null);
    return true;
  }

  RowGroupView getRowGroup() {
    return requireNonNull(rowGroup);
  }

  int getPage() {
    return page;
  }

  int getRowCount() {
    return getRowGroup().index.getPageRowCount(page);
  }

  int countDeletedRows() {
    return deletions == null
        ? 0
        : deletions.countDeletedRows(getRowGroup().getPageWord(page), getRowCount());
  }

  /** As {@link DeletionBitmap#selectLiveRows}, for a current page that has deleted rows. */
  int selectLiveRows(int[] rows, int count, int[] output) {
    return requireNonNull(deletions)
        .selectLiveRows(getRowGroup().getPageWord(page), rows, count, output);
  }

  /**
   * Returns the current page in the table columns {@code columns}. Only the first {@code count}
   * rows of {@code selection} are valid, and a later call for the page must select among those.
   */
  Batch readColumns(int[] columns, int[] selection, int count) {
    PageRows rows = new PageRows(getRowCount(), selection, count);
    Vector[] vectors = new Vector[columns.length];
    for (int i = 0; i < columns.length; i++) {
      int storedIndex = getRowGroup().findStoredIndex(columns[i]);
      vectors[i] =
          storedIndex == StoredColumns.ABSENT
              ? getRowGroup().generatePage(columns[i], page)
              : readColumn(storedIndex, rows);
    }
    return new Batch(getRowCount(), vectors);
  }

  /** Returns the current page of a table column as runs, or null unless it is stored so. */
  @Nullable PageRuns readRuns(int column) {
    int storedIndex = getRowGroup().findStoredIndex(column);
    return storedIndex == StoredColumns.ABSENT
            || getRowGroup().index.getChunk(storedIndex).reference().isPresent()
        ? null
        : getReader(storedIndex).readRuns(page, getRowCount());
  }

  private Vector readColumn(int column, PageRows rows) {
    Vector vector = decodedColumns[column];
    if (vector == null) {
      vector = getReader(column).readPage(page, rows);
      ColumnReference reference = getRowGroup().index.getChunk(column).reference();
      if (reference.isPresent()) {
        long[] referenced = ((LongVector) readColumn(reference.column(), rows)).values();
        ColumnReference.addMultiple(
            ((LongVector) vector).values(), referenced, reference.multiplier(), getRowCount());
      }
      decodedColumns[column] = vector;
    }
    return vector;
  }

  private ColumnReader getReader(int column) {
    ColumnReader reader = readers[column];
    if (reader == null) {
      reader = new ColumnReader(isLong(column));
      readers[column] = reader;
    }
    return reader;
  }

  /** Replaces the readers if a stored index may have another type than in the previous morsel. */
  private void prepareReaders(RowGroupView next) {
    List<Integer> indexes = next.getSection().load().columns().indexes();
    if (!Objects.equals(indexes, storedIndexes) || readers.length < next.index.getColumnCount()) {
      storedIndexes = indexes;
      readers = new ColumnReader[next.index.getColumnCount()];
      decodedColumns = new Vector[readers.length];
    }
  }

  /**
   * A stored column that the table lacks is read only as a label or a reference, which are longs.
   */
  private boolean isLong(int storedIndex) {
    int column = storedIndexes == null ? storedIndex : storedIndexes.indexOf(storedIndex);
    return column < 0 || column >= types.size() || types.get(column).isLong();
  }
}

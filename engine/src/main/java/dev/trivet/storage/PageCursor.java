package dev.trivet.storage;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.PageRows;
import dev.trivet.columnar.encoding.PageRuns;
import dev.trivet.storage.MorselQueue.Morsel;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps through the pages of morsels, and decodes a column of the current page on first use. */
final class PageCursor {
  private final List<DataType> types;
  private final @Nullable ColumnReader[] readers;
  private final @Nullable Vector[] decodedColumns;
  private @Nullable RowGroupIndex rowGroup;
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
    for (SliceRead read : morsel.rowGroup().slices) {
      getReader(read.slice.column()).startChunk(read.awaitBlocks());
    }
    rowGroup = morsel.rowGroup().index;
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

  RowGroupIndex getRowGroup() {
    return requireNonNull(rowGroup);
  }

  int getPage() {
    return page;
  }

  int getRowCount() {
    return getRowGroup().getPageRowCount(page);
  }

  /**
   * Returns the current page in the table columns {@code columns}. Only the first {@code count}
   * rows of {@code selection} are valid, and a later call for the page must select among those.
   */
  Batch readColumns(int[] columns, int[] selection, int count) {
    PageRows rows = new PageRows(getRowCount(), selection, count);
    Vector[] vectors = new Vector[columns.length];
    for (int i = 0; i < columns.length; i++) {
      vectors[i] = readColumn(columns[i], rows);
    }
    return new Batch(getRowCount(), vectors);
  }

  /** Returns the runs of a column that {@link #readColumns} has decoded, or null if it has none. */
  @Nullable PageRuns getRuns(int column) {
    return getRowGroup().getChunk(column).reference().isPresent()
        ? null
        : getReader(column).getRuns();
  }

  private Vector readColumn(int column, PageRows rows) {
    Vector vector = decodedColumns[column];
    if (vector == null) {
      vector = getReader(column).readPage(page, rows);
      ColumnReference reference = getRowGroup().getChunk(column).reference();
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
      reader = new ColumnReader(types.get(column).isLong());
      readers[column] = reader;
    }
    return reader;
  }
}

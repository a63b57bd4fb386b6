package dev.trivet.columnar;

import java.util.List;

/** A growable batch that owns its rows. {@link #clear} invalidates what {@link #build} returned. */
public final class BatchBuilder {
  private final VectorBuilder[] columns;
  private int rowCount;

  public BatchBuilder(List<DataType> types) {
    columns = types.stream().map(VectorBuilder::create).toArray(VectorBuilder[]::new);
  }

  public void append(Batch batch) {
    appendRange(batch, 0, batch.rowCount());
  }

  /** Appends the rows of {@code batch} from {@code start} up to {@code end}. */
  public void appendRange(Batch batch, int start, int end) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRange(batch.getColumn(i), start, end);
    }
    rowCount += end - start;
  }

  /** Appends the rows of {@code batch} at {@code rows[start]} up to {@code rows[end]}. */
  public void appendRows(Batch batch, int[] rows, int start, int end) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].appendRows(batch.getColumn(i), rows, start, end);
    }
    rowCount += end - start;
  }

  /** Returns one column's builder. Append one value to each column, then call {@link #endRow}. */
  public VectorBuilder getColumn(int index) {
    return columns[index];
  }

  public void endRow() {
    rowCount++;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns whether the rows reach {@code maxRowCount} or {@link Batch#MAX_STRING_BYTES}. */
  public boolean isFull(int maxRowCount) {
    return rowCount >= maxRowCount || getStringBytes() >= Batch.MAX_STRING_BYTES;
  }

  public long getStringBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      bytes += column instanceof BytesVectorBuilder strings ? strings.getStringBytes() : 0;
    }
    return bytes;
  }

  /**
   * Returns the memory that one more batch may need beside {@link #getRetainedBytes}, because a
   * large array of strings is copied into one of twice its size.
   */
  public long getGrowthBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      if (column instanceof BytesVectorBuilder strings
          && strings.getStringBytes() > 2 * Batch.MAX_STRING_BYTES) {
        long rowBytes = strings.getStringBytes() / rowCount;
        bytes += strings.getGrowthBytes(Math.max(Batch.MAX_STRING_BYTES, 2 * rowBytes));
      }
    }
    return bytes;
  }

  public long getRetainedBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      bytes += column.getRetainedBytes();
    }
    return bytes;
  }

  public Batch build() {
    Vector[] vectors = new Vector[columns.length];
    for (int i = 0; i < columns.length; i++) {
      vectors[i] = columns[i].build();
    }
    return new Batch(rowCount, vectors);
  }

  public void clear() {
    for (VectorBuilder column : columns) {
      column.clear();
    }
    rowCount = 0;
  }
}

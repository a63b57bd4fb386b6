package dev.trivet.storage.format;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorGatherer;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.columnar.encoding.RadixSorter;
import dev.trivet.columnar.encoding.StringChunk;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;

/**
 * Sorts and encodes one row group. It expands one column at a time, so that its memory depends on
 * the row count and not on the table's width.
 */
public final class RowGroupEncoder {
  /** The working memory, beside the input and the output. */
  public static final int BYTES_PER_ROW = 48;

  /** A row group's chunks, its entry in the section's index, and its columns' domains. */
  public record EncodedRowGroup(
      List<byte[]> chunks, byte[] indexEntry, List<ObservedDomain> domains) {}

  private final TableLayout layout;
  private final BatchColumns columns;
  private final int rowCount;
  private final ChunkEncoder chunkEncoder = new ChunkEncoder();
  private final VectorGatherer gatherer = new VectorGatherer();
  private final ReferenceFinder referenceFinder;
  private final ByteOutput data = new ByteOutput();
  private final List<ObservedDomain> domains = new ArrayList<>();
  private int[] order = {};

  /** Creates an encoder of the {@code rowCount} rows of {@code batches}, in BatchCodec's form. */
  public RowGroupEncoder(TableLayout layout, List<byte[]> batches, int rowCount) {
    this.layout = layout;
    columns = new BatchColumns(batches, rowCount);
    this.rowCount = rowCount;
    referenceFinder = new ReferenceFinder(chunkEncoder, rowCount);
  }

  /** Gives queries their share of {@code cpu} after each column. */
  public EncodedRowGroup encode(CpuScheduler cpu) {
    long stepStartNanos = System.nanoTime();
    sortRows();
    List<ChunkIndex> chunks = new ArrayList<>();
    List<byte[]> chunkBytes = new ArrayList<>();
    for (int column = 0; column < layout.columns().size(); column++) {
      data.clear();
      chunks.add(encodeColumn(column));
      chunkBytes.add(data.toByteArray());
      Futures.checkInterrupted();
      cpu.deferToQueries(System.nanoTime() - stepStartNanos);
      stepStartNanos = System.nanoTime();
    }
    ByteOutput indexEntry = new ByteOutput();
    RowGroupIndex.write(rowCount, chunks, indexEntry);
    return new EncodedRowGroup(chunkBytes, indexEntry.toByteArray(), domains);
  }

  private void sortRows() {
    int[] sortColumns = SortKeys.findColumns(layout);
    RadixSorter sorter = new RadixSorter();
    sorter.reset(rowCount, null);
    for (int i = sortColumns.length - 1; i >= 0; i--) {
      sorter.sortBy(SortKeys.getSortValues((LongVector) readUnsorted(sortColumns[i]), rowCount));
    }
    order = sorter.getOrder();
  }

  private ChunkIndex encodeColumn(int column) {
    Vector vector = readSorted(column, gatherer);
    int[] ends;
    if (vector instanceof LongVector longs) {
      domains.add(ObservedDomain.compute(getType(column), longs, rowCount));
      if (getType(column).isOrderedLong()) {
        return encodeOrderedLongs(column, longs);
      }
      ends = chunkEncoder.encodeLongs(longs, rowCount, data);
    } else {
      StringChunk chunk = StringChunk.analyzeStrings((ByteStringVector) vector, rowCount);
      domains.add(ObservedDomain.compute(getType(column), chunk));
      ends = chunkEncoder.encodeStrings(chunk, data);
    }
    return ChunkIndex.create(ColumnReference.NONE, data.getData(), ends, PageBounds.UNKNOWN);
  }

  private ChunkIndex encodeOrderedLongs(int column, LongVector longs) {
    PageBounds bounds = PageBounds.compute(longs, rowCount);
    long[] firstValues = ReferenceFinder.copyFirstValues(longs);
    ColumnReference reference =
        referenceFinder.subtractReference(
            longs, other -> ((LongVector) readSorted(other, new VectorGatherer())).values());
    int[] ends = chunkEncoder.encodeLongs(longs, rowCount, data);
    if (longs.nulls() == null && !reference.isPresent()) {
      referenceFinder.addCandidate(column, firstValues, data.getSize());
    }
    return ChunkIndex.create(reference, data.getData(), ends, bounds);
  }

  private Vector readSorted(int column, VectorGatherer target) {
    return target.gather(readUnsorted(column), order, rowCount);
  }

  /** Returns a column in arrival order, valid until the next call. */
  private Vector readUnsorted(int column) {
    return columns.readColumn(getType(column), column);
  }

  private DataType getType(int column) {
    return layout.columns().get(column).type();
  }
}

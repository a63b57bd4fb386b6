package dev.trivet.storage.format;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorGatherer;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.columnar.encoding.RadixSorter;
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
  private final List<byte[]> batches;
  private final int rowCount;
  private final RadixSorter sorter = new RadixSorter();
  private final ChunkEncoder chunkEncoder = new ChunkEncoder();
  private final VectorGatherer gatherer = new VectorGatherer();
  private final LongVectorBuilder longBuilder = new LongVectorBuilder();
  private final ReferenceFinder referenceFinder;
  private final ByteOutput data = new ByteOutput();
  private final List<ObservedDomain> domains = new ArrayList<>();

  /** Creates an encoder of the {@code rowCount} rows of {@code batches}, in BatchCodec's form. */
  public RowGroupEncoder(TableLayout layout, List<byte[]> batches, int rowCount) {
    this.layout = layout;
    this.batches = batches;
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
    sorter.reset(rowCount, null);
    for (int i = sortColumns.length - 1; i >= 0; i--) {
      sorter.sortBy(SortKeys.getSortValues((LongVector) readUnsorted(sortColumns[i]), rowCount));
    }
  }

  private ChunkIndex encodeColumn(int column) {
    Vector vector = readSorted(column, gatherer);
    domains.add(ObservedDomain.compute(getType(column), vector, rowCount));
    if (vector instanceof LongVector longs && getType(column).isOrderedLong()) {
      return encodeOrderedLongs(column, longs);
    }
    int[] ends =
        vector instanceof LongVector longs
            ? chunkEncoder.encodeLongs(longs, rowCount, data)
            : chunkEncoder.encodeStrings((ByteStringVector) vector, rowCount, data);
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
    return target.gather(readUnsorted(column), sorter.getOrder(), rowCount);
  }

  /** Returns a column in arrival order, valid until the next call. */
  private Vector readUnsorted(int column) {
    if (!getType(column).isLong()) {
      return readUnsortedStrings(column);
    }
    longBuilder.clear();
    for (byte[] bytes : batches) {
      Batch batch = BatchCodec.decodeColumn(getType(column), column, bytes);
      longBuilder.appendRange(batch.getColumn(0), 0, batch.rowCount());
    }
    return longBuilder.build();
  }

  /** Concatenates the batches' dictionaries; each row of a flat batch is an entry of its own. */
  private DictionaryVector readUnsortedStrings(int column) {
    BytesVectorBuilder entries = new BytesVectorBuilder();
    longBuilder.clear();
    for (byte[] bytes : batches) {
      Batch batch = BatchCodec.decodeColumn(getType(column), column, bytes);
      long firstCode = entries.getRowCount();
      long[] codes = new long[batch.rowCount()];
      if (batch.getColumn(0) instanceof DictionaryVector coded) {
        entries.appendRange(coded.dictionary().entries(), 0, coded.dictionary().size());
        for (int row = 0; row < codes.length; row++) {
          codes[row] = firstCode + coded.codes()[row];
        }
      } else {
        BytesVector flat = (BytesVector) batch.getColumn(0);
        entries.appendRange(new BytesVector(flat.data(), flat.offsets(), null), 0, codes.length);
        for (int row = 0; row < codes.length; row++) {
          codes[row] = firstCode + row;
        }
      }
      longBuilder.appendRange(new LongVector(codes, batch.getColumn(0).nulls()), 0, codes.length);
    }
    LongVector codes = longBuilder.build();
    return new DictionaryVector(
        codes.values(), new Dictionary(entries.build(), entries.getRowCount()), codes.nulls());
  }

  private DataType getType(int column) {
    return layout.columns().get(column).type();
  }
}

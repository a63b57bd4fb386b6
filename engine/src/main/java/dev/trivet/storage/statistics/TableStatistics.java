package dev.trivet.storage.statistics;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.storage.scan.RowGroupView;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What loads observed in one table. Merging is deterministic, so replicas of the catalog agree.
 *
 * @param distinctKeys the distinct distribution keys of a hash-distributed table, all key columns
 *     together; otherwise empty
 * @param sample up to {@link #SAMPLE_ROW_COUNT} uniformly drawn rows in random order, so that every
 *     prefix is a uniform sample too; all rows of a smaller table, unless a budget ({@link
 *     StatisticsDetail}) is exceeded. Long text is truncated, so it serves only for estimates.
 */
public record TableStatistics(
    List<DataType> types,
    long rowCount,
    List<ColumnStatistics> columns,
    DistinctCount distinctKeys,
    Bytes sample) {
  public static final int SAMPLE_ROW_COUNT = 1200;

  /** Statistics live in the catalog's log, so a very wide table gets fewer sample rows. */
  private static final int MAX_SAMPLE_VALUE_COUNT = 1 << 16;

  static int getSampleRowLimit(List<DataType> types) {
    return Math.min(SAMPLE_ROW_COUNT, MAX_SAMPLE_VALUE_COUNT / Math.max(types.size(), 1));
  }

  public static TableStatistics createEmpty(List<DataType> types) {
    return new TableStatistics(
        types,
        0,
        types.stream().map(ColumnStatistics::createEmpty).toList(),
        DistinctCount.EMPTY,
        new Bytes(BatchCodec.encode(types, new BatchBuilder(types).build())));
  }

  /**
   * Returns statistics that assume nothing about the values of NOT NULL columns, for planning only.
   */
  public static TableStatistics createUnbounded(List<DataType> types, long rowCount) {
    return new TableStatistics(
        types,
        rowCount,
        Collections.nCopies(types.size(), ColumnStatistics.createUnbounded(rowCount)),
        DistinctCount.EMPTY,
        createEmpty(types).sample);
  }

  /** Returns the sampled rows, with all columns. */
  public Batch decodeSample() {
    return BatchCodec.decode(types, sample.data());
  }

  /** Returns these statistics with {@code fraction} of the sampled rows, rounded up. */
  public TableStatistics shrinkSample(double fraction) {
    Batch rows = decodeSample();
    BatchBuilder kept = new BatchBuilder(types);
    kept.appendRange(rows, 0, (int) Math.ceil(rows.rowCount() * fraction));
    return new TableStatistics(
        types, rowCount, columns, distinctKeys, new Bytes(BatchCodec.encode(types, kept.build())));
  }

  /** Returns these statistics with the domains and sizes that the workers report. */
  public TableStatistics withSections(SealedSections sealed) {
    if (sealed.sections().isEmpty()) {
      return createEmpty(types);
    }
    List<ColumnStatistics> stored =
        IntStream.range(0, columns.size())
            .mapToObj(column -> describeStorage(column, sealed))
            .toList();
    return new TableStatistics(types, rowCount, stored, distinctKeys, sample);
  }

  /**
   * Returns the statistics of {@code newTypes}, whose columns had {@code oldIndexes}, or are NULL
   * in every row if that is {@link StoredColumns#ABSENT}.
   */
  public TableStatistics selectColumns(List<DataType> newTypes, List<Integer> oldIndexes) {
    Batch rows = decodeSample();
    Vector[] vectors = new Vector[newTypes.size()];
    List<ColumnStatistics> selected = new ArrayList<>();
    for (int index = 0; index < vectors.length; index++) {
      int oldIndex = oldIndexes.get(index);
      DataType type = newTypes.get(index);
      boolean isNew = oldIndex == StoredColumns.ABSENT;
      vectors[index] =
          isNew ? RowGroupView.createNulls(type, rows.rowCount()) : rows.getColumn(oldIndex);
      selected.add(
          isNew
              ? ColumnStatistics.ofNulls(type, rowCount)
              : columns.get(oldIndex).mapReference(oldIndexes));
    }
    Bytes newSample = new Bytes(BatchCodec.encode(newTypes, new Batch(rows.rowCount(), vectors)));
    return new TableStatistics(newTypes, rowCount, List.copyOf(selected), distinctKeys, newSample);
  }

  /** Returns these statistics with estimates for each {@link HiddenColumn}, for planning only. */
  public TableStatistics withHiddenColumns(int loadCount) {
    List<DataType> newTypes = new ArrayList<>(types);
    List<ColumnStatistics> newColumns = new ArrayList<>(columns);
    for (HiddenColumn hidden : HiddenColumn.values()) {
      long distinctCount =
          switch (hidden) {
            case LABEL_ID, ORIGIN_ID, LOAD_ID, SECTION_KEY -> loadCount;
            case WORD_INDEX -> 1 + rowCount / Long.SIZE;
            case ROW_BITS -> Long.SIZE;
          };
      newTypes.add(DataType.BIGINT);
      newColumns.add(ColumnStatistics.createUnbounded(distinctCount));
    }
    List<Integer> oldIndexes =
        IntStream.range(0, newTypes.size())
            .mapToObj(index -> index < types.size() ? index : StoredColumns.ABSENT)
            .toList();
    return new TableStatistics(
        newTypes, rowCount, newColumns, distinctKeys, selectColumns(newTypes, oldIndexes).sample);
  }

  /** Replaces the NULLs of {@link #withHiddenColumns} in the sample with distinct values. */
  public TableStatistics withSampleAddresses() {
    Batch rows = decodeSample();
    Vector[] vectors = rows.columns().clone();
    Vector rowIndexes = new LongVector(LongStream.range(0, rows.rowCount()).toArray(), null);
    Arrays.fill(
        vectors,
        vectors.length - HiddenColumn.COUNT + HiddenColumn.STORED_COUNT,
        vectors.length,
        rowIndexes);
    Bytes newSample = new Bytes(BatchCodec.encode(types, new Batch(rows.rowCount(), vectors)));
    return new TableStatistics(types, rowCount, columns, distinctKeys, newSample);
  }

  /** Scales the counts to the rows that a deletion leaves. The domains remain bounds. */
  public TableStatistics scaleRows(long remainingRowCount) {
    if (remainingRowCount == 0) {
      return createEmpty(types);
    }
    double fraction = (double) remainingRowCount / rowCount;
    return new TableStatistics(
        types,
        remainingRowCount,
        columns.stream().map(column -> column.scaleCounts(fraction)).toList(),
        distinctKeys,
        sample);
  }

  /** Returns the bytes that a scan of {@code columnIndexes} reads if it skips no page. */
  public long getScanBytes(IntStream columnIndexes) {
    return columnIndexes
        .boxed()
        .flatMap(column -> Stream.of(column, columns.get(column).referenceIndex()))
        .filter(Objects::nonNull)
        .distinct()
        .mapToLong(column -> columns.get(column).storedBytes())
        .sum();
  }

  /** Returns the statistics of this table's rows together with {@code other}'s. */
  public TableStatistics merge(TableStatistics other) {
    if (rowCount == 0 || other.rowCount == 0) {
      return rowCount == 0 ? other : this;
    }
    Batch mergedSample =
        mergeSamples(types, decodeSample(), rowCount, other.decodeSample(), other.rowCount);
    return new TableStatistics(
        types,
        rowCount + other.rowCount,
        IntStream.range(0, columns.size())
            .mapToObj(column -> columns.get(column).merge(other.columns.get(column)))
            .toList(),
        distinctKeys.merge(other.distinctKeys),
        new Bytes(BatchCodec.encode(types, mergedSample)));
  }

  private ColumnStatistics describeStorage(int column, SealedSections sealed) {
    List<SectionSummary> sections = sealed.sections();
    int[] references =
        sections.stream()
            .mapToInt(section -> section.referenceIndexes()[column])
            .sorted()
            .toArray();
    int median = references[references.length / 2];
    long bytes = sections.stream().mapToLong(section -> section.columnBytes()[column]).sum();
    return columns
        .get(column)
        .withStorage(sealed.domains().get(column), bytes, median < 0 ? null : median);
  }

  /** Draws without replacement: each row comes from a side in proportion to its undrawn rows. */
  static Batch mergeSamples(
      List<DataType> types, Batch left, long leftRowCount, Batch right, long rightRowCount) {
    Batch[] samples = {left, right};
    int[] drawnCounts = new int[2];
    long totalRowCount = leftRowCount + rightRowCount;
    SplittableRandom random = new SplittableRandom(totalRowCount);
    BatchBuilder merged = new BatchBuilder(types);
    for (int drawn = 0; drawn < Math.min(getSampleRowLimit(types), totalRowCount); drawn++) {
      int side = random.nextLong(totalRowCount - drawn) < leftRowCount - drawnCounts[0] ? 0 : 1;
      int row = drawnCounts[side]++;
      if (row == samples[side].rowCount()) {
        break; // That sample was shrunk, and rows of the other side alone would not be uniform.
      }
      merged.appendRange(samples[side], row, row + 1);
    }
    return merged.build();
  }
}

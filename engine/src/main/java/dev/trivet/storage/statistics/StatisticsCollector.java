package dev.trivet.storage.statistics;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.encoding.BatchCodec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the {@link TableStatistics} of one writer's rows. */
public final class StatisticsCollector {
  private static final int MAX_SAMPLE_TEXT_BYTES = 512 << 10;

  private final List<DataType> types;
  private final int maxSampleValueBytes;
  private final List<ColumnCollector> columns;
  private final DistinctFilter distinctKeys = new DistinctFilter(DistinctCount.createSketch());
  private final SplittableRandom random = new SplittableRandom(0);
  private Batch sample;
  private long rowCount;

  public StatisticsCollector(List<DataType> types) {
    this.types = types;
    long textValueCount =
        types.stream().filter(DataType::isString).count()
            * TableStatistics.getSampleRowLimit(types);
    maxSampleValueBytes = (int) (MAX_SAMPLE_TEXT_BYTES / Math.max(textValueCount, 1));
    columns = types.stream().map(_ -> new ColumnCollector()).toList();
    sample = new BatchBuilder(types).build();
  }

  /** Adds a large batch: the sample is merged once per call. */
  public void add(Batch batch, long @Nullable [] keyHashes) {
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).add(batch.getColumn(column), batch.rowCount());
    }
    if (keyHashes != null) {
      distinctKeys.addValues(keyHashes, null, batch.rowCount());
    }
    sample =
        TableStatistics.mergeSamples(types, sample, rowCount, drawSample(batch), batch.rowCount());
    rowCount += batch.rowCount();
  }

  public TableStatistics build() {
    return new TableStatistics(
        types,
        rowCount,
        columns.stream().map(ColumnCollector::build).toList(),
        distinctKeys.buildCount(),
        new Bytes(BatchCodec.encode(types, sample)));
  }

  /** Returns distinct rows in random order, by a partial Fisher-Yates shuffle. */
  private Batch drawSample(Batch batch) {
    int[] rows = IntStream.range(0, batch.rowCount()).toArray();
    int sampleRowCount = Math.min(rows.length, TableStatistics.getSampleRowLimit(types));
    for (int i = 0; i < sampleRowCount; i++) {
      int drawn = random.nextInt(i, rows.length);
      int row = rows[drawn];
      rows[drawn] = rows[i];
      rows[i] = row;
    }
    BatchBuilder builder = new BatchBuilder(types);
    for (int i = 0; i < sampleRowCount; i++) {
      for (int column = 0; column < types.size(); column++) {
        appendSampleValue(
            types.get(column), batch.getColumn(column), rows[i], builder.getColumn(column));
      }
      builder.endRow();
    }
    return builder.build();
  }

  private void appendSampleValue(DataType type, Vector source, int row, VectorBuilder target) {
    if (!type.isString() || source.isNull(row)) {
      target.appendRow(source, row);
      return;
    }
    ByteStringVector text = (ByteStringVector) source;
    int start = text.getStart(row);
    int end = Math.min(text.getEnd(row), start + maxSampleValueBytes);
    while (end > start && end < text.getEnd(row) && (text.data()[end] & 0xC0) == 0x80) {
      end--; // Do not cut before a UTF-8 continuation byte.
    }
    ((BytesVectorBuilder) target).append(text.data(), start, end);
  }
}

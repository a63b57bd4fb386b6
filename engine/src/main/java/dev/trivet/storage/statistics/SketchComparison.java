package dev.trivet.storage.statistics;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.storage.table.TableVersion;
import java.util.Arrays;
import java.util.List;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.TgtHllType;

/**
 * Compares rows with a table's {@link DistinctCount} sketches. A sketch has seen every value of its
 * column, and a repeated value never changes it. So a change proves that the rows are another
 * table's.
 */
public final class SketchComparison {
  private static final int MAX_ROW_COUNT = 1 << 16;

  /** Asks a worker for {@link #hasUnknownValue} of the table's only load. */
  @MessageId("storage.find_unknown_value")
  public record FindUnknownValue(TableVersion table, List<DistinctCount> sketches)
      implements Request<Boolean> {}

  private SketchComparison() {}

  /** Reads the first rows of {@code reader}, which has a column for each of {@code counts}. */
  public static boolean hasUnknownValue(List<DistinctCount> counts, BatchReader reader) {
    List<HllSketch> sketches =
        counts.stream()
            .map(count -> HllSketch.heapify(count.sketch().data()).copyAs(TgtHllType.HLL_8))
            .toList();
    Object[] originalImages = serializeSketches(sketches);
    List<ColumnCollector> collectors = sketches.stream().map(ColumnCollector::new).toList();
    long rowCount = 0;
    for (Batch batch = reader.read();
        batch != null && rowCount < MAX_ROW_COUNT;
        batch = reader.read()) {
      for (int column = 0; column < collectors.size(); column++) {
        collectors.get(column).add(batch.getColumn(column), batch.rowCount());
      }
      rowCount += batch.rowCount();
    }
    return !Arrays.deepEquals(originalImages, serializeSketches(sketches));
  }

  private static Object[] serializeSketches(List<HllSketch> sketches) {
    return sketches.stream().map(HllSketch::toUpdatableByteArray).toArray();
  }
}

package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.VectorGatherer;
import dev.trivet.execution.join.PayloadDictionaries.CodedColumn;
import dev.trivet.plan.Column;
import dev.trivet.plan.RuntimeChoices;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles chosen columns of (probe row, build row) pairs. A row may occur in any number of pairs,
 * so one call may give several batches.
 */
final class PairProjector {
  /** Receives the pairs from index {@code start} on. The batch is valid only during the call. */
  interface Output {
    void accept(Batch pairs, int start);
  }

  private final JoinTable table;
  private final ColumnSources sources;
  private final VectorGatherer[] gatherers;
  private final PayloadReader payload;
  private IntFunction<List<CodedColumn>> codedColumnFinder = _ -> List.of();

  PairProjector(JoinSpec spec, JoinTable table, ColumnSources sources) {
    this.table = table;
    this.sources = sources;
    gatherers = new VectorGatherer[sources.columns.size()];
    Arrays.setAll(gatherers, _ -> new VectorGatherer());
    payload = new PayloadReader(spec, table);
  }

  /** Lets the projector emit build strings as codes, once {@code dictionaries} has them. */
  void useDictionaries(PayloadDictionaries dictionaries, RuntimeChoices choices) {
    int[] stringIndexes = table.getSpec().stringIndexes;
    if (Arrays.stream(sources.payloadIndexes).anyMatch(i -> i >= 0 && stringIndexes[i] >= 0)) {
      codedColumnFinder = rowCount -> dictionaries.findColumns(rowCount, choices);
    }
  }

  /**
   * Projects {@code count} pairs.
   *
   * @param probeRows null if pair {@code i} has probe row {@code i}
   * @param buildRows -1 for no match, which only {@code mayBeMissing} allows; the mark column is
   *     true for all other rows
   */
  void project(
      Batch probe,
      int @Nullable [] probeRows,
      int[] buildRows,
      int count,
      boolean mayBeMissing,
      Output output) {
    if (count * findMaxCopiedBytes(probe, probeRows != null) <= Batch.MAX_STRING_BYTES) {
      output.accept(projectPairs(probe, probeRows, buildRows, count, mayBeMissing), 0);
      return;
    }
    int[] buildBytes = payload.measureStrings(buildRows, count);
    IntToLongFunction pairBytes =
        i -> buildBytes[i] + BatchSizes.getStringBytes(probe, probeRows == null ? i : probeRows[i]);
    for (int start = 0, end; start < count; start = end) {
      end = BatchSizes.findEnd(pairBytes, start, count);
      int[] probeSlice =
          probeRows == null
              ? IntStream.range(start, end).toArray()
              : Arrays.copyOfRange(probeRows, start, end);
      int[] buildSlice = Arrays.copyOfRange(buildRows, start, end);
      output.accept(projectPairs(probe, probeSlice, buildSlice, end - start, mayBeMissing), start);
    }
  }

  /** Projects build rows, with NULL in each probe column. */
  void projectBuildRows(int[] buildRows, int count, Output output) {
    int[] buildBytes = payload.measureStrings(buildRows, count);
    for (int start = 0, end; start < count; start = end) {
      end = BatchSizes.findEnd(i -> buildBytes[i], start, count);
      output.accept(
          projectBuildSlice(Arrays.copyOfRange(buildRows, start, end), end - start), start);
    }
  }

  /** Returns an upper bound of the string bytes that are copied for one pair. */
  private long findMaxCopiedBytes(Batch probe, boolean copiesProbeRows) {
    long bytes = sources.readsPayload ? table.summary.maxStringBytes() : 0;
    for (int index : sources.probeIndexes) {
      if (copiesProbeRows && index >= 0 && probe.getColumn(index) instanceof BytesVector flat) {
        bytes += flat.findMaxLength(probe.rowCount());
      }
    }
    return bytes;
  }

  private Batch projectPairs(
      Batch probe, int @Nullable [] probeRows, int[] buildRows, int count, boolean mayBeMissing) {
    if (sources.readsPayload) {
      payload.setCodedColumns(codedColumnFinder.apply(count));
      payload.load(buildRows, count, mayBeMissing);
    }
    Vector[] output = new Vector[sources.probeIndexes.length];
    for (int i : sources.readOrder) {
      if (sources.probeIndexes[i] >= 0) {
        Vector source = probe.getColumn(sources.probeIndexes[i]);
        output[i] = probeRows == null ? source : gatherers[i].gather(source, probeRows, count);
      } else if (sources.payloadIndexes[i] >= 0) {
        output[i] = payload.readColumn(sources.payloadIndexes[i]);
      } else {
        output[i] = createMarks(buildRows, count);
      }
    }
    return new Batch(count, output);
  }

  private Batch projectBuildSlice(int[] buildRows, int count) {
    payload.load(buildRows, count, /* mayBeMissing= */ false);
    Vector[] output = new Vector[sources.probeIndexes.length];
    for (int i : sources.readOrder) {
      output[i] =
          sources.payloadIndexes[i] >= 0
              ? payload.readColumn(sources.payloadIndexes[i])
              : createNulls(sources.columns.get(i), count);
    }
    return new Batch(count, output);
  }

  private static Vector createMarks(int[] buildRows, int count) {
    long[] marks = new long[count];
    for (int i = 0; i < count; i++) {
      marks[i] = buildRows[i] < 0 ? 0 : 1;
    }
    return new LongVector(marks, null);
  }

  private static Vector createNulls(Column column, int count) {
    VectorBuilder builder = VectorBuilder.create(column.type());
    for (int i = 0; i < count; i++) {
      builder.appendNull();
    }
    return builder.build();
  }
}

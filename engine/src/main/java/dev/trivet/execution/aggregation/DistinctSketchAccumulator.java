package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of {@code approx_count_distinct}, with a sketch for each group that has rows. */
final class DistinctSketchAccumulator extends Accumulator {
  private final boolean readsState;
  private final KeyHasher hasher;
  private final BatchGatherer gatherer = new BatchGatherer(1);
  private final VectorBuilder results;
  private @Nullable DistinctSketch[] sketches = new DistinctSketch[0];
  private long sketchBytes;

  DistinctSketchAccumulator(CallInput input, String step, DataType type, DataType resultType) {
    super(input);
    readsState = Decomposer.readsState(step);
    hasher = new KeyHasher(List.of(type), new int[] {0});
    results = VectorBuilder.create(resultType);
  }

  @Override
  public void grow(int capacity) {
    sketches = Arrays.copyOf(sketches, capacity);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    if (readsState) {
      super.add(batch, groups);
      return;
    }
    boolean[] skipped = input.findSkippedRows(batch);
    long[] hashes = hasher.hash(selectArgument(batch));
    for (int row = 0; row < batch.rowCount(); row++) {
      if (skipped == null || !skipped[row]) {
        addHash(groups[row], hashes[row]);
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    if (!readsState) {
      addHash(group, hasher.hash(gatherer.gather(selectArgument(batch), new int[] {row}, 1))[0]);
      return;
    }
    ByteStringVector states = (ByteStringVector) input.getArgument(batch, 0);
    DistinctSketch sketch = getOrCreateSketch(group);
    int previousBytes = sketch.getArrayBytes();
    sketch.addEncoded(states.data(), states.getStart(row), states.getEnd(row));
    sketchBytes += sketch.getArrayBytes() - previousBytes;
  }

  @Override
  public void merge(int target, int source) {
    DistinctSketch addition = sketches[source];
    if (addition != null) {
      DistinctSketch sketch = getOrCreateSketch(target);
      int previousBytes = sketch.getArrayBytes();
      sketch.addSketch(addition);
      sketchBytes += sketch.getArrayBytes() - previousBytes;
    }
  }

  @Override
  public Vector emit(int start, int end) {
    results.clear();
    for (int group = start; group < end; group++) {
      DistinctSketch sketch = sketches[group];
      if (results instanceof LongVectorBuilder counts) {
        counts.append(sketch == null ? 0 : sketch.estimateCount());
      } else if (sketch == null) {
        results.appendNull();
      } else {
        ((BytesVectorBuilder) results).append(sketch.encode());
      }
    }
    return results.build();
  }

  @Override
  public long getResultBytes(int group) {
    DistinctSketch sketch = sketches[group];
    return sketch == null || results instanceof LongVectorBuilder ? 0 : sketch.getArrayBytes();
  }

  @Override
  public void reset(int start, int end) {
    for (int group = start; group < end; group++) {
      DistinctSketch sketch = sketches[group];
      sketchBytes -= sketch == null ? 0 : Reducer.OBJECT_BYTES + sketch.getArrayBytes();
      sketches[group] = null;
    }
  }

  @Override
  public long getRetainedBytes() {
    return sketchBytes + HeapFootprint.getArrayBytes(sketches.length, Integer.BYTES);
  }

  @Override
  public long getMaxGrowthBytes(long groupCount) {
    return groupCount * (Reducer.OBJECT_BYTES + DistinctSketch.REGISTER_COUNT) - sketchBytes;
  }

  private Batch selectArgument(Batch batch) {
    return new Batch(batch.rowCount(), input.getArgument(batch, 0));
  }

  private void addHash(int group, long hash) {
    DistinctSketch sketch = getOrCreateSketch(group);
    int previousBytes = sketch.getArrayBytes();
    sketch.addHash(hash);
    sketchBytes += sketch.getArrayBytes() - previousBytes;
  }

  private DistinctSketch getOrCreateSketch(int group) {
    DistinctSketch sketch = sketches[group];
    if (sketch == null) {
      sketch = new DistinctSketch();
      sketches[group] = sketch;
      sketchBytes += Reducer.OBJECT_BYTES;
    }
    return sketch;
  }
}

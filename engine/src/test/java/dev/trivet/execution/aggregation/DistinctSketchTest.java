package dev.trivet.execution.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctSketchTest {
  private static final int TRIAL_COUNT = 300;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 511, 512, 513, 514, 1024, 30_000})
  void estimateIsIndependentOfOrderAndMerges(int valueCount) {
    long[] hashes = hashSequence(0, 1, valueCount);
    long expected = createSketch(hashes).estimateCount();
    if (valueCount <= DistinctSketch.MAX_TOKEN_COUNT) {
      assertThat(expected).isEqualTo(valueCount);
    }
    Random random = new Random(valueCount);
    for (int partCount : List.of(1, 2, 3, 100)) {
      List<DistinctSketch> parts = Stream.generate(DistinctSketch::new).limit(partCount).toList();
      for (int index = valueCount - 1; index >= 0; index--) {
        parts.get(random.nextInt(partCount)).addHash(hashes[index]);
        parts.get(random.nextInt(partCount)).addHash(hashes[random.nextInt(valueCount)]);
      }
      DistinctSketch merged = new DistinctSketch();
      DistinctSketch decoded = new DistinctSketch();
      for (DistinctSketch part : parts) {
        merged.addSketch(part);
        byte[] state = part.encode();
        decoded.addEncoded(state, 0, state.length);
      }
      assertThat(List.of(merged.estimateCount(), decoded.estimateCount())).containsOnly(expected);
    }
  }

  /** The documented error holds for keys in arithmetic progression, which a weak hash distorts. */
  @ParameterizedTest
  @CsvSource({"600,1", "5000,1", "100000,1", "100000,1000000", "100000,4294967296"})
  void hasDocumentedError(int valueCount, long stride) {
    double errorSum = 0;
    double squareSum = 0;
    for (long trial = 0; trial < TRIAL_COUNT; trial++) {
      long[] hashes = hashSequence(trial * valueCount * stride, stride, valueCount);
      double error = (double) createSketch(hashes).estimateCount() / valueCount - 1;
      errorSum += error;
      squareSum += error * error;
    }
    assertThat(errorSum / TRIAL_COUNT).isBetween(-0.003, 0.003);
    assertThat(Math.sqrt(squareSum / TRIAL_COUNT)).isLessThan(0.0135);
  }

  private static long[] hashSequence(long first, long stride, int valueCount) {
    long[] values = LongStream.range(0, valueCount).map(index -> first + index * stride).toArray();
    return new KeyHasher(List.of(DataType.BIGINT), new int[] {0})
        .hash(new Batch(valueCount, new LongVector(values, null)));
  }

  private static DistinctSketch createSketch(long[] hashes) {
    DistinctSketch sketch = new DistinctSketch();
    LongStream.of(hashes).forEach(sketch::addHash);
    return sketch;
  }
}

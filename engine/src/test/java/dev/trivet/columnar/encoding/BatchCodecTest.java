package dev.trivet.columnar.encoding;

import static dev.trivet.columnar.encoding.RandomColumns.toValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.TEXT);
  private static final Dictionary DICTIONARY =
      Dictionary.of(List.of(Bytes.of("red"), Bytes.of(""), Bytes.of("blue")));

  @Test
  void randomBatchesRoundTrip() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      int rowCount = random.nextInt(1 << random.nextInt(10));
      Batch batch = createBatch(random, rowCount);
      byte[] bytes = BatchCodec.encode(TYPES, batch);
      Batch decoded = BatchCodec.decode(TYPES, bytes);
      assertThat(decoded.rowCount()).isEqualTo(rowCount);
      for (int column = 0; column < TYPES.size(); column++) {
        List<Object> expected = toValues(batch.getColumn(column), rowCount);
        Batch single = BatchCodec.decodeColumn(TYPES.get(column), column, bytes);
        assertThat(toValues(decoded.getColumn(column), rowCount)).isEqualTo(expected);
        assertThat(toValues(single.getColumn(0), rowCount)).isEqualTo(expected);
      }
    }
  }

  @Test
  void keepsASmallDictionaryWithValidCodesAtNullRows() {
    SplittableRandom random = new SplittableRandom(2);
    for (int trial = 0; trial < 50; trial++) {
      Batch decoded = BatchCodec.decode(TYPES, BatchCodec.encode(TYPES, createBatch(random, 100)));
      assertThat(Arrays.stream(((DictionaryVector) decoded.getColumn(2)).codes()))
          .isSubsetOf(0L, 1L, 2L);
    }
  }

  @Test
  void decodesConsecutiveBatchesWithoutColumns() {
    ByteOutput output = new ByteOutput();
    BatchCodec.encode(List.of(), new Batch(300), output);
    BatchCodec.encode(List.of(), new Batch(7), output);
    ByteInput input = new ByteInput(output.toByteArray(), 0);
    assertThat(BatchCodec.decode(List.of(), input).rowCount()).isEqualTo(300);
    assertThat(BatchCodec.decode(List.of(), input).rowCount()).isEqualTo(7);
  }

  private static Batch createBatch(SplittableRandom random, int rowCount) {
    long[] codes = random.longs(rowCount, 0, DICTIONARY.size()).toArray();
    return new Batch(
        rowCount,
        RandomColumns.createLongs(random, rowCount),
        RandomColumns.createStrings(random, rowCount),
        new DictionaryVector(
            codes, DICTIONARY, RandomColumns.createLongs(random, rowCount).nulls()));
  }
}

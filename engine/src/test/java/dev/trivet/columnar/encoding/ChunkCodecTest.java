package dev.trivet.columnar.encoding;

import static dev.trivet.columnar.encoding.ChunkEncoder.PAGE_ROW_COUNT;
import static dev.trivet.columnar.encoding.RandomColumns.toValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorGatherer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkCodecTest {
  private static final int TRIAL_COUNT = Integer.getInteger("trivet.fuzz.trials", 600);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("trivet.fuzz.seed", 1));
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final PageBuffer valueBuffer = new PageBuffer();

  @Test
  void randomLongsRoundTrip() {
    ChunkDecoder decoder = new ChunkDecoder(true);
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      int rowCount = 1 + random.nextInt(1 << random.nextInt(17));
      checkRoundTrip(RandomColumns.createLongs(random, rowCount), rowCount, decoder);
    }
  }

  @Test
  void randomStringsRoundTrip() {
    ChunkDecoder decoder = new ChunkDecoder(false);
    for (int trial = 0; trial < TRIAL_COUNT / 2; trial++) {
      int rowCount = 1 + random.nextInt(1 << random.nextInt(15));
      checkRoundTrip(RandomColumns.createStrings(random, rowCount), rowCount, decoder);
    }
  }

  @Test
  void moreFrequentValuesThanSymbolsRoundTrip() {
    long[] distinctValues = random.longs(10_000).toArray();
    long[] values = random.ints(200_000, 0, 10_000).mapToLong(i -> distinctValues[i]).toArray();
    checkRoundTrip(new LongVector(values, null), values.length, new ChunkDecoder(true));
  }

  @ParameterizedTest
  @CsvSource({
    "3, 0, 0",
    "4, 10, 0",
    "5, 0, 60",
    "40, 3, 0",
    "700, 0, 0",
    "64, 70, 0",
    "4096, 0, 70",
    "2500, 0, 0"
  })
  void skewedValuesRoundTripAsRanks(int distinctCount, int nullPercent, int modePercent) {
    int rowCount = 150_000 + random.nextInt(PAGE_ROW_COUNT);
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long zipfRank = (long) (6 * Math.pow(1 + distinctCount / 6.0, random.nextDouble())) - 6;
      // Beside a dominant value, ranks replace only bins that have offsets, as uniform values do.
      long value =
          nullPercent + modePercent > 60
              ? random.nextInt(distinctCount)
              : zipfRank * 1_000_003 % distinctCount;
      // Overflows, so that the values include both ends of the range.
      values[row] = Long.MAX_VALUE + (random.nextInt(100) < modePercent ? 0 : value);
      nulls[row] = random.nextInt(100) < nullPercent;
    }
    ByteOutput output = new ByteOutput();
    encoder.encodeLongs(new LongVector(values.clone(), nulls), rowCount, output);
    assertThat(output.getData()[0] & LongEncoder.HAS_RANKED_RESIDUALS).isNotZero();
    checkRoundTrip(new LongVector(values, nulls), rowCount, new ChunkDecoder(true));
  }

  @Test
  void randomDistributionsOfRunsRoundTripThroughOneDecoder() {
    ChunkDecoder decoder = new ChunkDecoder(true);
    for (int trial = 0; trial < TRIAL_COUNT / 6; trial++) {
      int rowCount = 4000 + random.nextInt(1 << random.nextInt(8, 18));
      int distinctCount = 1 + random.nextInt(1 << random.nextInt(15));
      int maxRunLength = random.nextInt(3) == 0 ? 20 : 1;
      double nullFraction = random.nextBoolean() ? 0 : random.nextDouble();
      double exponent = random.nextDouble(1, 12);
      long[] values = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      for (int start = 0, end; start < rowCount; start = end) {
        end = Math.min(rowCount, start + (int) Math.pow(maxRunLength, random.nextDouble()));
        Arrays.fill(
            values,
            start,
            end,
            (long) (distinctCount * Math.pow(random.nextDouble(), exponent)) - 9);
        Arrays.fill(nulls, start, end, random.nextDouble() < nullFraction);
      }
      checkRoundTrip(new LongVector(values, nulls), rowCount, decoder);
    }
  }

  @Test
  void sizesApproachTheEntropy() {
    long[] runValues = random.longs(100_000, 0, 1 << 20).toArray();
    assertThat(measureBitsPerValue(_ -> 42)).isLessThan(0.01);
    assertThat(measureBitsPerValue(row -> 5L * row)).isLessThan(0.05);
    assertThat(measureBitsPerValue(_ -> random.nextInt(1024) * 1_000_000L)).isLessThan(10.01);
    // One value in 100 is 1, which is 0.081 bits. Runs may spend up to 0.05 more for speed.
    assertThat(measureBitsPerValue(_ -> random.nextInt(100) == 0 ? 1 : 0)).isLessThan(0.16);
    // Three equally likely values are 1.585 bits.
    assertThat(measureBitsPerValue(_ -> runValues[random.nextInt(3)])).isLessThan(1.63);
    // A run of 50 rows needs 20 bits for its value and about 7 for its start.
    assertThat(measureBitsPerValue(row -> runValues[row / 50])).isLessThan(0.65);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "255, 1", "256, 2", "65535, 2", "65536, 4", "4294967295, 4", "4294967296, 8"})
  void packedValuesUseTheNarrowestElements(long range, int expectedElementBytes) {
    long divisor = 1_000_000;
    long[] values = new long[PAGE_ROW_COUNT];
    Arrays.setAll(values, row -> (row % 2 * range - 70_000) * divisor);
    boolean[] nulls = new boolean[PAGE_ROW_COUNT];
    nulls[0] = true;
    values[0] = Long.MAX_VALUE;
    LongVector vector = new LongVector(values, nulls);
    List<Object> expected = toValues(vector, PAGE_ROW_COUNT);
    PackedPage packed = PackedPage.packRows(vector, PAGE_ROW_COUNT, divisor);
    assertThat(packed.getRetainedBytes() / PAGE_ROW_COUNT).isEqualTo(expectedElementBytes);
    checkSelections(expected, rows -> readPackedPage(packed, rows));
  }

  @Test
  void codesTakeOnlyTheBitsOfTheirVaryingPositions() {
    long[] ids = random.longs(100_000, 0, 1L << 40).toArray();
    assertThat(measureBitsPerCode(row -> ids[row])).isLessThan(40.1);
    assertThat(measureBitsPerCode(row -> ids[row / 10])).isLessThan(4.2);
    // 1,024 entries of 40 bits add 0.41 bits to each 10-bit index.
    assertThat(measureBitsPerCode(_ -> ids[random.nextInt(1024)])).isLessThan(10.5);
  }

  private double measureBitsPerCode(IntToLongFunction generator) {
    BytesVectorBuilder codes = new BytesVectorBuilder();
    for (int row = 0; row < 100_000; row++) {
      codes.append(Bytes.of("ID-%010X".formatted(generator.applyAsLong(row))).data());
    }
    ByteOutput output = new ByteOutput();
    encoder.encodeStrings(codes.build(), codes.getRowCount(), output);
    return 8.0 * output.getSize() / codes.getRowCount();
  }

  private double measureBitsPerValue(IntToLongFunction generator) {
    long[] values = new long[100_000];
    Arrays.setAll(values, generator);
    ByteOutput output = new ByteOutput();
    encoder.encodeLongs(new LongVector(values, null), values.length, output);
    return 8.0 * output.getSize() / values.length;
  }

  /** Decodes the pages last to first, since a scan may skip any of them. */
  private void checkRoundTrip(Vector vector, int rowCount, ChunkDecoder decoder) {
    List<Object> expected = toValues(vector, rowCount);
    ByteOutput output = new ByteOutput();
    int[] ends =
        vector instanceof LongVector longs
            ? encoder.encodeLongs(longs, rowCount, output)
            : encoder.encodeStrings((BytesVector) vector, rowCount, output);
    output.writePadding();
    byte[] data = output.toByteArray();
    decoder.readHeader(new ByteInput(data, 0));
    for (int page = ends.length - 2; page >= 0; page--) {
      int start = page * PAGE_ROW_COUNT;
      int count = Math.min(PAGE_ROW_COUNT, rowCount - start);
      List<Object> expectedPage = expected.subList(start, start + count);
      int offset = ends[page];
      checkSelections(expectedPage, rows -> decoder.readPage(new ByteInput(data, offset), rows));
      ByteInput input = new ByteInput(data, offset);
      assertThat(toValues(decoder.readPage(input, PageRows.ofAll(count)), count))
          .isEqualTo(expectedPage);
      assertThat(input.getPosition()).isEqualTo(ends[page + 1]);

      PackedPage packed = decoder.packPage(new ByteInput(data, offset), count).detachStrings(null);
      // Overwrites the decoder's arrays, which the packed page must not share.
      var _ =
          decoder.readPage(
              new ByteInput(data, ends[0]), PageRows.ofAll(Math.min(PAGE_ROW_COUNT, rowCount)));
      checkSelections(expectedPage, rows -> readPackedPage(packed, rows));
    }
  }

  private void checkSelections(List<Object> expected, Function<PageRows, Vector> reader) {
    for (int stride : new int[] {40, 10, 1}) {
      int[] rows =
          IntStream.range(0, expected.size()).filter(_ -> random.nextInt(stride) == 0).toArray();
      Vector page = reader.apply(new PageRows(expected.size(), rows, rows.length));
      assertThat(toValues(new VectorGatherer().gather(page, rows, rows.length), rows.length))
          .isEqualTo(Arrays.stream(rows).mapToObj(expected::get).toList());
      if (page instanceof DictionaryVector coded) {
        assertThat(Arrays.stream(rows).filter(row -> isOutside(coded.codes()[row], coded)))
            .isEmpty();
      }
    }
  }

  private Vector readPackedPage(PackedPage packed, PageRows rows) {
    PageRuns runs = packed.readRuns(valueBuffer, new PageBuffer());
    return runs == null
        ? packed.readRows(rows, valueBuffer)
        : new RunExpander().expandRuns(runs, rows);
  }

  private static boolean isOutside(long code, DictionaryVector vector) {
    return code < 0 || code >= vector.dictionary().size();
  }
}

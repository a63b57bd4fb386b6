package dev.trivet.columnar;

import static dev.trivet.columnar.encoding.RandomColumns.toValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares packed strings with their bytes, for random patterns. */
class StringPackerTest {
  private static final int ROW_COUNT = 60;
  private static final int TRIAL_COUNT = 500;
  private static final byte[] BYTE_VALUES = {0, 1, '0', 'A', 'B', 127, -128, -1};

  private final Random random = new Random(1);

  @Test
  void packedStringsKeepTheirBytesAndHashes() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BytesVector strings = createStrings(random.nextInt(41));
      BytesVector packed = packByOwnPattern(strings);
      assertThat(hashRows(packed)).isEqualTo(hashRows(strings));
      assertThat(toValues(packed, ROW_COUNT)).isEqualTo(toValues(strings, ROW_COUNT));
    }
  }

  @Test
  void everyFormPacksAlikeAndOnlyWithinThePattern() {
    int matchCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      int length = random.nextInt(40);
      StringPattern pattern = StringPattern.find(createStrings(length), ROW_COUNT);
      PatternLayout layout = new PatternLayout(pattern);
      StringPacker packer = new StringPacker(layout);
      BytesVector strings = createStrings(Math.max(0, length + random.nextInt(-1, 2)));
      BytesVector packed = packByOwnPattern(strings);
      for (ByteStringVector form :
          List.of(strings, toDictionary(packed), packed, toDictionary(strings))) {
        long[][] words = packer.pack(form, ROW_COUNT);
        BytesVector restored = new BytesVector(new PackedStrings(layout, words, ROW_COUNT), null);
        for (int row : IntStream.range(0, ROW_COUNT).filter(i -> !strings.isNull(i)).toArray()) {
          boolean matches = matchesPattern(pattern, strings.copyValue(row));
          assertThat(Arrays.stream(words).allMatch(word -> word[row] >= 0)).isEqualTo(matches);
          if (matches) {
            assertThat(restored.copyValue(row)).isEqualTo(strings.copyValue(row));
            matchCount++;
          }
        }
      }
    }
    assertThat(matchCount).isGreaterThan(10 * TRIAL_COUNT);
  }

  @Test
  void theUnionOfDomainsPacksTheRowsOfBoth() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BytesVector first = createStrings(random.nextInt(41));
      BytesVector second = createStrings(random.nextInt(41));
      List<Bytes> values =
          toValues(second, ROW_COUNT).stream()
              .filter(Objects::nonNull)
              .map(Bytes.class::cast)
              .distinct()
              .sorted()
              .toList();
      Domain domain =
          Domain.ofPattern(true, StringPattern.find(first, ROW_COUNT))
              .union(Domain.ofValues(true, values));
      RowLayout layout =
          new RowLayout(List.of(new Field(DataType.TEXT, domain)), random.nextInt(64));
      assertThat(layout.getStringCount()).isZero();
      RowPacker packer = new RowPacker(layout);
      for (BytesVector strings : List.of(packByOwnPattern(first), second)) {
        Batch restored = new RowUnpacker(layout).unpack(packer.pack(new Batch(ROW_COUNT, strings)));
        assertThat(toValues(restored.getColumn(0), ROW_COUNT))
            .isEqualTo(toValues(strings, ROW_COUNT));
      }
    }
  }

  @Test
  void longOrWideStringsHaveNoPattern() {
    assertThat(StringPattern.find(createStrings(41), ROW_COUNT)).isNull();
    BytesVectorBuilder wide = new BytesVectorBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      byte[] value = new byte[30];
      random.nextBytes(value);
      wide.append(value);
    }
    assertThat(StringPattern.find(wide.build(), ROW_COUNT)).isNull();
  }

  /** The first row has {@code maxLength}. */
  private BytesVector createStrings(int maxLength) {
    int minLength = random.nextBoolean() ? maxLength : random.nextInt(maxLength + 1);
    int minSize = 1 + random.nextInt(BYTE_VALUES.length);
    int[] alphabetSizes =
        random.ints(maxLength, minSize, Math.min(minSize + 1, BYTE_VALUES.length) + 1).toArray();
    int firstValue = random.nextInt(2);
    BytesVectorBuilder builder = new BytesVectorBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      byte[] value = new byte[row == 0 ? maxLength : random.nextInt(minLength, maxLength + 1)];
      for (int i = 0; i < value.length; i++) {
        value[i] =
            BYTE_VALUES[(firstValue + random.nextInt(alphabetSizes[i])) % BYTE_VALUES.length];
      }
      if (row > 0 && random.nextInt(10) == 0) {
        builder.appendNull();
      } else {
        builder.append(value);
      }
    }
    return builder.build();
  }

  /** NULL rows get random words, as a decoder may leave them. */
  private BytesVector packByOwnPattern(BytesVector strings) {
    PatternLayout layout = new PatternLayout(StringPattern.find(strings, ROW_COUNT));
    long[][] words = new StringPacker(layout).pack(strings, ROW_COUNT);
    for (long[] word : words) {
      Arrays.setAll(word, row -> strings.isNull(row) ? random.nextLong() : word[row]);
    }
    return new BytesVector(new PackedStrings(layout, words, ROW_COUNT), strings.nulls());
  }

  private static DictionaryVector toDictionary(BytesVector entries) {
    long[] codes = IntStream.range(0, ROW_COUNT).asLongStream().toArray();
    return new DictionaryVector(codes, new Dictionary(entries, ROW_COUNT), entries.nulls());
  }

  private static long[] hashRows(Vector strings) {
    return new KeyHasher(List.of(DataType.TEXT), new int[] {0}).hash(new Batch(ROW_COUNT, strings));
  }

  private static boolean matchesPattern(StringPattern pattern, byte[] value) {
    return containsByte(pattern.lengths(), (byte) value.length)
        && IntStream.range(0, value.length)
            .allMatch(i -> containsByte(pattern.alphabets().get(i), value[i]));
  }

  private static boolean containsByte(Bytes alphabet, byte value) {
    return IntStream.range(0, alphabet.data().length).anyMatch(i -> alphabet.data()[i] == value);
  }
}

package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.message.Serialization;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ArrayEncodingTest {
  /** The components of {@link DataType} in the releases without type parameters. */
  private record FlatType(DataType.Kind kind, int precision, int scale) {}

  private record Sample(Vector elements, int count, BytesVector array) {}

  @ParameterizedTest
  @EnumSource(names = {"BIGINT", "TEXT"})
  void keepsTheElementsAndTheirOrder(DataType.Kind kind) {
    DataType elementType = DataType.of(kind);
    DataType type = DataType.arrayOf(elementType);
    Random random = new Random(1);
    List<Sample> samples = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      samples.add(createSample(elementType, random));
    }
    for (Sample sample : samples) {
      VectorBuilder decoded = VectorBuilder.create(elementType);
      for (ArrayReader reader = new ArrayReader(type, sample.array(), 0); reader.hasNext(); ) {
        reader.appendElement(decoded);
      }
      Sample copy = new Sample(decoded.build(), decoded.getRowCount(), sample.array());
      assertThat(compareElements(elementType, sample, copy)).isZero();
      assertThat(new ArrayReader(type, sample.array(), 0).skipElements(9))
          .isEqualTo(sample.count());
      for (Sample other : samples) {
        assertThat(Integer.signum(Keys.compare(type, sample.array(), 0, other.array(), 0)))
            .isEqualTo(Integer.signum(compareElements(elementType, sample, other)));
      }
    }
  }

  @Test
  void writesTheDocumentedBytes() {
    BytesVectorBuilder output = new BytesVectorBuilder();
    ArrayWriter writer = ArrayWriter.startRow(output);
    LongVector longs = new LongVector(new long[] {0, 256, -1, -257}, null);
    for (int row = 0; row < 4; row++) {
      writer.writeElement(longs, row);
    }
    writer.writeNull();
    writer.writeBytes(new byte[] {0, 1, 2}, 0, 3);

    assertThat(HexFormat.of().formatHex(output.build().copyValue(0)))
        .isEqualTo("80" + "820100" + "7f" + "7dfeff" + "ff" + "80010101020200");
  }

  @Test
  void serializesTypesWithoutParametersAsEarlierReleasesDo() {
    DataType decimal = DataType.decimal(12, 2);
    DataType array = DataType.arrayOf(decimal);
    byte[] flat = Serialization.toBytes(new FlatType(DataType.Kind.DECIMAL, 12, 2));

    assertThat(Serialization.toBytes(decimal)).isEqualTo(flat);
    assertThat(Serialization.fromBytes(flat, DataType.class)).isEqualTo(decimal);
    assertThat(Serialization.fromBytes(Serialization.toBytes(array), DataType.class))
        .isEqualTo(array);
  }

  private static Sample createSample(DataType elementType, Random random) {
    VectorBuilder elements = VectorBuilder.create(elementType);
    BytesVectorBuilder array = new BytesVectorBuilder();
    ArrayWriter writer = ArrayWriter.startRow(array);
    int count = random.nextInt(4);
    for (int index = 0; index < count; index++) {
      if (random.nextInt(5) == 0) {
        elements.appendNull();
      } else if (elements instanceof LongVectorBuilder longs) {
        longs.append(random.nextLong() >> Math.min(63, random.nextInt(80)));
      } else {
        byte[] value = new byte[random.nextInt(3)];
        for (int offset = 0; offset < value.length; offset++) {
          value[offset] = (byte) random.nextInt(-1, 3);
        }
        ((BytesVectorBuilder) elements).append(value);
      }
      writer.writeElement(elements.build(), index);
    }
    return new Sample(elements.build(), count, array.build());
  }

  private static int compareElements(DataType type, Sample left, Sample right) {
    for (int index = 0; index < Math.min(left.count(), right.count()); index++) {
      boolean isLeftNull = left.elements().isNull(index);
      boolean isRightNull = right.elements().isNull(index);
      int order =
          isLeftNull || isRightNull
              ? Boolean.compare(isLeftNull, isRightNull)
              : Keys.compare(type, left.elements(), index, right.elements(), index);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.count(), right.count());
  }
}

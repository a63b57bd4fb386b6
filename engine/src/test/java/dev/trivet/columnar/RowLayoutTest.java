package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowLayoutTest {
  private static final List<Bytes> NAMES = List.of(Bytes.of(""), Bytes.of("a"), Bytes.of("é"));

  @Test
  void unpackRestoresRandomRows() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<Field> fields = new ArrayList<>();
      for (int i = random.nextInt(9); i > 0; i--) {
        fields.add(createField(random));
      }
      Batch batch = createBatch(fields, random);
      RowLayout layout = new RowLayout(fields, random.nextInt(3) * 20);
      Batch restored = new RowUnpacker(layout).unpack(new RowPacker(layout).pack(batch));
      for (int i = 0; i < fields.size(); i++) {
        Vector expected = batch.getColumn(i);
        Vector actual = restored.getColumn(i);
        for (int row = 0; row < batch.rowCount(); row++) {
          assertThat(actual.isNull(row)).isEqualTo(expected.isNull(row));
          if (!expected.isNull(row)) {
            assertThat(Keys.compare(fields.get(i).type(), actual, row, expected, row)).isZero();
          }
        }
      }
    }
  }

  @Test
  void fieldsTakeOnlyTheBitsOfTheirDomains() {
    RowLayout layout =
        new RowLayout(
            List.of(
                new Field(DataType.BIGINT, Domain.ofRange(false, 1000, 1255)),
                new Field(DataType.TEXT, Domain.ofValues(true, NAMES)),
                new Field(DataType.TEXT, Domain.ANY)));
    assertThat(layout.getBitCount()).isEqualTo(8 + 2 + 1);
    assertThat(layout.getPackedTypes()).containsExactly(DataType.BIGINT, DataType.TEXT);
  }

  @Test
  void packRefusesValuesOutsideTheDomain() {
    RowPacker packer =
        new RowPacker(
            new RowLayout(List.of(new Field(DataType.BIGINT, Domain.ofRange(false, 0, 7)))));
    for (LongVector vector :
        List.of(
            new LongVector(new long[] {8}, null),
            new LongVector(new long[] {-1}, null),
            new LongVector(new long[] {0}, new boolean[] {true}))) {
      assertThatThrownBy(() -> packer.pack(new Batch(1, vector)))
          .hasMessageContaining("outside the domain");
    }
  }

  private static Field createField(Random random) {
    boolean nullable = random.nextBoolean();
    long minimum = random.nextInt();
    return switch (random.nextInt(5)) {
      case 0 -> new Field(DataType.TEXT, Domain.ofValues(nullable, NAMES));
      case 1 -> new Field(DataType.TEXT, Domain.ANY);
      case 2 -> new Field(DataType.BIGINT, Domain.ANY);
      default ->
          new Field(
              DataType.BIGINT,
              Domain.ofRange(nullable, minimum, minimum + (1L << random.nextInt(60)) - 1));
    };
  }

  private static Batch createBatch(List<Field> fields, Random random) {
    BatchBuilder builder = new BatchBuilder(Field.getTypes(fields));
    for (int row = 0; row < 20; row++) {
      for (int i = 0; i < fields.size(); i++) {
        Domain domain = fields.get(i).domain();
        if (domain.nullable() && random.nextInt(4) == 0) {
          builder.getColumn(i).appendNull();
        } else if (builder.getColumn(i) instanceof LongVectorBuilder longs) {
          longs.append(random.nextBoolean() ? domain.minimum() : domain.maximum());
        } else {
          ((BytesVectorBuilder) builder.getColumn(i)).append(NAMES.get(random.nextInt(3)).data());
        }
      }
      builder.endRow();
    }
    return builder.build();
  }
}

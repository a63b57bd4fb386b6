package dev.trivet.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/** Seeded rows: a skewed nullable key, a 64-bit value, a 13-bit value and a nullable string. */
final class TestRows {
  static final long HOT_KEY = 7;
  static final List<Field> FIELDS =
      List.of(
          new Field(DataType.BIGINT, Domain.ofRange(true, 0, 999)),
          new Field(DataType.BIGINT, Domain.ANY.withNullable(false)),
          new Field(DataType.BIGINT, Domain.ofRange(false, -4000, 4000)),
          new Field(DataType.TEXT, Domain.ANY));

  private TestRows() {}

  /** Returns batches of the first {@code columnCount} fields. */
  static List<Batch> generateBatches(int seed, int rowCount, int columnCount) {
    Random random = new Random(seed);
    List<Batch> batches = new ArrayList<>();
    for (int remaining = rowCount; remaining > 0; remaining -= batches.getLast().rowCount()) {
      BatchBuilder builder = new BatchBuilder(Field.getTypes(FIELDS));
      for (int i = 1 + random.nextInt(Math.min(remaining, 700)); i > 0; i--) {
        appendRow(builder, random);
      }
      Batch batch = builder.build();
      batches.add(new Batch(batch.rowCount(), Arrays.copyOf(batch.columns(), columnCount)));
    }
    return batches;
  }

  static BatchReader createReader(List<Batch> batches) {
    Iterator<Batch> iterator = batches.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /** Returns each row as its values, each followed by a comma. */
  static List<String> formatRows(BatchReader reader) {
    List<String> rows = new ArrayList<>();
    for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        StringJoiner values = new StringJoiner(",", "", ",");
        for (Vector column : batch.columns()) {
          values.add(formatValue(column, row));
        }
        rows.add(values.toString());
      }
    }
    return rows;
  }

  private static String formatValue(Vector column, int row) {
    if (column.isNull(row)) {
      return "NULL";
    }
    return column instanceof LongVector longs
        ? Long.toString(longs.values()[row])
        : new String(((ByteStringVector) column).copyValue(row), UTF_8);
  }

  private static void appendRow(BatchBuilder builder, Random random) {
    LongVectorBuilder keys = (LongVectorBuilder) builder.getColumn(0);
    switch (random.nextInt(10)) {
      case 0 -> keys.appendNull();
      case 1, 2, 3, 4 -> keys.append(HOT_KEY);
      default -> keys.append(random.nextInt(1000));
    }
    ((LongVectorBuilder) builder.getColumn(1)).append(random.nextLong());
    ((LongVectorBuilder) builder.getColumn(2)).append(random.nextInt(-4000, 4001));
    BytesVectorBuilder strings = (BytesVectorBuilder) builder.getColumn(3);
    if (random.nextInt(10) == 0) {
      strings.appendNull();
    } else {
      int length = random.nextInt(500) == 0 ? 20_000 : random.nextInt(12);
      strings.append(Character.toString('a' + random.nextInt(26)).repeat(length).getBytes(UTF_8));
    }
    builder.endRow();
  }
}

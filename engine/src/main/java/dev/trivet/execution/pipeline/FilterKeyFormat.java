package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.join.KeyFilterBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows in which a global runtime filter's keys are sent: the keys, then an overflow flag. If a
 * key is a string without a value list, it is replaced by zero, and the keys' hash follows.
 */
record FilterKeyFormat(List<Field> keyFields) {
  private static final Field OMITTED = new Field(DataType.BIGINT, Domain.ofRange(false, 0, 0));

  List<Field> getFields() {
    List<Field> fields = new ArrayList<>(keyFields);
    fields.replaceAll(field -> RowLayout.isPacked(field) ? field : OMITTED);
    fields.add(new Field(DataType.BOOLEAN, Domain.ofRange(false, 0, 1)));
    if (hasHash()) {
      fields.add(new Field(DataType.BIGINT, Domain.ANY.withNullable(false)));
    }
    return fields;
  }

  /** Returns the rows for {@code keys}, or one row with the flag if {@code overflows}. */
  Batch encodeKeys(Batch keys, KeyHasher hasher, boolean overflows) {
    int keyCount = keyFields.size();
    LongVector zeros = new LongVector(new long[keys.rowCount()], null);
    Vector[] columns = new Vector[keyCount + (hasHash() ? 2 : 1)];
    for (int key = 0; key < keyCount; key++) {
      columns[key] = RowLayout.isPacked(keyFields.get(key)) ? keys.getColumn(key) : zeros;
    }
    columns[keyCount] = overflows ? new LongVector(new long[] {1}, null) : zeros;
    if (hasHash()) {
      columns[keyCount + 1] = new LongVector(hasher.hash(keys), null);
    }
    return new Batch(overflows ? 1 : keys.rowCount(), columns);
  }

  /** Adds received {@code rows} to {@code builder}. */
  void decodeKeys(Batch rows, KeyFilterBuilder builder, int lane) {
    long[] flags = ((LongVector) rows.getColumn(keyFields.size())).values();
    if (Arrays.stream(flags, 0, rows.rowCount()).sum() > 0) {
      builder.abandon();
    }
    if (hasHash()) {
      builder.addHashedKeys(lane, rows, (LongVector) rows.getColumn(keyFields.size() + 1));
    } else {
      builder.addKeys(lane, rows);
    }
  }

  private boolean hasHash() {
    return !keyFields.stream().allMatch(RowLayout::isPacked);
  }
}

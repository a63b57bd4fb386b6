package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks values up in a list of constants: by bitmap if they are dense, else by binary search. */
public final class InListEvaluator implements CompiledExpression {
  private static final int MAX_BITMAP_SPAN = 1 << 16;

  private final CompiledExpression argument;
  private final DataType type;
  private final boolean listHasNull;
  private final long[] longs;
  private final byte[][] strings;
  private final long @Nullable [] bitmap;
  private final ResultBuffer buffer = new ResultBuffer();

  public InListEvaluator(CompiledExpression argument, DataType type, List<Constant> values) {
    this.argument = argument;
    this.type = type;
    List<Vector> keys =
        values.stream()
            .filter(value -> !value.isNull())
            .map(value -> Keys.normalize(type, Constants.toVector(value), 1))
            .toList();
    listHasNull = keys.size() < values.size();
    longs =
        keys.stream()
            .filter(LongVector.class::isInstance)
            .mapToLong(key -> ((LongVector) key).values()[0])
            .sorted()
            .toArray();
    strings =
        keys.stream()
            .filter(ByteStringVector.class::isInstance)
            .map(key -> ((ByteStringVector) key).copyValue(0))
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
    bitmap = createBitmap(longs);
  }

  /** Returns a bit for each offset from the smallest value, and a last, clear bit for the rest. */
  private static long @Nullable [] createBitmap(long[] sorted) {
    long span = sorted.length == 0 ? -1 : sorted[sorted.length - 1] - sorted[0];
    if (span < 0 || span >= MAX_BITMAP_SPAN) {
      return null;
    }
    long[] bits = new long[(int) (span + 1) / Long.SIZE + 1];
    for (long value : sorted) {
      int offset = (int) (value - sorted[0]);
      bits[offset / Long.SIZE] |= 1L << offset;
    }
    return bits;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Vector keys = Keys.normalize(type, argument.evaluate(batch), rowCount);
    long[] output = buffer.getValues(rowCount);
    if (keys instanceof LongVector vector && bitmap != null) {
      probeBitmap(bitmap, longs[0], vector.values(), output, rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        output[row] = contains(keys, row) ? 1 : 0;
      }
    }
    if (!listHasNull) {
      return new LongVector(output, keys.nulls());
    }
    boolean[] nulls = buffer.getNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = output[row] == 0 || keys.isNull(row);
    }
    return new LongVector(output, nulls);
  }

  private static void probeBitmap(
      long[] bits, long base, long[] values, long[] output, int rowCount) {
    long lastOffset = (long) bits.length * Long.SIZE - 1;
    for (int row = 0; row < rowCount; row++) {
      long difference = values[row] - base;
      int offset =
          (int) (Long.compareUnsigned(difference, lastOffset) < 0 ? difference : lastOffset);
      output[row] = (bits[offset >>> 6] >>> offset) & 1;
    }
  }

  private boolean contains(Vector keys, int row) {
    if (!(keys instanceof ByteStringVector vector)) {
      return Arrays.binarySearch(longs, ((LongVector) keys).values()[row]) >= 0;
    }
    int low = 0;
    int high = strings.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] entry = strings[middle];
      int order =
          Arrays.compareUnsigned(
              entry, 0, entry.length, vector.data(), vector.getStart(row), vector.getEnd(row));
      if (order == 0) {
        return true;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return false;
  }
}

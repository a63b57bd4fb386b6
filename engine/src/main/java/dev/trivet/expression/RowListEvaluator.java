package dev.trivet.expression;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Evaluates {@link RowLists#FUNCTION}. A row with NULL fields gives NULL if its other fields equal
 * those of a listed row, and otherwise false.
 */
final class RowListEvaluator implements CompiledExpression {
  private final List<DataType> types;
  private final List<CompiledExpression> operands;
  private final Batch listedRows;
  private final RowSet wholeRows;

  /** For rows with NULLs, the listed rows by each single field. Built on first use. */
  private final Map<Integer, RowSet> rowsByField = new HashMap<>();

  private final ResultBuffer buffer = new ResultBuffer();

  /** {@code operands} evaluate all arguments of {@code call} but the last. */
  RowListEvaluator(Call call, List<CompiledExpression> operands) {
    this.operands = operands;
    types = call.arguments().stream().limit(operands.size()).map(Expression::type).toList();
    listedRows = decodeRows(call, types);
    wholeRows = new RowSet(IntStream.range(0, types.size()).toArray());
  }

  /**
   * Encodes the row count, and then each column's longs, or its lengths and bytes. No value is
   * NULL.
   */
  static Constant encodeRows(List<List<Constant>> rows) {
    int valueBytes =
        rows.stream()
            .flatMap(List::stream)
            .map(Constant::bytesValue)
            .mapToInt(bytes -> bytes == null ? Long.BYTES : Integer.BYTES + bytes.data().length)
            .sum();
    ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + valueBytes).putInt(rows.size());
    for (int field = 0; field < rows.getFirst().size(); field++) {
      for (List<Constant> row : rows) {
        Bytes bytes = row.get(field).bytesValue();
        if (bytes == null) {
          output.putLong(requireNonNull(row.get(field).longValue()));
        } else {
          output.putInt(bytes.data().length).put(bytes.data());
        }
      }
    }
    return new Constant(DataType.TEXT, null, new Bytes(output.array()));
  }

  static int countRows(Call call) {
    return openRows(call).getInt();
  }

  private static ByteBuffer openRows(Call call) {
    return ByteBuffer.wrap(
        requireNonNull(((Constant) call.arguments().getLast()).bytesValue()).data());
  }

  private static Batch decodeRows(Call call, List<DataType> types) {
    ByteBuffer input = openRows(call);
    int rowCount = input.getInt();
    Vector[] columns = new Vector[types.size()];
    for (int field = 0; field < columns.length; field++) {
      if (types.get(field).isLong()) {
        long[] values = new long[rowCount];
        Arrays.setAll(values, _ -> input.getLong());
        columns[field] = new LongVector(values, null);
      } else {
        BytesVectorBuilder strings = new BytesVectorBuilder();
        for (int row = 0; row < rowCount; row++) {
          byte[] value = new byte[input.getInt()];
          input.get(value);
          strings.append(value);
        }
        columns[field] = strings.build();
      }
    }
    return new Batch(rowCount, columns);
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Vector[] fields = new Vector[operands.size()];
    Arrays.setAll(fields, field -> operands.get(field).evaluate(batch));
    Batch rows = new Batch(rowCount, fields);
    long[] output = buffer.getValues(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    long[] hashes = wholeRows.hasher.hash(rows);
    long[][] fieldHashes = new long[fields.length][];
    for (int row = 0; row < rowCount; row++) {
      int knownField = -1;
      int knownCount = 0;
      for (int field = 0; field < fields.length; field++) {
        if (!fields[field].isNull(row)) {
          knownField = field;
          knownCount++;
        }
      }
      output[row] =
          knownCount == fields.length && wholeRows.containsRow(fields, row, hashes[row]) ? 1 : 0;
      nulls[row] = knownCount == 0;
      if (knownCount > 0 && knownCount < fields.length) {
        RowSet set =
            rowsByField.computeIfAbsent(knownField, field -> new RowSet(new int[] {field}));
        if (fieldHashes[knownField] == null) {
          fieldHashes[knownField] = set.hasher.hash(rows);
        }
        nulls[row] = set.containsRow(fields, row, fieldHashes[knownField][row]);
      }
    }
    return new LongVector(output, nulls);
  }

  /** A chained hash table of the listed rows, by some of their fields. Links are a row plus one. */
  private final class RowSet {
    final KeyHasher hasher;
    private final int[] heads = new int[4 * Integer.highestOneBit(listedRows.rowCount())];
    private final int[] links = new int[listedRows.rowCount()];
    private final long[] hashes;

    RowSet(int[] fields) {
      hasher = new KeyHasher(Arrays.stream(fields).mapToObj(types::get).toList(), fields);
      hashes = hasher.hash(listedRows).clone();
      for (int row = 0; row < links.length; row++) {
        int slot = (int) hashes[row] & (heads.length - 1);
        links[row] = heads[slot];
        heads[slot] = row + 1;
      }
    }

    /** Returns whether a listed row with {@code hash} equals all non-NULL fields of {@code row}. */
    boolean containsRow(Vector[] fields, int row, long hash) {
      for (int link = heads[(int) hash & (heads.length - 1)]; link > 0; link = links[link - 1]) {
        boolean isEqual = hashes[link - 1] == hash;
        for (int field = 0; field < fields.length && isEqual; field++) {
          isEqual =
              fields[field].isNull(row)
                  || Keys.compare(
                          types.get(field),
                          fields[field],
                          row,
                          listedRows.getColumn(field),
                          link - 1)
                      == 0;
        }
        if (isEqual) {
          return true;
        }
      }
      return false;
    }
  }
}

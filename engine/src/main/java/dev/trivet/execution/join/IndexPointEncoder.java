package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.sort.KeyPrefixes;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.BatchSlicer;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinIndex;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the {@link IndexPoints} of one input of a join, for one thread. */
final class IndexPointEncoder {
  private final JoinIndex index;
  private final boolean isProbe;
  private final List<Expression> operands;
  private final int[] columnIndexes;
  private final @Nullable CompiledFilter filter;
  private final List<CompiledExpression> evaluators;
  private final BatchSlicer slicer;
  private final KeyHasher hasher;
  private final BatchGatherer filteredRows;
  private final BatchGatherer retriedRows;
  private int[] selection = new int[0];
  private long[] prefixes = new long[0];

  IndexPointEncoder(JoinIndex index, boolean isProbe, List<Column> input) {
    this.index = index;
    this.isProbe = isProbe;
    operands =
        Stream.<JoinIndex.Term>concat(index.keys().stream(), index.bounds().stream())
            .map(term -> isProbe ? term.probe() : term.build())
            .toList();
    Expression predicate = isProbe ? index.probeFilter() : index.buildFilter();
    List<Column> columns =
        Stream.concat(Stream.of(predicate), operands.stream())
            .flatMap(expression -> Expressions.findColumns(expression).stream())
            .distinct()
            .toList();
    columnIndexes = Column.findIndexes(columns, input);
    filter =
        predicate.equals(Constant.TRUE)
            ? null
            : ExpressionCompiler.compileFilter(predicate, columns);
    evaluators =
        operands.stream().map(operand -> ExpressionCompiler.compile(operand, columns)).toList();
    slicer = new BatchSlicer(operands, columns.size());
    hasher =
        new KeyHasher(
            index.keys().stream().map(key -> key.build().type()).toList(),
            IntStream.range(0, index.keys().size()).toArray());
    filteredRows = new BatchGatherer(columns.size());
    retriedRows = new BatchGatherer(columns.size());
  }

  /**
   * Stores the points of {@code batch} in {@code points}, from {@code offset} on.
   *
   * @param codes each row's code of the join's keys, which is negative if the row matches nothing
   */
  void encodeRows(Batch batch, long[] codes, IndexPoints points, int offset) {
    int rowCount = batch.rowCount();
    if (selection.length < rowCount) {
      selection = IntStream.range(0, Math.max(rowCount, 2 * selection.length)).toArray();
      prefixes = new long[selection.length];
    }
    encodeRange(batch.selectColumns(columnIndexes), 0, rowCount, points, offset);
    for (int row = 0; row < rowCount; row++) {
      int keyHash = index.keys().isEmpty() ? 0 : points.hashes[offset + row];
      points.hashes[offset + row] = keyHash + (int) KeyHasher.mix(codes[row]);
      points.states[offset + row] &= (byte) ~(codes[row] >> (Long.SIZE - 1));
    }
  }

  /** Bisects a range that raises a data exception, to find the rows that do. */
  private void encodeRange(Batch batch, int start, int end, IndexPoints points, int offset) {
    Arrays.fill(points.states, offset + start, offset + end, IndexPoints.EXCLUDED);
    try {
      encodeBatch(retriedRows.slice(batch, start, end), points, offset + start);
    } catch (TrivetException error) {
      if (!error.getSqlState().isDataError()) {
        throw error;
      }
      TimeSlice.checkpoint();
      if (end - start == 1) {
        points.states[offset + start] = IndexPoints.FAILED;
      } else {
        int middle = (start + end) >>> 1;
        encodeRange(batch, start, middle, points, offset);
        encodeRange(batch, middle, end, points, offset);
      }
    }
  }

  private void encodeBatch(Batch batch, IndexPoints points, int offset) {
    Batch rows =
        filter == null
            ? batch
            : filteredRows.filter(batch, selection, filter.select(batch, selection));
    for (int start = 0; start < rows.rowCount(); ) {
      Batch values = slicer.evaluateSlice(rows, start, this::evaluateOperands);
      storePoints(values, start, points, offset);
      start += values.rowCount();
    }
  }

  private Batch evaluateOperands(Batch rows) {
    Vector[] values = new Vector[evaluators.size()];
    Arrays.setAll(values, i -> evaluators.get(i).evaluate(rows));
    return new Batch(rows.rowCount(), values);
  }

  /** {@code values} has the operands of the rows in {@link #selection} from {@code start} on. */
  private void storePoints(Batch values, int start, IndexPoints points, int offset) {
    int count = values.rowCount();
    int keyCount = index.keys().size();
    for (int i = 0; i < count; i++) {
      points.states[offset + selection[start + i]] = IndexPoints.VALID;
    }
    if (keyCount > 0) {
      long[] hashes = hasher.hash(values);
      for (int i = 0; i < count; i++) {
        points.hashes[offset + selection[start + i]] = (int) hashes[i];
      }
    }
    for (int operand = 0; operand < operands.size(); operand++) {
      Vector vector = values.getColumn(operand);
      if (operand >= keyCount) {
        storeCoordinates(
            index.bounds().get(operand - keyCount),
            computePrefixes(operands.get(operand).type(), vector, count),
            start,
            count,
            operand == keyCount ? points.primary : points.secondary,
            offset);
      }
      boolean[] nulls =
          operand < keyCount && index.keys().get(operand).nullSafe() ? null : vector.nulls();
      for (int i = 0; nulls != null && i < count; i++) {
        if (nulls[i]) {
          points.states[offset + selection[start + i]] = IndexPoints.EXCLUDED;
        }
      }
    }
  }

  private long[] computePrefixes(DataType type, Vector vector, int count) {
    if (type.isOrderedLong()) {
      return ((LongVector) vector).values();
    }
    for (int row = 0; row < count; row++) {
      prefixes[row] = vector.isNull(row) ? 0 : KeyPrefixes.getPrefix(type, vector, row, 0);
    }
    return prefixes;
  }

  private void storeCoordinates(
      JoinIndex.Bound bound, long[] values, int start, int count, long[] output, int offset) {
    // The complement reverses the order without an overflow.
    long complementMask = bound.lower() ? 0 : -1;
    // Different byte strings can have the same prefix, so their bounds include it.
    long decrement = isProbe && bound.strict() && bound.probe().type().isLong() ? 1 : 0;
    for (int i = 0; i < count; i++) {
      output[offset + selection[start + i]] =
          Math.max(values[i] ^ complementMask, Long.MIN_VALUE + decrement) - decrement;
    }
  }
}

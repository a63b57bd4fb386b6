package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression for the selected rows of a batch, so that other rows raise no error. The
 * result is indexed like the batch, and only its selected rows may be read.
 */
final class Operand {
  /** Gathering and scattering cost more than a kernel on longs, above this selectivity. */
  private static final double MIN_SPECULATIVE_FRACTION = 0.25;

  private final int[] columnIndexes;
  private final CompiledExpression evaluator;
  private final boolean trivial;
  private final BatchGatherer gatherer;
  private final ResultBuffer buffer = new ResultBuffer();
  private final BytesVectorBuilder strings = new BytesVectorBuilder();
  private boolean speculative;

  Operand(Expression expression, List<Column> input) {
    List<Column> columns = List.copyOf(Expressions.findColumns(expression));
    columnIndexes = Column.findIndexes(columns, input);
    evaluator = ExpressionCompiler.compile(expression, columns);
    trivial = expression instanceof Column || expression instanceof Constant;
    gatherer = new BatchGatherer(columns.size());
    speculative = usesOnlyLongs(expression);
  }

  /** Returns whether all rows of the result are valid and cost nothing. */
  boolean isTrivial() {
    return trivial;
  }

  Vector evaluate(Batch batch, int[] selection, int count) {
    TimeSlice.checkpoint();
    Batch columns = batch.selectColumns(columnIndexes);
    int rowCount = batch.rowCount();
    if (trivial || count == rowCount) {
      return evaluator.evaluate(columns);
    }
    if (speculative && count >= rowCount * MIN_SPECULATIVE_FRACTION) {
      try {
        return evaluator.evaluate(columns);
      } catch (TrivetException _) {
        Futures.checkInterrupted();
        // The failing row may be unselected. If it is selected, it fails again below.
        speculative = false;
      }
    }
    Vector dense = evaluator.evaluate(gatherer.gather(columns, selection, count));
    boolean[] nulls = scatterNulls(dense.nulls(), selection, count, rowCount);
    return switch (dense) {
      case LongVector longs ->
          new LongVector(scatter(longs.values(), selection, count, rowCount), nulls);
      case DictionaryVector coded ->
          new DictionaryVector(
              scatter(coded.codes(), selection, count, rowCount), coded.dictionary(), nulls);
      case BytesVector flat -> scatterStrings(flat, selection, count);
    };
  }

  private static boolean usesOnlyLongs(Expression expression) {
    return expression.type().isLong()
        && Expressions.getChildren(expression).stream().allMatch(Operand::usesOnlyLongs);
  }

  private long[] scatter(long[] dense, int[] selection, int count, int rowCount) {
    long[] output = buffer.getValues(rowCount);
    for (int i = 0; i < count; i++) {
      output[selection[i]] = dense[i];
    }
    return output;
  }

  private boolean @Nullable [] scatterNulls(
      boolean @Nullable [] dense, int[] selection, int count, int rowCount) {
    if (dense == null) {
      return null;
    }
    boolean[] output = buffer.getNulls(rowCount);
    for (int i = 0; i < count; i++) {
      output[selection[i]] = dense[i];
    }
    return output;
  }

  private Vector scatterStrings(BytesVector dense, int[] selection, int count) {
    strings.clear();
    for (int i = 0; i < count; i++) {
      while (strings.getRowCount() < selection[i]) {
        strings.appendNull();
      }
      strings.appendRow(dense, i);
    }
    return strings.build();
  }
}

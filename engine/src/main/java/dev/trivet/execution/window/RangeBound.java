package dev.trivet.execution.window;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.Functions;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code RANGE} bound with an offset: where the sort key reaches the row's key plus or minus it.
 */
final class RangeBound implements FrameBound {
  private final SortKey key;
  private final int keyIndex;
  private final boolean isEnd;
  private final RowCursor cursor;
  private final DataType limitType;
  private final CompiledExpression limitExpression;
  private @Nullable Batch evaluatedBatch;
  private Vector limits = new LongVector(new long[0], null);
  private long position;

  RangeBound(Bound bound, boolean isEnd, SortedInput input) {
    this.isEnd = isEnd;
    key = input.getOrder().getFirst();
    keyIndex = key.column().findIndex(input.getColumns());
    cursor = input.openCursor();
    String operator = (bound.kind() == BoundKind.FOLLOWING) != key.descending() ? "+" : "-";
    Expression limit =
        Functions.resolve(operator, List.of(widen(key.column()), requireNonNull(bound.offset())));
    limitType = limit.type();
    limitExpression =
        limitType.isFloatingPoint()
            ? createFloatLimit(keyIndex, operator, requireNonNull(bound.offset()))
            : ExpressionCompiler.compile(limit, input.getColumns());
  }

  /** Unlike the operator, this overflows to an infinity without an error, as in PostgreSQL. */
  private static CompiledExpression createFloatLimit(
      int keyIndex, String operator, Expression.Constant offset) {
    double distance = Double.longBitsToDouble(requireNonNull(offset.longValue()));
    double addend = operator.equals("+") ? distance : -distance;
    return batch -> {
      LongVector keys = (LongVector) batch.getColumn(keyIndex);
      long[] limits = new long[batch.rowCount()];
      for (int row = 0; row < limits.length; row++) {
        limits[row] = Double.doubleToLongBits(Double.longBitsToDouble(keys.values()[row]) + addend);
      }
      return new LongVector(limits, keys.nulls());
    };
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each output batch is a new object.
  public long findPosition(CurrentRow current) {
    if (current.batch != evaluatedBatch) {
      limits = limitExpression.evaluate(current.batch);
      evaluatedBatch = current.batch;
    }
    if (limits.isNull(current.row)) {
      return isEnd ? current.peerEnd : current.peerStart;
    }
    position = Math.max(position, current.partitionStart);
    while (position < current.partitionEnd && isBeforeBound(current.row)) {
      position++;
    }
    return position;
  }

  /** An integer or TIME limit may lie outside its type's range, which is no error in PostgreSQL. */
  private static Expression widen(Expression key) {
    if (key.type().kind() == Kind.TIME) {
      // The offset is in microseconds.
      return Expressions.getPhysicalValue(key);
    }
    return key.type().isInteger()
        ? new Expression.Cast(
            key, DataType.decimal(key.type().equals(DataType.BIGINT) ? 19 : 10, 0))
        : key;
  }

  private boolean isBeforeBound(int limitRow) {
    int row = cursor.seek(position);
    Vector keys = cursor.getBatch().getColumn(keyIndex);
    if (keys.isNull(row)) {
      return key.nullsFirst();
    }
    int order = compareToLimit(keys, row, limitRow);
    return order == 0 ? isEnd : (order < 0) != key.descending();
  }

  private int compareToLimit(Vector keys, int row, int limitRow) {
    DataType type = key.column().type();
    if (type.kind() == Kind.DATE && limitType.kind() != Kind.DATE) {
      long microseconds = ((LongVector) keys).values()[row] * Interval.MICROSECONDS_PER_DAY;
      return Long.compare(microseconds, ((LongVector) limits).values()[limitRow]);
    }
    boolean haveSameForm =
        type.equals(limitType)
            || (type.isLong() && limitType.isLong() && type.scale() == limitType.scale());
    return haveSameForm
        ? Keys.compare(type, keys, row, limits, limitRow)
        : Decimals.read(type, keys, row).compareTo(Decimals.read(limitType, limits, limitRow));
  }
}

package dev.trivet.execution.window;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.plan.Column;
import dev.trivet.plan.WindowCall;
import java.util.Locale;

/** The functions that return their argument at another row. */
final class ValueFunction implements WindowFunction {
  private enum Kind {
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE
  }

  private static final long NO_ROW = -1;

  private final Kind kind;
  private final int[] argumentIndexes;
  private final RowCursor cursor;
  private final FrameBound start;
  private final FrameBound end;
  private final VectorBuilder results;

  ValueFunction(WindowCall call, SortedInput input) {
    kind = Kind.valueOf(call.function().toUpperCase(Locale.ROOT));
    argumentIndexes = Column.findIndexes(call.arguments(), input.getColumns());
    cursor = input.openCursor();
    start = FrameBound.createStart(call.frame(), input);
    end = FrameBound.createEnd(call.frame(), input);
    results = VectorBuilder.create(call.output().type());
  }

  @Override
  public void evaluateRow(CurrentRow current) {
    if (current.row == 0) {
      results.clear();
    }
    LongVector offsets =
        argumentIndexes.length > 1
            ? (LongVector) current.batch.getColumn(argumentIndexes[1])
            : null;
    if (offsets != null && offsets.isNull(current.row)) {
      results.appendNull();
      return;
    }
    long position = findPosition(current, offsets == null ? 1 : offsets.values()[current.row]);
    if (position != NO_ROW) {
      int row = cursor.seek(position);
      results.appendRow(cursor.getBatch().getColumn(argumentIndexes[0]), row);
    } else if (argumentIndexes.length > 2) {
      results.appendRow(current.batch.getColumn(argumentIndexes[2]), current.row);
    } else {
      results.appendNull();
    }
  }

  @Override
  public long getResultBytes(int row) {
    return results instanceof BytesVectorBuilder strings ? strings.getLength(row) : 0;
  }

  @Override
  public Vector getResults(int rowCount) {
    return results.build();
  }

  private long findPosition(CurrentRow current, long offset) {
    if (kind == Kind.LAG || kind == Kind.LEAD) {
      long position = current.position + (kind == Kind.LAG ? -offset : offset);
      return position >= current.partitionStart && position < current.partitionEnd
          ? position
          : NO_ROW;
    }
    if (offset <= 0) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    long frameStart = start.findPosition(current);
    long frameEnd = end.findPosition(current);
    if (frameEnd - frameStart < offset) {
      return NO_ROW;
    }
    return kind == Kind.LAST_VALUE ? frameEnd - 1 : frameStart + offset - 1;
  }
}

package dev.trivet.execution.window;

import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.Column;
import dev.trivet.plan.WindowCall;
import java.util.Locale;

/** The functions of a row's position in its partition. */
final class RankingFunction implements WindowFunction {
  private enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE
  }

  private final Kind kind;
  private final int[] argumentIndexes;
  private final LongVectorBuilder results = new LongVectorBuilder();

  /** The partition's first non-NULL argument of ntile, or 0 before it. */
  private long tileCount;

  /** The index in the partition of the row that gave {@link #tileCount}, where tile 1 starts. */
  private long firstTileIndex;

  RankingFunction(WindowCall call, SortedInput input) {
    kind = Kind.valueOf(call.function().toUpperCase(Locale.ROOT));
    argumentIndexes = Column.findIndexes(call.arguments(), input.getColumns());
  }

  @Override
  public void evaluateRow(CurrentRow current) {
    if (current.row == 0) {
      results.clear();
    }
    long index = current.position - current.partitionStart;
    long precedingCount = current.peerStart - current.partitionStart;
    long size = current.partitionEnd - current.partitionStart;
    switch (kind) {
      case ROW_NUMBER -> results.append(index + 1);
      case RANK -> results.append(precedingCount + 1);
      case DENSE_RANK -> results.append(current.peerIndex - current.firstPeerIndex + 1);
      case PERCENT_RANK -> appendRatio(precedingCount, Math.max(1, size - 1));
      case CUME_DIST -> appendRatio(current.peerEnd - current.partitionStart, size);
      case NTILE -> appendTile(current, index, size);
    }
  }

  @Override
  public Vector getResults(int rowCount) {
    return results.build();
  }

  private void appendRatio(long numerator, long denominator) {
    results.append(Double.doubleToLongBits((double) numerator / denominator));
  }

  /** Tile sizes differ by at most one row, and the larger tiles come first. */
  private void appendTile(CurrentRow current, long rowIndex, long size) {
    if (rowIndex == 0 || tileCount == 0) {
      tileCount = readTileCount(current);
      firstTileIndex = rowIndex;
    }
    if (tileCount == 0) {
      results.appendNull();
      return;
    }
    long index = rowIndex - firstTileIndex;
    long smallSize = size / tileCount;
    long largeCount = size % tileCount;
    boolean isInLargeTile = index < largeCount * (smallSize + 1);
    results.append(
        1 + (isInLargeTile ? index / (smallSize + 1) : (index - largeCount) / smallSize));
  }

  private long readTileCount(CurrentRow current) {
    LongVector counts = (LongVector) current.batch.getColumn(argumentIndexes[0]);
    if (counts.isNull(current.row)) {
      return 0;
    }
    if (counts.values()[current.row] <= 0) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
    }
    return counts.values()[current.row];
  }
}

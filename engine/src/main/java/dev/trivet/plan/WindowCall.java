package dev.trivet.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One window function, or aggregate over a frame, of a {@link PlanNode.Window}. */
public record WindowCall(
    Column output, String function, List<Column> arguments, @Nullable Column filter, Frame frame) {
  /** The rows that a function sees, relative to the current row. */
  public record Frame(FrameUnit unit, Bound start, Bound end) {
    public boolean coversPartition() {
      return start.kind == BoundKind.UNBOUNDED_PRECEDING
          && end.kind == BoundKind.UNBOUNDED_FOLLOWING;
    }
  }

  /** How offsets are counted. */
  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  /**
   * One end of a frame.
   *
   * @param offset for PRECEDING and FOLLOWING: a BIGINT count under ROWS and GROUPS, and under
   *     RANGE the distance in the sort key
   */
  public record Bound(BoundKind kind, Expression.@Nullable Constant offset) {}

  /** The kinds of frame bound. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}

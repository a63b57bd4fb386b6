package dev.trivet.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One window function, or aggregate over a frame, of a {@link PlanNode.Window}. */
public record WindowCall(
    Column output, String function, List<Column> arguments, @Nullable Column filter, Frame frame) {
  /**
   * The rows that a function sees, relative to the current row.
   *
   * @param tieKeyCount the number of the window's last sort keys that order the rows within a group
   *     of peers without dividing it. It is the same for all calls of a window.
   */
  public record Frame(FrameUnit unit, Bound start, Bound end, int tieKeyCount) {
    public Frame(FrameUnit unit, Bound start, Bound end) {
      this(unit, start, end, 0);
    }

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

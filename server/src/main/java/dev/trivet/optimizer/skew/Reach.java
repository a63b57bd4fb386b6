package dev.trivet.optimizer.skew;

import dev.trivet.columnar.Domain;
import dev.trivet.execution.window.WindowFunctions;
import dev.trivet.plan.Column;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How many rows before and after the current one a window call reads at most. */
record Reach(long precedingCount, long followingCount) {
  /** Beyond this, most rows would be near the end of a range. */
  private static final long MAX_ROW_COUNT = 1000;

  /** Returns null if the reach is unbounded or large. {@code domains} describes the arguments. */
  static @Nullable Reach findReach(WindowCall call, Function<Column, Domain> domains) {
    boolean isLag = call.function().equals("lag");
    if (isLag || call.function().equals("lead")) {
      Domain offsets =
          call.arguments().size() == 1
              ? Domain.ofRange(false, 1, 1)
              : domains.apply(call.arguments().get(1));
      double sign = isLag ? -1 : 1;
      return createReach(sign * (double) offsets.minimum(), sign * (double) offsets.maximum());
    }
    // The rounding of a floating-point aggregate depends on where its partition starts.
    boolean readsFrame =
        call.function().endsWith("_value")
            || (!WindowFunctions.isWindowFunction(call.function())
                && !call.output().type().isFloatingPoint());
    return readsFrame && call.frame().unit() == FrameUnit.ROWS
        ? createReach(getOffset(call.frame().start()), getOffset(call.frame().end()))
        : null;
  }

  Reach mergeReach(Reach other) {
    return new Reach(
        Math.max(precedingCount, other.precedingCount),
        Math.max(followingCount, other.followingCount));
  }

  long getRowCount() {
    return precedingCount + followingCount;
  }

  private static @Nullable Reach createReach(double firstOffset, double secondOffset) {
    double preceding = Math.max(0, -Math.min(firstOffset, secondOffset));
    double following = Math.max(0, Math.max(firstOffset, secondOffset));
    return preceding + following > MAX_ROW_COUNT
        ? null
        : new Reach((long) preceding, (long) following);
  }

  private static double getOffset(Bound bound) {
    Long distance = bound.offset() == null ? null : bound.offset().longValue();
    if (distance == null) {
      return bound.kind() == BoundKind.CURRENT_ROW ? 0 : Double.POSITIVE_INFINITY;
    }
    return bound.kind() == BoundKind.PRECEDING ? -distance.doubleValue() : distance.doubleValue();
  }
}

package dev.trivet.execution.window;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;

/**
 * The start or exclusive end of each row's frame. It never moves back, nor leaves the partition.
 */
interface FrameBound {
  long findPosition(CurrentRow current);

  static FrameBound createStart(Frame frame, SortedInput input) {
    return create(frame.unit(), frame.start(), false, input);
  }

  static FrameBound createEnd(Frame frame, SortedInput input) {
    return create(frame.unit(), frame.end(), true, input);
  }

  private static FrameBound create(FrameUnit unit, Bound bound, boolean isEnd, SortedInput input) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> current -> current.partitionStart;
      case UNBOUNDED_FOLLOWING -> current -> current.partitionEnd;
      case CURRENT_ROW -> {
        if (unit == FrameUnit.ROWS) {
          yield current -> isEnd ? current.position + 1 : current.position;
        }
        yield current -> isEnd ? current.peerEnd : current.peerStart;
      }
      case PRECEDING, FOLLOWING ->
          unit == FrameUnit.RANGE
              ? new RangeBound(bound, isEnd, input)
              : createCounted(unit, bound, isEnd, input);
    };
  }

  private static FrameBound createCounted(
      FrameUnit unit, Bound bound, boolean isEnd, SortedInput input) {
    long count =
        Math.min(requireNonNull(requireNonNull(bound.offset()).longValue()), input.getRowCount());
    long distance = (bound.kind() == BoundKind.PRECEDING ? -count : count) + (isEnd ? 1 : 0);
    if (unit == FrameUnit.ROWS) {
      return current -> current.clampToPartition(current.position + distance);
    }
    RunScanner peerGroups = input.scanPeerGroups();
    return current ->
        current.clampToPartition(peerGroups.findRunStart(current.peerIndex + distance));
  }
}

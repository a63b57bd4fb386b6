package dev.trivet.coordinator.membership;

import java.util.ArrayDeque;
import java.util.Deque;

/** Remembers the forward steps of the time of day against the monotonic clock. Thread-safe. */
final class ClockSteps {
  /** The time of day minus the monotonic time, and the monotonic time of its last reading. */
  private record Offset(long offsetMicros, long lastReadingMicros) {}

  private final long toleranceMicros;

  /** Both components ascend. */
  private final Deque<Offset> offsets = new ArrayDeque<>();

  ClockSteps(long toleranceMicros) {
    this.toleranceMicros = toleranceMicros;
  }

  synchronized void addReading(long epochMicros, long monotonicMicros) {
    long offsetMicros = epochMicros - monotonicMicros;
    long minOffsetMicros = offsetMicros;
    while (!offsets.isEmpty() && offsetMicros - offsets.getLast().offsetMicros <= toleranceMicros) {
      minOffsetMicros = Math.min(minOffsetMicros, offsets.removeLast().offsetMicros);
    }
    offsets.addLast(new Offset(minOffsetMicros, monotonicMicros));
  }

  /** Returns {@code epochMicros} without the forward steps of the last {@code periodMicros}. */
  synchronized long removeRecentSteps(long epochMicros, long monotonicMicros, long periodMicros) {
    return offsets.stream()
        .filter(offset -> monotonicMicros - offset.lastReadingMicros <= periodMicros)
        .mapToLong(offset -> monotonicMicros + offset.offsetMicros + toleranceMicros)
        .reduce(epochMicros, Math::min);
  }
}

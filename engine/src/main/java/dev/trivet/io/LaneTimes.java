package dev.trivet.io;

import java.util.EnumMap;
import java.util.Map;

/** Seconds summed over lanes, by state. {@code seconds} may omit a state without any. */
public record LaneTimes(Map<LaneState, Double> seconds) {
  public static final LaneTimes NONE = new LaneTimes(Map.of());

  public static LaneTimes of(LaneState state, double seconds) {
    return new LaneTimes(Map.of(state, seconds));
  }

  /** {@code nanos} is indexed by the ordinal of a state. */
  static LaneTimes ofNanos(double[] nanos) {
    Map<LaneState, Double> seconds = new EnumMap<>(LaneState.class);
    for (LaneState state : LaneState.values()) {
      if (nanos[state.ordinal()] > 0) {
        seconds.put(state, nanos[state.ordinal()] / 1e9);
      }
    }
    return new LaneTimes(seconds);
  }

  public double getSeconds(LaneState state) {
    return seconds.getOrDefault(state, 0.0);
  }

  public double sumSeconds() {
    return seconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  public LaneTimes add(LaneTimes other) {
    Map<LaneState, Double> sums = new EnumMap<>(LaneState.class);
    sums.putAll(seconds);
    other.seconds.forEach((state, value) -> sums.merge(state, value, Double::sum));
    return new LaneTimes(sums);
  }
}

package dev.trivet.coordinator.admission;

import dev.trivet.node.UserLimits;

/**
 * The weight and the limits of a query's user.
 *
 * @param maxMemoryFraction the part of each worker's memory that all its running queries may
 *     reserve
 */
public record UserShare(long userId, int weight, long maxRunningCount, double maxMemoryFraction) {
  static final UserShare UNLIMITED = of(UserLimits.NONE, 1);

  public static UserShare of(UserLimits limits, long workerMemoryBytes) {
    return new UserShare(
        limits.userId(),
        limits.weight(),
        limits.maxRunningCount(),
        (double) limits.maxMemoryBytes() / workerMemoryBytes);
  }
}

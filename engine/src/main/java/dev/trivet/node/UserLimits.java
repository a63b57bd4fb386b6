package dev.trivet.node;

/**
 * The share of the cluster that a query's user has. A limit that is not set is {@link #UNLIMITED}.
 *
 * @param maxRunningCount for all of the user's queries on all coordinators
 * @param maxMemoryBytes for all of the user's running queries, on each worker
 * @param maxTemporaryBytes for the temporary files of one query on one node
 * @param maxResultBytes for the encoded rows that one query returns to its client
 */
public record UserLimits(
    long userId,
    int weight,
    long maxRunningCount,
    long maxMemoryBytes,
    long maxTemporaryBytes,
    long maxResultBytes) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final UserLimits NONE =
      new UserLimits(0, 1, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED);

  /** Returns the limits of a query whose rows do not go to the client. */
  public UserLimits withoutResultLimit() {
    return new UserLimits(
        userId, weight, maxRunningCount, maxMemoryBytes, maxTemporaryBytes, UNLIMITED);
  }
}

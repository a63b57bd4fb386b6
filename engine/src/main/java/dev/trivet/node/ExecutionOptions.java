package dev.trivet.node;

import dev.trivet.columnar.Batch;
import dev.trivet.plan.RuntimeChoices;

/**
 * The session settings that change how workers run a plan.
 *
 * @param memoryBytes the size at which a query's operators spill on each worker; 0 to spill only
 *     when the worker's pool is full
 * @param sharesFairly whether the query gets an equal share of each resource in place of a rank
 * @param minDirectBlockBytes smaller exchange blocks travel in two hops; 0 for one hop only
 */
public record ExecutionOptions(
    int batchRowCount,
    long memoryBytes,
    boolean usesBufferCache,
    boolean sharesFairly,
    int minDirectBlockBytes,
    Compression exchangeCompression,
    RuntimeChoices choices,
    UserLimits limits) {
  /** Whether exchanges compress their blocks. */
  public enum Compression {
    /** If the plan is predicted to wait for its links; see journal/exchange-compression.md. */
    AUTO,
    ON,
    OFF
  }

  /**
   * About where a message's CPU time equals a second hop's link time; see
   * journal/two-hop-exchanges.md.
   */
  public static final int DEFAULT_MIN_DIRECT_BLOCK_BYTES = 4096;

  public static final ExecutionOptions DEFAULT =
      new ExecutionOptions(
          Batch.DEFAULT_ROW_COUNT,
          0,
          true,
          false,
          DEFAULT_MIN_DIRECT_BLOCK_BYTES,
          Compression.AUTO,
          RuntimeChoices.DEFAULT,
          UserLimits.NONE);

  public ExecutionOptions limitGrant(long maxGrantBytes) {
    return new ExecutionOptions(
        batchRowCount,
        Math.min(getGrantBytes(), maxGrantBytes),
        usesBufferCache,
        sharesFairly,
        minDirectBlockBytes,
        exchangeCompression,
        choices,
        limits);
  }

  public ExecutionOptions withoutResultLimit() {
    return new ExecutionOptions(
        batchRowCount,
        memoryBytes,
        usesBufferCache,
        sharesFairly,
        minDirectBlockBytes,
        exchangeCompression,
        choices,
        limits.withoutResultLimit());
  }

  public long getGrantBytes() {
    return Math.min(limits.maxMemoryBytes(), memoryBytes == 0 ? Long.MAX_VALUE : memoryBytes);
  }
}

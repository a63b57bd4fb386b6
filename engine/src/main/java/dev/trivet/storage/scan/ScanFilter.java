package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;

/** A predicate that a scan applies to pages and to rows. Only the scan's thread calls it. */
public interface ScanFilter {
  /** Returns the columns that the filter reads, as indexes into the scan's column list. */
  int[] getColumnIndexes();

  /**
   * Returns false only if no row of a page can pass. The arrays follow {@link #getColumnIndexes}
   * and bound the non-NULL values; any row may also be NULL. A column whose type is not an ordered
   * long has the whole long range. A scan asks before it reads a page and again before it decodes
   * it, so a filter may become stricter while the scan is open.
   */
  boolean mayMatch(long[] minimums, long[] maximums);

  /** Like {@link #mayMatch}, for a page that is stored in {@code bucket} of {@code bucketCount}. */
  default boolean mayMatchInBucket(int bucket, int bucketCount, long[] minimums, long[] maximums) {
    return mayMatch(minimums, maximums);
  }

  /** Returns true only if every row passes, in a page with the bounds of {@link #mayMatch}. */
  default boolean matchesAllRows(long[] minimums, long[] maximums) {
    return false;
  }

  /**
   * Writes the passing rows to {@code selection} in ascending order and returns their count. The
   * columns of the batch follow {@link #getColumnIndexes}.
   */
  int select(Batch columns, int[] selection);

  /** Returns whether a scan may skip the filter, which it does while nearly all rows pass. */
  default boolean isOptional() {
    return false;
  }

  /**
   * Returns whether equal values pass alike and no value makes the filter throw. A scan may then
   * test a run of equal values once, also if other filters have dropped its rows.
   */
  default boolean isPure() {
    return true;
  }
}

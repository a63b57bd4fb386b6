package dev.trivet.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * Partitions integer keys so that each task's keys can be numbered without gaps. A task's table of
 * dense keys is then an array, and a key that is sent to a task omits the bits that chose the task.
 *
 * <p>The keys are the digits of one code. The codes are divided into stripes, and each stripe,
 * after a pseudorandom rotation, into one range for each task. A key's <em>local key</em> is its
 * rank, from 1, among all possible keys of its task.
 */
public final class KeyStripes {
  /** The local key of a row whose key is NULL or outside its domain. */
  public static final long NO_LOCAL_KEY = 0;

  private static final double MAX_CODE_COUNT = 0x1p54;
  private static final int MAX_STRIPE_LENGTH = 1 << Character.SIZE;

  /** Rounding then changes a task's share by at most 3%. */
  private static final int MAX_MEAN_RANGE_LENGTH = 64;

  private static final int FIELD_BITS = 20;
  private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final List<Domain> domains;
  private final int[] keyIndexes;

  /**
   * For each position in a stripe, and then for invalid codes: from the low bits up, the task, the
   * length of its range, and the rank in that range.
   */
  private final long[] positionEntries;

  private long[] rowEntries = new long[0];
  private long[] localKeys = new long[0];

  /**
   * Creates the partitioning of the columns at {@code keyIndexes}, for one thread.
   *
   * @param bucketTasks gives each task the share of the keys that it has of these buckets
   * @param defaultTask the task of the rows that have no local key
   */
  public KeyStripes(List<Domain> domains, int[] keyIndexes, int[] bucketTasks, int defaultTask) {
    this.domains = domains;
    this.keyIndexes = keyIndexes;

    int[] bucketCounts = countBuckets(bucketTasks);
    int taskCount = bucketCounts.length;
    int stripeLength =
        Math.min(MAX_STRIPE_LENGTH, Integer.highestOneBit(MAX_MEAN_RANGE_LENGTH * taskCount));
    positionEntries = new long[stripeLength + 1];
    positionEntries[stripeLength] = defaultTask;
    long bucketCount = 0;
    for (int task = 0, position = 0; task < taskCount; task++) {
      bucketCount += bucketCounts[task];
      long length = bucketCount * stripeLength / bucketTasks.length - position;
      for (long rank = 1; rank <= length; rank++) {
        positionEntries[position++] = task | (length << FIELD_BITS) | (rank << (2 * FIELD_BITS));
      }
    }
  }

  /** Returns the number of key combinations in {@code domains}. */
  public static double countCodes(List<Domain> domains) {
    double count = 1;
    for (Domain domain : domains) {
      long range = domain.maximum() - domain.minimum();
      count *= range < 0 ? Double.POSITIVE_INFINITY : range + 1.0;
    }
    return count;
  }

  public static boolean supportsDomains(List<Domain> domains) {
    return countCodes(domains) <= MAX_CODE_COUNT;
  }

  /** Returns a domain of the local keys for any number of tasks, with a margin for rounding. */
  public static Domain getLocalKeyDomain(List<Domain> domains) {
    return Domain.ofRange(false, NO_LOCAL_KEY, (long) countCodes(domains) + 2 * MAX_STRIPE_LENGTH);
  }

  /**
   * Fills {@code tasks}, and returns the local keys in an array that is valid until the next call.
   */
  public long[] locateRows(Batch batch, int[] tasks) {
    int rowCount = batch.rowCount();
    if (localKeys.length < rowCount) {
      localKeys = new long[Math.max(rowCount, 2 * localKeys.length)];
      rowEntries = new long[localKeys.length];
    }
    Arrays.fill(localKeys, 0, rowCount, 0);
    long multiplier = 1;
    for (int key = 0; key < keyIndexes.length; key++) {
      LongVector column = (LongVector) batch.getColumn(keyIndexes[key]);
      Domain domain = domains.get(key);
      long range = domain.maximum() - domain.minimum();
      KeyCodes.addDigits(localKeys, column.values(), domain.minimum(), range, multiplier, rowCount);
      boolean[] nulls = column.nulls();
      if (nulls != null) {
        KeyCodes.invalidateCodes(localKeys, nulls, rowCount);
      }
      multiplier *= range + 1;
    }
    int shift = Integer.numberOfTrailingZeros(positionEntries.length - 1);
    findPositions(localKeys, shift, rowEntries, rowCount);
    lookUpEntries(positionEntries, rowEntries, tasks, rowCount);
    localizeCodes(localKeys, shift, rowEntries, rowCount);
    return localKeys;
  }

  private static int[] countBuckets(int[] bucketTasks) {
    int maxTask = 0;
    for (int task : bucketTasks) {
      maxTask = Math.max(maxTask, task);
    }
    int[] counts = new int[maxTask + 1];
    for (int task : bucketTasks) {
      counts[task]++;
    }
    return counts;
  }

  private static void findPositions(long[] codes, int shift, long[] positions, int rowCount) {
    long mask = (1L << shift) - 1;
    for (int row = 0; row < rowCount; row++) {
      long code = codes[row];
      long invalidMask = code >> (Long.SIZE - 1);
      long rotation = ((code >>> shift) * MULTIPLIER) >>> -shift;
      positions[row] = (((code + rotation) | invalidMask) & mask) - invalidMask;
    }
  }

  /** Replaces each position with its entry. The compiler vectorizes all other loops. */
  private static void lookUpEntries(long[] entries, long[] positions, int[] tasks, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long entry = entries[(int) positions[row]];
      positions[row] = entry;
      tasks[row] = (int) (entry & FIELD_MASK);
    }
  }

  private static void localizeCodes(long[] codes, int shift, long[] entries, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long length = (entries[row] >>> FIELD_BITS) & FIELD_MASK;
      codes[row] = (codes[row] >>> shift) * length + (entries[row] >>> (2 * FIELD_BITS));
    }
  }
}

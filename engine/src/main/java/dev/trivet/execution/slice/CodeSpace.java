package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyCodes;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.network.Transport;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the key combinations of one slice, and deals them to the tasks in blocks. A code's
 * <em>local index</em> is its rank among the codes of its owner.
 */
final class CodeSpace {
  /** In a sparser bitmap, the empty words cost more than sorting the keys. */
  private static final int MAX_CODES_PER_ROW = 64;

  private static final int MAX_FORCED_CODE_COUNT = 1 << 22;
  private static final int MAX_CODE_COUNT = 1 << 29;

  /** Leaves room for the blocks' rounding and for uneven shares. */
  private static final int MAX_MESSAGE_BYTES = Transport.MAX_FRAME_BYTES / 4;

  /** An owner's blocks are then whole words of a bitmap. */
  private static final int MIN_BLOCK_SHIFT = 6;

  /** Rounding then changes a task's share by a few percent. */
  private static final int MIN_BLOCKS_PER_TASK = 32;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** The keys' indexes, the least significant first. */
  private final int[] keyOrder;

  private final List<Domain> domains;
  private final int blockShift;
  private final int[] blockOwners;
  private final int[] blockRanks;
  private final int[][] blocksByTask;

  private CodeSpace(List<Domain> domains, double[] taskWeights) {
    this.domains = domains;
    // A key with few values tends to be constant in a run of rows, which then has nearby codes.
    keyOrder =
        IntStream.range(0, domains.size())
            .boxed()
            .sorted(Comparator.comparingDouble(key -> -PageRanges.countValues(domains.get(key))))
            .mapToInt(Integer::intValue)
            .toArray();
    int codeCount = (int) KeyStripes.countCodes(domains);
    int blockLength = codeCount / MIN_BLOCKS_PER_TASK / taskWeights.length;
    blockShift =
        Math.max(MIN_BLOCK_SHIFT, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(blockLength));
    blockOwners = dealBlocks(Math.ceilDiv(codeCount, 1 << blockShift), taskWeights);
    blockRanks = new int[blockOwners.length];
    int[] blockCounts = new int[taskWeights.length];
    Arrays.setAll(blockRanks, block -> blockCounts[blockOwners[block]]++);
    blocksByTask = new int[taskWeights.length][];
    Arrays.setAll(blocksByTask, task -> new int[blockCounts[task]]);
    for (int block = 0; block < blockOwners.length; block++) {
      blocksByTask[blockOwners[block]][blockRanks[block]] = block;
    }
  }

  /**
   * Returns null if the codes are too many for a slice of {@code plan}, or for a message that has
   * {@code rowBitCount} for each.
   *
   * @param keyDomains with null for a key that has no value in the slice
   * @param taskWeights each task's share of the codes, in any unit
   */
  static @Nullable CodeSpace tryCreate(
      List<@Nullable Domain> keyDomains,
      int rowBitCount,
      SlicePlan plan,
      double[] taskWeights,
      boolean isForced) {
    List<Domain> domains = keyDomains.stream().filter(Objects::nonNull).toList();
    double codeCount = KeyStripes.countCodes(domains);
    double maxCodeCount =
        isForced
            ? MAX_FORCED_CODE_COUNT
            : Math.min(
                MAX_CODE_COUNT,
                (double) MAX_CODES_PER_ROW * plan.getSliceRowCount() / taskWeights.length);
    double maxShare =
        Arrays.stream(taskWeights).max().orElseThrow() / Arrays.stream(taskWeights).sum();
    double messageBytes = codeCount * maxShare * (Integer.SIZE + rowBitCount) / Byte.SIZE;
    return domains.size() == keyDomains.size()
            && codeCount <= maxCodeCount
            && messageBytes <= MAX_MESSAGE_BYTES
        ? new CodeSpace(domains, taskWeights)
        : null;
  }

  List<Domain> getDomains() {
    return domains;
  }

  /**
   * Returns the code of all rows that have a NULL key or one outside its domain. It has no owner.
   */
  int getInvalidCode() {
    return blockOwners.length << blockShift;
  }

  int getCodeBitCount() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(getInvalidCode());
  }

  int getTaskCount() {
    return blocksByTask.length;
  }

  int getBlockShift() {
    return blockShift;
  }

  int[] getBlocks(int task) {
    return blocksByTask[task];
  }

  int countLocalCodes(int task) {
    return blocksByTask[task].length << blockShift;
  }

  int findOwner(int code) {
    return blockOwners[code >>> blockShift];
  }

  int findLocalIndex(int code) {
    return (blockRanks[code >>> blockShift] << blockShift) | (code & ((1 << blockShift) - 1));
  }

  /** Fills each array of {@code keys} for the first {@code count} of the {@code localIndexes}. */
  void decodeKeys(int task, int[] localIndexes, int count, long[][] keys) {
    int[] blocks = blocksByTask[task];
    long[] quotients = keys[keyOrder[keyOrder.length - 1]];
    for (int row = 0; row < count; row++) {
      int index = localIndexes[row];
      quotients[row] =
          ((long) blocks[index >>> blockShift] << blockShift) | (index & ((1L << blockShift) - 1));
    }
    for (int key : keyOrder) {
      long minimum = domains.get(key).minimum();
      int radix = (int) (domains.get(key).maximum() - minimum + 1);
      long[] values = keys[key];
      for (int row = 0; row < count; row++) {
        int code = (int) quotients[row];
        quotients[row] = code / radix;
        values[row] = minimum + code % radix;
      }
    }
  }

  /** Fills {@code codes} from {@code batch}, which has a column for each key. */
  void encodeKeys(Batch batch, long[] codes) {
    int rowCount = batch.rowCount();
    Arrays.fill(codes, 0, rowCount, 0);
    long multiplier = 1;
    for (int key : keyOrder) {
      LongVector column = (LongVector) batch.getColumn(key);
      Domain domain = domains.get(key);
      long range = domain.maximum() - domain.minimum();
      KeyCodes.addDigits(codes, column.values(), domain.minimum(), range, multiplier, rowCount);
      boolean[] nulls = column.nulls();
      if (nulls != null) {
        KeyCodes.invalidateCodes(codes, nulls, rowCount);
      }
      multiplier *= range + 1;
    }
    replaceNegatives(codes, getInvalidCode(), rowCount);
  }

  private static void replaceNegatives(long[] codes, long replacement, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long sign = codes[row] >> (Long.SIZE - 1);
      codes[row] = (codes[row] & ~sign) | (replacement & sign);
    }
  }

  /** Any run of blocks is then divided in about the proportions of {@code weights}. */
  private static int[] dealBlocks(int blockCount, double[] weights) {
    double[] ends = weights.clone();
    for (int task = 1; task < ends.length; task++) {
      ends[task] += ends[task - 1];
    }
    int[] owners = new int[blockCount];
    for (int block = 0; block < blockCount; block++) {
      int index = Arrays.binarySearch(ends, block * GOLDEN_RATIO % 1 * ends[ends.length - 1]);
      owners[block] = Math.min(Math.abs(index + 1), ends.length - 1);
    }
    return owners;
  }
}

package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/**
 * Reorders a large batch of flat vectors in place. It reads each column sequentially and writes to
 * one position per bucket, which stays in the CPU cache; gathering each bucket's rows would miss
 * the cache for nearly every value.
 */
final class RowPermuter {
  private long[] longScratch = new long[0];

  /**
   * Sorts the rows stably by {@code groups[row]}, and overwrites that array.
   *
   * @return each group's first position, and then the row count
   */
  int[] groupRows(Batch batch, int[] groups, int groupCount) {
    int[] starts = new int[groupCount + 1];
    for (int group : groups) {
      starts[group + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] += starts[group];
    }
    int[] positions = starts.clone();
    for (int row = 0; row < groups.length; row++) {
      groups[row] = positions[groups[row]]++;
    }
    permuteRows(batch, groups);
    return starts;
  }

  private void permuteRows(Batch batch, int[] destinations) {
    for (Vector vector : batch.columns()) {
      boolean[] nulls = vector.nulls();
      if (nulls != null) {
        permuteFlags(nulls, destinations);
      }
      if (vector instanceof LongVector longs) {
        permuteLongs(longs.values(), destinations);
      } else {
        permuteStrings((BytesVector) vector, destinations);
      }
    }
  }

  private static void permuteFlags(boolean[] flags, int[] destinations) {
    boolean[] source = flags.clone();
    for (int row = 0; row < destinations.length; row++) {
      flags[destinations[row]] = source[row];
    }
  }

  private void permuteLongs(long[] values, int[] destinations) {
    if (longScratch.length < destinations.length) {
      longScratch = new long[values.length];
    }
    long[] output = longScratch;
    for (int row = 0; row < destinations.length; row++) {
      output[destinations[row]] = values[row];
    }
    System.arraycopy(output, 0, values, 0, destinations.length);
  }

  private static void permuteStrings(BytesVector strings, int[] destinations) {
    int[] sourceOffsets = strings.offsets().clone();
    byte[] sourceData = Arrays.copyOf(strings.data(), sourceOffsets[destinations.length]);
    int[] offsets = strings.offsets();
    for (int row = 0; row < destinations.length; row++) {
      offsets[destinations[row] + 1] = sourceOffsets[row + 1] - sourceOffsets[row];
    }
    for (int row = 0; row < destinations.length; row++) {
      offsets[row + 1] += offsets[row];
    }
    for (int row = 0; row < destinations.length; row++) {
      int length = sourceOffsets[row + 1] - sourceOffsets[row];
      System.arraycopy(
          sourceData, sourceOffsets[row], strings.data(), offsets[destinations[row]], length);
    }
  }
}

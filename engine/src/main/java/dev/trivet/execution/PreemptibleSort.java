package dev.trivet.execution;

import dev.trivet.io.cpu.TimeSlice;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Sorts longs in place, in steps between which the thread yields and can be canceled. */
public final class PreemptibleSort {
  /** The JDK sorts this many in under 100 ms. */
  private static final int MAX_STEP_LENGTH = 1 << 20;

  private static final int PIVOT_SAMPLE_COUNT = 31;

  private PreemptibleSort() {}

  /** Like {@link Arrays#sort(long[], int, int)}. */
  public static void sortLongs(long[] values, int start, int end) {
    if (end - start <= MAX_STEP_LENGTH) {
      Arrays.sort(values, start, end);
      return;
    }
    long pivot = choosePivot(values, start, end);
    int lowerEnd = partitionBelow(values, start, end, pivot);
    int upperStart = lowerEnd;
    if (lowerEnd == start) {
      // The pivot is the minimum, so its duplicates are in their final positions.
      upperStart = pivot == Long.MAX_VALUE ? end : partitionBelow(values, start, end, pivot + 1);
    }
    sortLongs(values, start, lowerEnd);
    TimeSlice.checkpoint();
    sortLongs(values, upperStart, end);
  }

  private static long choosePivot(long[] values, int start, int end) {
    long[] sample = new long[PIVOT_SAMPLE_COUNT];
    Arrays.setAll(sample, _ -> values[ThreadLocalRandom.current().nextInt(start, end)]);
    Arrays.sort(sample);
    return sample[PIVOT_SAMPLE_COUNT / 2];
  }

  /** Moves the values below {@code bound} to the front, and returns their end. */
  private static int partitionBelow(long[] values, int start, int end, long bound) {
    int split = start;
    for (int index = start; index < end; ) {
      TimeSlice.checkpoint();
      for (int stepEnd = index + Math.min(MAX_STEP_LENGTH, end - index); index < stepEnd; index++) {
        long value = values[index];
        values[index] = values[split];
        values[split] = value;
        split += value < bound ? 1 : 0;
      }
    }
    return split;
  }
}

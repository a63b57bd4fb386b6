package dev.trivet.io.disk;

import java.util.Arrays;

/** The median of the last three samples: it ignores one outlier, and follows a step in two. */
public final class RecentMedian {
  private final double[] samples = new double[3];
  private int nextIndex;

  public void reset(double value) {
    Arrays.fill(samples, value);
  }

  public void addSample(double value) {
    samples[nextIndex] = value;
    nextIndex = (nextIndex + 1) % samples.length;
  }

  public double getValue() {
    double[] sorted = samples.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}

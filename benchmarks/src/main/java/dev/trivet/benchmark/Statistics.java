package dev.trivet.benchmark;

import java.util.List;

/** Summaries of non-empty lists of measurements. */
public final class Statistics {
  private Statistics() {}

  public static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  /** Returns the smallest value that at least {@code fraction} of the values do not exceed. */
  public static double computePercentile(List<Double> values, double fraction) {
    return values.stream().sorted().toList().get((int) Math.ceil(fraction * values.size()) - 1);
  }

  public static double computeGeometricMean(List<Double> values) {
    return Math.exp(values.stream().mapToDouble(Math::log).sum() / values.size());
  }
}

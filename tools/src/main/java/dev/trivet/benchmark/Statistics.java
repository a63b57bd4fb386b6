package dev.trivet.benchmark;

import java.util.List;

/** Summaries of non-empty lists of measurements. */
final class Statistics {
  private Statistics() {}

  static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  static double computeGeometricMean(List<Double> values) {
    return Math.exp(values.stream().mapToDouble(Math::log).sum() / values.size());
  }
}

package dev.trivet.coordinator.query;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Learns how much longer the workers' cores take than the cost model's constants say, from the CPU
 * time of finished queries. A worker's CPU rate counts its cores, and does not show their speed.
 */
final class CpuSpeedTracker {
  /** A median of this many outlasts a few queries with cold code or wrong row estimates. */
  private static final int SAMPLE_COUNT = 9;

  /** Fixed costs, which the model leaves out, dominate a query with less work for each worker. */
  private static final double MIN_NOMINAL_SECONDS_PER_WORKER = 0.1;

  private static final double MAX_FACTOR = 4;

  private final Deque<Double> samples =
      new ArrayDeque<>(Collections.nCopies(SAMPLE_COUNT / 2, 1.0));

  /** Records one query's CPU time, summed over {@code workerCount} workers. */
  synchronized void recordQuery(double nominalSeconds, double measuredSeconds, int workerCount) {
    if (workerCount > 0 && nominalSeconds >= MIN_NOMINAL_SECONDS_PER_WORKER * workerCount) {
      samples.addLast(Math.clamp(measuredSeconds / nominalSeconds, 1 / MAX_FACTOR, MAX_FACTOR));
      if (samples.size() > SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  /** Returns measured over nominal CPU time, rounded so that noise seldom changes a plan. */
  synchronized double getTimeFactor() {
    double median = samples.stream().sorted().toList().get(samples.size() / 2);
    return Math.rint(10 * median) / 10;
  }
}

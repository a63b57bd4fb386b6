package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.Profile;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The runs of one query on one engine. After an error or a wrong answer it runs no more. */
public final class QueryTimer {
  private final Query query;
  private final AnswerVerifier verifier;
  private final Connection connection;
  private final Supplier<Duration> cpuClock;
  private final List<Double> seconds = new ArrayList<>();
  private final List<Instant> endTimes = new ArrayList<>();
  private double firstSeconds = Double.NaN;
  private double totalCpuSeconds;
  private @Nullable String failure;

  /** {@code cpuClock} gives the CPU time of the engine's processes. */
  public QueryTimer(
      Query query, AnswerVerifier verifier, Connection connection, Supplier<Duration> cpuClock) {
    this.query = query;
    this.verifier = verifier;
    this.connection = connection;
    this.cpuClock = cpuClock;
  }

  /** Runs the query to its last row, and then verifies the answer. */
  public void run(boolean isWarmup) {
    if (failure != null) {
      return;
    }
    try {
      Duration startCpuTime = cpuClock.get();
      long startNanos = System.nanoTime();
      Answer answer = verifier.fetchAnswer(connection, query.sql());
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      firstSeconds = Double.isNaN(firstSeconds) ? elapsedSeconds : firstSeconds;
      if (!isWarmup) {
        seconds.add(elapsedSeconds);
        endTimes.add(Instant.now());
        totalCpuSeconds += cpuClock.get().minus(startCpuTime).toNanos() / 1e9;
      }
      failure =
          verifier
              .findDifference(answer)
              .map(difference -> "wrong answer: " + difference)
              .orElse(null);
    } catch (SQLException error) {
      failure = error.getSQLState() + " " + error.getMessage();
    }
  }

  public @Nullable String getFailure() {
    return failure;
  }

  double getFirstSeconds() {
    return firstSeconds;
  }

  double getLastSeconds() {
    return seconds.isEmpty() ? Double.NaN : seconds.getLast();
  }

  /** Returns the median of the timed runs. A failure counts as an infinite wait. */
  public double getMedianSeconds() {
    return failure == null ? Statistics.computeMedian(seconds) : Double.POSITIVE_INFINITY;
  }

  public double getWorstSeconds() {
    return seconds.stream().max(Double::compare).orElse(Double.NaN);
  }

  /** Returns the mean speed that {@code profile} gave the workers' cores in the timed runs. */
  double computeMeanCpuSpeed(Profile profile) {
    return IntStream.range(0, seconds.size())
        .mapToDouble(
            run ->
                profile.computeMeanCpuSpeed(
                    endTimes.get(run).minusNanos(Math.round(seconds.get(run) * 1e9)),
                    endTimes.get(run)))
        .average()
        .orElse(1);
  }

  double getMeanCpuSeconds() {
    return totalCpuSeconds / seconds.size();
  }
}

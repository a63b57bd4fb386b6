package dev.trivet.optimizer.search;

import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The candidates for one relation that no other candidate dominates. Time alone is not enough to
 * compare them: work that a disk-bound pipeline hides today can be its bottleneck after more
 * stages.
 */
final class Frontier {
  /** A candidate must be better by this factor in some dimension to be kept beside another. */
  private static final double TOLERANCE = 1.03;

  private static final int MAX_FAST_COUNT = 8;
  private static final int MAX_FRUGAL_COUNT = 3;
  private static final int MAX_EXCHANGE_SOURCE_COUNT = 3;

  private final SearchContext context;
  private final List<Entry> entries = new ArrayList<>();
  private List<Candidate> candidates = List.of();
  private List<Candidate> exchangeSources = List.of();

  /**
   * A candidate's time if it ends now, if it becomes network-bound, and if it becomes CPU-bound.
   */
  private record Entry(
      Candidate candidate,
      double seconds,
      double networkBoundSeconds,
      double cpuBoundSeconds,
      double memoryBytes) {
    boolean costsNoMoreThan(Entry other, double tolerance) {
      return seconds <= other.seconds
          && networkBoundSeconds <= other.networkBoundSeconds + (tolerance - 1) * other.seconds
          && cpuBoundSeconds <= other.cpuBoundSeconds + (tolerance - 1) * other.seconds
          && memoryBytes <= other.memoryBytes * tolerance * tolerance;
    }

    boolean dominates(Entry other) {
      return costsNoMoreThan(other, TOLERANCE)
          && candidate.distribution().subsumes(other.candidate.distribution());
    }
  }

  Frontier(SearchContext context) {
    this.context = context;
  }

  void add(Candidate candidate) {
    Cost cost = candidate.cost();
    Work open = cost.getOpenWork();
    double startSeconds =
        cost.past().getSeconds() + context.model().getEvictionSeconds(cost.getQueryPeakBytes());
    Entry entry =
        new Entry(
            candidate,
            startSeconds + open.getElapsedSeconds(),
            startSeconds + open.getNetworkSeconds(),
            startSeconds + open.cpuSeconds(),
            Math.max(cost.peakBytes(), context.getMemoryPressureBytes()));
    for (Entry kept : entries) {
      if (kept.dominates(entry)) {
        return;
      }
    }
    entries.removeIf(entry::dominates);
    entries.add(entry);
  }

  /**
   * Keeps the fastest candidates and a few that need less memory than those. Returns this frontier.
   */
  Frontier trim() {
    TimeSlice.checkpoint();
    entries.sort(Comparator.comparingDouble(Entry::seconds));
    List<Entry> kept = new ArrayList<>();
    List<Entry> sources = new ArrayList<>();
    double leastMemoryBytes = Double.POSITIVE_INFINITY;
    for (Entry entry : entries) {
      boolean isFrugal = entry.memoryBytes() < 0.8 * leastMemoryBytes;
      if (kept.size() < MAX_FAST_COUNT + (isFrugal ? MAX_FRUGAL_COUNT : 0)) {
        kept.add(entry);
        leastMemoryBytes = Math.min(leastMemoryBytes, entry.memoryBytes());
        if ((isFrugal || sources.size() < MAX_EXCHANGE_SOURCE_COUNT)
            && sources.stream().noneMatch(source -> source.costsNoMoreThan(entry, TOLERANCE))) {
          sources.add(entry);
        }
      }
    }
    entries.clear();
    entries.addAll(kept);
    candidates = kept.stream().map(Entry::candidate).toList();
    exchangeSources = sources.stream().map(Entry::candidate).toList();
    return this;
  }

  /** Returns the candidates that {@link #trim} kept, fastest first. */
  List<Candidate> getCandidates() {
    return candidates;
  }

  /**
   * Returns the candidates that are worth an exchange, which makes their partitioning irrelevant.
   */
  List<Candidate> getExchangeSources() {
    return exchangeSources;
  }

  Candidate getFastest() {
    return candidates.getFirst();
  }

  Frontier map(UnaryOperator<Candidate> mapper) {
    Frontier mapped = new Frontier(context);
    candidates.forEach(candidate -> mapped.add(mapper.apply(candidate)));
    return mapped.trim();
  }
}

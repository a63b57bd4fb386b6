package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.CacheOutcomes;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the outcomes of the result cache, and checks that a repeated query is a hit. */
final class CacheCoverage {
  /** A larger result may exceed the limit of one cache entry. */
  private static final int MAX_STORED_ROW_COUNT = 5000;

  private final Map<String, Integer> counts = new TreeMap<>();

  /** Returns a description of the failure if the second run had to be a hit, and was none. */
  synchronized Optional<String> addOutcomes(CacheOutcomes outcomes, int rowCount) {
    counts.merge(outcomes.first(), 1, Integer::sum);
    counts.merge(outcomes.second(), 1, Integer::sum);
    return outcomes.lacksHit()
            && rowCount <= MAX_STORED_ROW_COUNT
            && !outcomes.first().equals(CacheOutcomes.BYPASS)
        ? Optional.of("the cache did not answer the repeated query: " + outcomes)
        : Optional.empty();
  }

  /** Returns those of {@code hit} and {@code incremental} that no query had as its outcome. */
  synchronized List<String> findUnusedOutcomes() {
    return Stream.of(CacheOutcomes.HIT, CacheOutcomes.INCREMENTAL)
        .filter(outcome -> !counts.containsKey(outcome))
        .toList();
  }

  synchronized void printCounts(PrintStream output) {
    output.println("result cache outcomes: " + counts);
  }
}

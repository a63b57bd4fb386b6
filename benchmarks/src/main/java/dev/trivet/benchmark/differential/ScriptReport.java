package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Comparison.Kind;
import dev.trivet.benchmark.differential.ScriptShrinker.Finding;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Counts the statements of all clients, and groups their failures and refusals by kind. */
final class ScriptReport {
  private static final int EXAMPLES_PER_KIND = 2;

  private final Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
  private final Map<String, Integer> refusals = new TreeMap<>();
  private final Map<String, List<String>> failures = new TreeMap<>();
  private int nonEmptyCount;

  synchronized void countStatement(Comparison comparison) {
    counts.merge(comparison.kind(), 1, Integer::sum);
    if (comparison.kind() == Kind.REFUSED) {
      refusals.merge(comparison.actual().summarize().replaceAll("\".*\"", "_"), 1, Integer::sum);
    } else if (comparison.isEqual() && !comparison.actual().rows().isEmpty()) {
      nonEmptyCount++;
    }
  }

  /** Returns whether {@code finding} is the first of its kind. */
  synchronized boolean addFailure(long seed, Finding finding) {
    String kind = finding.comparison().getSignature() + ": " + finding.script().formatShape();
    List<String> examples = failures.computeIfAbsent(kind, _ -> new ArrayList<>());
    examples.add(
        "  seed %d: %s -- %s".formatted(seed, finding.script(), finding.comparison().detail()));
    return examples.size() == 1;
  }

  synchronized DifferentialTester.Report printSummary(PrintStream output) {
    failures.forEach(
        (kind, examples) -> {
          output.println(examples.size() + " " + kind);
          examples.stream()
              .sorted(Comparator.comparingInt(String::length))
              .limit(EXAMPLES_PER_KIND)
              .forEach(output::println);
        });
    refusals.forEach((message, count) -> output.println(count + " refused: " + message));
    int comparedCount =
        sumCounts(kind -> kind == Kind.EQUAL || kind == Kind.EQUAL_ERROR || kind.isFailure());
    int failureCount = sumCounts(Kind::isFailure);
    output.printf(
        "%s%n%d statements compared, %d returned rows, %d failed, of %d kinds%n",
        counts, comparedCount, nonEmptyCount, failureCount, failures.size());
    return new DifferentialTester.Report(comparedCount, nonEmptyCount, failureCount);
  }

  private int sumCounts(Predicate<Kind> filter) {
    return counts.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }
}

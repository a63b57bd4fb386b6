package dev.trivet.benchmark;

import dev.trivet.benchmark.ShapeResult.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the results of a {@link ShapeBenchmark} say about the planner. */
final class ShapeSummary {
  private static final double REGRET_FACTOR = 1.1;
  private static final double REGRET_SECONDS = 0.2;

  private final List<ShapeResult> results;
  private final Map<String, ShapeResult> defaults;

  ShapeSummary(List<ShapeResult> results) {
    this.results = results;
    defaults =
        results.stream()
            .filter(result -> result.variant() == ShapeVariant.DEFAULT)
            .collect(Collectors.toMap(ShapeResult::queryName, result -> result));
  }

  List<String> format() {
    List<String> lines = new ArrayList<>();
    results.stream()
        .filter(result -> result.variant() != ShapeVariant.DEFAULT)
        .collect(Collectors.groupingBy(ShapeResult::variant, TreeMap::new, Collectors.toList()))
        .forEach((variant, rows) -> lines.add(formatRatio(variant, rows)));
    lines.add(formatRegret());
    lines.add(formatPredictionError());
    return lines;
  }

  private String formatRatio(ShapeVariant variant, List<ShapeResult> rows) {
    double ratio =
        Statistics.computeGeometricMean(
            rows.stream().map(row -> row.medianSeconds() / getDefaultSeconds(row)).toList());
    boolean isBound = rows.stream().anyMatch(row -> row.outcome() == Outcome.STOPPED);
    return String.format(
        Locale.ROOT,
        "%s: %s%.2f times the default's time (geometric mean)",
        variant,
        isBound ? "at least " : "",
        ratio);
  }

  private String formatRegret() {
    int closeCount = 0;
    double worstRatio = 1;
    for (ShapeResult chosen : defaults.values()) {
      double bestSeconds =
          results.stream()
              .filter(
                  result ->
                      result.queryName().equals(chosen.queryName())
                          && result.variant().isForcedStrategy())
              .mapToDouble(ShapeResult::medianSeconds)
              .reduce(chosen.medianSeconds(), Math::min);
      closeCount += chosen.medianSeconds() <= REGRET_FACTOR * bestSeconds + REGRET_SECONDS ? 1 : 0;
      worstRatio = Math.max(worstRatio, chosen.medianSeconds() / bestSeconds);
    }
    return String.format(
        Locale.ROOT,
        "regret: %d of %d queries are within 10%% plus 0.2 s of the best forced strategy; the worst takes %.2f times as long",
        closeCount,
        defaults.size(),
        worstRatio);
  }

  private String formatPredictionError() {
    List<Double> errors =
        defaults.values().stream()
            .map(result -> Math.abs(result.predictedSeconds() / result.medianSeconds() - 1))
            .toList();
    return String.format(
        Locale.ROOT,
        "prediction: the median error is %.0f%%; %d of %d are within 50%%",
        100 * Statistics.computeMedian(errors),
        errors.stream().filter(error -> error <= 0.5).count(),
        errors.size());
  }

  private double getDefaultSeconds(ShapeResult result) {
    return defaults.getOrDefault(result.queryName(), result).medianSeconds();
  }
}

package dev.trivet.benchmark.shapes;

import dev.trivet.benchmark.Statistics;
import dev.trivet.benchmark.shapes.ShapeResult.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** What the results of a {@link ShapeBenchmark} say about the planner. */
final class ShapeSummary {
  private static final double REGRET_FACTOR = 1.1;
  private static final double REGRET_SECONDS = 0.2;

  private final List<ShapeResult> variants;
  private final Map<String, ShapeResult> defaults = new LinkedHashMap<>();

  ShapeSummary(List<ShapeResult> results) {
    variants = results.stream().filter(result -> !result.isDefault()).toList();
    results.stream()
        .filter(ShapeResult::isDefault)
        .forEach(result -> defaults.put(result.caseName(), result));
  }

  List<String> format() {
    List<String> lines = new ArrayList<>();
    variants.stream()
        .collect(
            Collectors.groupingBy(
                ShapeResult::variantName, LinkedHashMap::new, Collectors.toList()))
        .forEach((name, rows) -> lines.add(formatRatio(name, rows)));
    lines.addAll(formatRegret());
    lines.add(formatPredictionError());
    return lines;
  }

  private String formatRatio(String variantName, List<ShapeResult> rows) {
    double ratio =
        Statistics.computeGeometricMean(
            rows.stream().map(row -> row.medianSeconds() / getDefaultSeconds(row)).toList());
    boolean isBound = rows.stream().anyMatch(row -> row.outcome() == Outcome.STOPPED);
    return String.format(
        Locale.ROOT,
        "%s: %s%.2f times the default's time (geometric mean of %d)",
        variantName,
        isBound ? "at least " : "",
        ratio,
        rows.size());
  }

  /** Returns a line for each case that a forced strategy wins clearly, and the totals. */
  private List<String> formatRegret() {
    Map<String, ShapeResult> bestRivals = new LinkedHashMap<>();
    variants.stream()
        .filter(result -> ShapeVariant.FORCED_STRATEGIES.contains(result.variantName()))
        .forEach(
            result ->
                bestRivals.merge(
                    result.caseName(),
                    result,
                    (first, second) ->
                        second.medianSeconds() < first.medianSeconds() ? second : first));
    List<String> lines = new ArrayList<>();
    double worstRatio = 1;
    for (ShapeResult rival : bestRivals.values()) {
      double seconds = getDefaultSeconds(rival);
      worstRatio = Math.max(worstRatio, seconds / rival.medianSeconds());
      if (!(seconds <= REGRET_FACTOR * rival.medianSeconds() + REGRET_SECONDS)
          || Double.isInfinite(seconds)) {
        lines.add(
            String.format(
                Locale.ROOT,
                "regret in %s: %.2f s against %.2f s of %s",
                rival.caseName(),
                seconds,
                rival.medianSeconds(),
                rival.variantName()));
      }
    }
    if (!bestRivals.isEmpty()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "regret: %d of %d cases are within 10%% plus 0.2 s of the best forced strategy; the worst takes %.2f times as long",
              bestRivals.size() - lines.size(),
              bestRivals.size(),
              worstRatio));
    }
    return lines;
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
    return defaults.getOrDefault(result.caseName(), result).medianSeconds();
  }
}

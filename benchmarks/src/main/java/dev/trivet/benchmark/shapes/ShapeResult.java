package dev.trivet.benchmark.shapes;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.Locale;

/**
 * One query under one variant: a line of the report, and of the file that lets a run resume.
 *
 * @param caseName the profile, the layout and the query
 * @param boundaries each segment's join count and boundary
 */
record ShapeResult(
    String caseName,
    String variantName,
    Outcome outcome,
    double predictedSeconds,
    double medianSeconds,
    double worstSeconds,
    String boundaries) {
  static final String HEADER =
      String.format(
          "%-32s %-28s %-9s %11s %9s %9s %s",
          "case", "variant", "outcome", "predicted_s", "median_s", "worst_s", "segments");

  private static final int FIELD_COUNT = 7;

  /** How the times were obtained. */
  enum Outcome {
    MEASURED,
    /** Not run, because an earlier variant has its plan, and it has that one's times. */
    SAME_PLAN,
    /** Canceled at the cutoff, so its times are lower bounds. */
    STOPPED,
    /** An error or a wrong answer, which counts as an infinite wait. */
    FAILED
  }

  static ShapeResult parse(String line) {
    List<String> fields = List.of(line.strip().split(" +", FIELD_COUNT));
    try {
      return new ShapeResult(
          fields.get(0),
          fields.get(1),
          Outcome.valueOf(fields.get(2).toUpperCase(Locale.ROOT)),
          Double.parseDouble(fields.get(3)),
          Double.parseDouble(fields.get(4)),
          Double.parseDouble(fields.get(5)),
          fields.get(6));
    } catch (IllegalArgumentException | IndexOutOfBoundsException error) {
      throw new TrivetException(
          SqlState.BAD_COPY_FILE_FORMAT, "not a line of a shapes results file: " + line, error);
    }
  }

  String format() {
    return String.format(
        Locale.ROOT,
        "%-32s %-28s %-9s %11.2f %9.3f %9.3f %s",
        caseName,
        variantName,
        outcome.name().toLowerCase(Locale.ROOT),
        predictedSeconds,
        medianSeconds,
        worstSeconds,
        boundaries);
  }

  boolean isDefault() {
    return variantName.equals(ShapeVariant.DEFAULT.name());
  }

  /** Returns this result for {@code other}, a variant with the same plan. */
  ShapeResult copyFor(ShapeVariant other) {
    Outcome copied = outcome == Outcome.MEASURED ? Outcome.SAME_PLAN : outcome;
    return new ShapeResult(
        caseName, other.name(), copied, predictedSeconds, medianSeconds, worstSeconds, boundaries);
  }
}

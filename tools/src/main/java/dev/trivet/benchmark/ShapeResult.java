package dev.trivet.benchmark;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.Locale;

/**
 * One query under one variant: a line of the report, and of the file that lets a run resume.
 *
 * @param diskSkew the busiest worker's disk time over the mean
 */
record ShapeResult(
    String queryName,
    ShapeVariant variant,
    Outcome outcome,
    double predictedSeconds,
    double medianSeconds,
    double worstSeconds,
    double diskMegabytes,
    double networkMegabytes,
    double diskSkew,
    String boundaries) {
  static final String HEADER =
      String.format(
          "%-8s %-20s %-9s %11s %9s %9s %9s %10s %9s %s",
          "query",
          "variant",
          "outcome",
          "predicted_s",
          "median_s",
          "worst_s",
          "disk_mb",
          "network_mb",
          "disk_skew",
          "segments");

  private static final int FIELD_COUNT = 10;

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
      double[] numbers =
          fields.subList(3, FIELD_COUNT - 1).stream().mapToDouble(Double::parseDouble).toArray();
      return new ShapeResult(
          fields.get(0),
          ShapeVariant.valueOf(fields.get(1).toUpperCase(Locale.ROOT)),
          Outcome.valueOf(fields.get(2).toUpperCase(Locale.ROOT)),
          numbers[0],
          numbers[1],
          numbers[2],
          numbers[3],
          numbers[4],
          numbers[5],
          fields.get(FIELD_COUNT - 1));
    } catch (IllegalArgumentException | IndexOutOfBoundsException error) {
      throw new TrivetException(
          SqlState.BAD_COPY_FILE_FORMAT, "not a line of a shapes results file: " + line, error);
    }
  }

  String format() {
    return String.format(
        Locale.ROOT,
        "%-8s %-20s %-9s %11.2f %9.3f %9.3f %9.0f %10.0f %9.2f %s",
        queryName,
        variant,
        outcome.name().toLowerCase(Locale.ROOT),
        predictedSeconds,
        medianSeconds,
        worstSeconds,
        diskMegabytes,
        networkMegabytes,
        diskSkew,
        boundaries);
  }

  /** Returns this result for {@code other}, a variant with the same plan. */
  ShapeResult copyFor(ShapeVariant other) {
    Outcome copied = outcome == Outcome.MEASURED ? Outcome.SAME_PLAN : outcome;
    return new ShapeResult(
        queryName,
        other,
        copied,
        predictedSeconds,
        medianSeconds,
        worstSeconds,
        diskMegabytes,
        networkMegabytes,
        diskSkew,
        boundaries);
  }
}

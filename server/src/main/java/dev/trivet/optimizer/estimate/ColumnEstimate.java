package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is expected of one column's values.
 *
 * @param distinctCount the distinct non-NULL values that remain, at least 1
 * @param keySpaceSize the distinct values before filters on other columns. A join matches two
 *     random rows with the inverse of this probability.
 * @param range the expected bounds of an ordered long column; null for others, or if unknown
 * @param frequentValues by descending fraction
 * @param origin the relation whose row determines the value, or null
 */
public record ColumnEstimate(
    double distinctCount,
    double keySpaceSize,
    double nullFraction,
    @Nullable Range range,
    double averageLength,
    List<FrequentValue> frequentValues,
    @Nullable Origin origin) {
  private static final double DEFAULT_LENGTH = 10;

  /** Inclusive bounds. */
  public record Range(double minimum, double maximum) {
    /** Returns the part of this range that {@code other} covers. */
    public double getOverlapFraction(Range other) {
      double overlap = Math.min(maximum, other.maximum) - Math.max(minimum, other.minimum) + 1;
      return Math.max(0, overlap) / getLength();
    }

    /** Returns the common part of both ranges, or one value if they are disjoint. */
    Range intersect(Range other) {
      double start = Math.max(minimum, other.minimum);
      return new Range(start, Math.max(start, Math.min(maximum, other.maximum)));
    }

    boolean contains(double value) {
      return value >= minimum && value <= maximum;
    }

    double getLength() {
      return maximum - minimum + 1;
    }
  }

  /** A value and the fraction of the rows that have it. */
  public record FrequentValue(Constant value, double fraction) {}

  /**
   * A scan's column. The columns of that scan and of {@code determinedScans}, which it is joined to
   * by their unique keys, have at most {@code rowCount} distinct combinations.
   *
   * @param hotRowFraction the part of the relation's rows that have one row of the scan, because a
   *     frequent foreign key references it
   */
  public record Origin(
      ScanEstimator scan,
      Column column,
      double rowCount,
      Set<ScanEstimator> determinedScans,
      double hotRowFraction) {
    boolean determinesColumn(ColumnEstimate other) {
      return other.origin != null
          && (other.origin.scan == scan || determinedScans.contains(other.origin.scan));
    }
  }

  /** Returns the estimate of a computed column. */
  static ColumnEstimate ofDistinctCount(double distinctCount) {
    double count = Math.max(1, distinctCount);
    return new ColumnEstimate(count, count, 0, null, DEFAULT_LENGTH, List.of(), null);
  }

  /** Returns the fraction of the rows that the most frequent non-NULL value has. */
  public double getLargestFraction() {
    return Math.max(
        1 / distinctCount, frequentValues.isEmpty() ? 0 : frequentValues.getFirst().fraction());
  }

  ColumnEstimate limitDistinctCount(double limit) {
    return limit >= distinctCount
        ? this
        : new ColumnEstimate(
            Math.max(1, limit),
            keySpaceSize,
            nullFraction,
            range,
            averageLength,
            frequentValues,
            origin);
  }

  /**
   * Returns this column as the key of a table whose references lie in {@code referenced}. A
   * calendar of 200 years may serve sales of five, and a filter on the year then keeps a fifth of
   * the sales.
   */
  ColumnEstimate restrictKeySpace(Range referenced) {
    double referencedFraction = range == null ? 1 : range.getOverlapFraction(referenced);
    double size =
        Math.min(
            keySpaceSize, Math.max(distinctCount, referenced.getLength() / referencedFraction));
    return new ColumnEstimate(
        distinctCount, size, nullFraction, range, averageLength, frequentValues, origin);
  }

  /** Returns this column in a relation with {@code factor} times the rows, at least 1. */
  ColumnEstimate multiplyRows(double factor) {
    return new ColumnEstimate(
        Math.max(distinctCount, Math.min(keySpaceSize, distinctCount * factor)),
        keySpaceSize,
        nullFraction,
        range,
        averageLength,
        frequentValues,
        origin == null
            ? null
            : new Origin(
                origin.scan,
                origin.column,
                origin.rowCount * factor,
                origin.determinedScans,
                origin.hotRowFraction));
  }

  ColumnEstimate withNullFraction(double fraction) {
    return new ColumnEstimate(
        distinctCount, keySpaceSize, fraction, range, averageLength, frequentValues, origin);
  }

  /** Returns this column as a key of groups, each of which has one row. */
  ColumnEstimate withoutFrequentValues() {
    return new ColumnEstimate(
        distinctCount, keySpaceSize, nullFraction, range, averageLength, List.of(), origin);
  }

  /**
   * Returns whether no statistic describes the values, so that the distinct count is only an upper
   * bound.
   */
  boolean isComputed() {
    return origin == null && range == null;
  }

  /** Returns the estimate of a one-to-one function of this column. */
  ColumnEstimate mapValues() {
    return new ColumnEstimate(
        distinctCount,
        keySpaceSize,
        nullFraction,
        null,
        Math.max(DEFAULT_LENGTH, averageLength),
        List.of(),
        null);
  }

  ColumnEstimate withAverageLength(double length) {
    return new ColumnEstimate(
        distinctCount, keySpaceSize, nullFraction, range, length, frequentValues, origin);
  }

  /** Returns the estimate of the row numbers in partitions of {@code partitionRowCount} rows. */
  static ColumnEstimate ofRanks(double partitionRowCount) {
    return new ColumnEstimate(
        partitionRowCount,
        partitionRowCount,
        0,
        new Range(1, partitionRowCount),
        0,
        List.of(),
        null);
  }

  /** Assumes that the alternatives draw from the same values, unless they are all constants. */
  static ColumnEstimate mergeAlternatives(List<ColumnEstimate> alternatives) {
    if (alternatives.size() == 1) {
      return alternatives.getFirst();
    }
    ColumnEstimate largest =
        Collections.max(alternatives, Comparator.comparingDouble(ColumnEstimate::distinctCount));
    double distinctCount = Math.max(largest.distinctCount, alternatives.size());
    return new ColumnEstimate(
        distinctCount,
        Math.max(distinctCount, largest.keySpaceSize),
        alternatives.stream().mapToDouble(ColumnEstimate::nullFraction).max().orElseThrow(),
        null,
        largest.averageLength,
        List.of(),
        null);
  }

  /**
   * Returns the key space within the range. Filters on two tables' dates often select the same
   * range of their key.
   */
  double countKeysInRange() {
    return range == null
        ? keySpaceSize
        : Math.min(keySpaceSize, Math.max(distinctCount, range.getLength()));
  }

  /**
   * Returns this column for a join with another use of the same rows, in which every remaining
   * value has a match.
   */
  ColumnEstimate withRemainingKeys() {
    return new ColumnEstimate(
        distinctCount, distinctCount, nullFraction, range, averageLength, frequentValues, origin);
  }

  double countGroups() {
    return distinctCount + (nullFraction > 0 ? 1 : 0);
  }

  ColumnEstimate withOrigin(Origin newOrigin) {
    return new ColumnEstimate(
        distinctCount, keySpaceSize, nullFraction, range, averageLength, frequentValues, newOrigin);
  }

  ColumnEstimate mapScans(UnaryOperator<ScanEstimator> mapping) {
    return origin == null
        ? this
        : withOrigin(
            new Origin(
                mapping.apply(origin.scan),
                origin.column,
                origin.rowCount,
                origin.determinedScans.stream().map(mapping).collect(Collectors.toSet()),
                origin.hotRowFraction));
  }

  ColumnEstimate withDeterminedScans(Set<ScanEstimator> scans) {
    return origin == null
        ? this
        : withOrigin(
            new Origin(origin.scan, origin.column, origin.rowCount, scans, origin.hotRowFraction));
  }

  ColumnEstimate withHotRowFraction(double fraction) {
    return origin == null
        ? this
        : withOrigin(
            new Origin(
                origin.scan, origin.column, origin.rowCount, origin.determinedScans, fraction));
  }
}

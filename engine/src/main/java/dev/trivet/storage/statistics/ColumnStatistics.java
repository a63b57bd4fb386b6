package dev.trivet.storage.statistics;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.ObservedDomain;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What loads observed in one column.
 *
 * @param domain contains every value; it is unbounded until the workers have sealed the rows
 * @param frequentValues the most frequent values of a long column, by descending estimated count
 * @param valueBytes the total length of a byte string column's values, and otherwise 0
 * @param storedBytes the encoded size of one replica
 * @param referenceIndex the column relative to which this one is stored, so that a scan reads both
 */
public record ColumnStatistics(
    Domain domain,
    long nullCount,
    DistinctCount distinct,
    List<FrequentValue> frequentValues,
    long valueBytes,
    long storedBytes,
    @Nullable Integer referenceIndex) {
  static final int MAX_FREQUENT_VALUE_COUNT = 16;
  private static final long FREQUENT_VALUE_BYTES = 36;

  /** A value and an estimate of its row count. */
  public record FrequentValue(long value, long rowCount) {}

  /** Returns the statistics of a column without rows. */
  static ColumnStatistics createEmpty(DataType type) {
    Domain domain = ObservedDomain.createEmpty(type).domain();
    return new ColumnStatistics(domain, 0, DistinctCount.EMPTY, List.of(), 0, 0, null);
  }

  static ColumnStatistics createUnbounded(long distinctCount) {
    return new ColumnStatistics(
        Domain.ANY.withNullable(false),
        0,
        new DistinctCount(distinctCount, DistinctCount.EMPTY.sketch()),
        List.of(),
        0,
        0,
        null);
  }

  static ColumnStatistics ofNulls(DataType type, long rowCount) {
    Domain domain = createEmpty(type).domain.withNullable(rowCount > 0);
    return new ColumnStatistics(domain, rowCount, DistinctCount.EMPTY, List.of(), 0, 0, null);
  }

  /** Returns these statistics in a table whose columns had {@code oldIndexes}. */
  ColumnStatistics mapReference(List<Integer> oldIndexes) {
    int newIndex = referenceIndex == null ? -1 : oldIndexes.indexOf(referenceIndex);
    return new ColumnStatistics(
        domain,
        nullCount,
        distinct,
        frequentValues,
        valueBytes,
        storedBytes,
        newIndex < 0 ? null : newIndex);
  }

  ColumnStatistics scaleCounts(double fraction) {
    return new ColumnStatistics(
        domain,
        Math.round(nullCount * fraction),
        distinct,
        frequentValues.stream()
            .map(
                frequent ->
                    new FrequentValue(frequent.value, Math.round(frequent.rowCount * fraction)))
            .toList(),
        Math.round(valueBytes * fraction),
        Math.round(storedBytes * fraction),
        referenceIndex);
  }

  /** Returns the estimated number of distinct non-NULL values. */
  public long getDistinctCount() {
    return domain.values() != null ? domain.values().size() : distinct.estimate();
  }

  ColumnStatistics withStorage(
      ObservedDomain observed, long newStoredBytes, @Nullable Integer newReferenceIndex) {
    // Later merges tell a placeholder range by the distinct count, which a writer has supplied.
    if (observed.hasValues() && distinct.estimate() == 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the write summary has a distinct count of 0 for a column with values");
    }
    return new ColumnStatistics(
        observed.domain(),
        nullCount,
        distinct,
        frequentValues,
        valueBytes,
        newStoredBytes,
        newReferenceIndex);
  }

  ColumnStatistics merge(ColumnStatistics other) {
    Map<Long, Long> rowCounts = new TreeMap<>();
    Stream.concat(frequentValues.stream(), other.frequentValues.stream())
        .forEach(frequent -> rowCounts.merge(frequent.value, frequent.rowCount, Long::sum));
    return new ColumnStatistics(
        getObservedDomain().merge(other.getObservedDomain()).domain(),
        nullCount + other.nullCount,
        distinct.merge(other.distinct),
        selectMostFrequent(
            rowCounts.entrySet().stream()
                .map(entry -> new FrequentValue(entry.getKey(), entry.getValue()))),
        valueBytes + other.valueBytes,
        storedBytes + other.storedBytes,
        storedBytes >= other.storedBytes ? referenceIndex : other.referenceIndex);
  }

  /** Returns the heap size of the listed values, the pattern, a fine sketch and frequent values. */
  long getDetailBytes() {
    return domain.getDetailBytes() + distinct.getDetailBytes() + getFrequentValueBytes();
  }

  /** Reduces the largest part of {@link #getDetailBytes}, which must be positive. */
  ColumnStatistics coarsen() {
    boolean reducesDomain =
        domain.getDetailBytes() > Math.max(distinct.getDetailBytes(), getFrequentValueBytes());
    boolean reducesSketch = !reducesDomain && distinct.getDetailBytes() > getFrequentValueBytes();
    return new ColumnStatistics(
        reducesDomain ? domain.coarsen() : domain,
        nullCount,
        reducesSketch ? distinct.coarsen() : distinct,
        reducesDomain || reducesSketch ? frequentValues : List.of(),
        valueBytes,
        storedBytes,
        referenceIndex);
  }

  static List<FrequentValue> selectMostFrequent(Stream<FrequentValue> candidates) {
    return candidates
        .sorted(Comparator.comparingLong(FrequentValue::rowCount).reversed())
        .limit(MAX_FREQUENT_VALUE_COUNT)
        .toList();
  }

  private long getFrequentValueBytes() {
    return FREQUENT_VALUE_BYTES * frequentValues.size();
  }

  private ObservedDomain getObservedDomain() {
    return new ObservedDomain(domain, distinct.estimate() != 0);
  }
}

package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates one scan by evaluating its filter on the table's row sample. */
public final class ScanEstimator {
  /**
   * With fewer matching sample rows, the product of the conjuncts' selectivities is more precise.
   */
  private static final int MIN_MATCH_COUNT = 8;

  /**
   * Distinct counts are sketches, so a unique column's count can be a little below the row count.
   */
  public static final double MIN_UNIQUE_FRACTION = 0.93;

  private final Scan scan;
  private final Table table;
  private final Batch tableSample;
  private final Batch sample;
  private final List<Column> columns;
  private final List<Expression> conjuncts;
  private final Map<Column, ColumnEstimate> unfiltered = new HashMap<>();
  private final Map<Expression, Double> selectivities = new HashMap<>();
  private final Map<Set<Column>, Double> combinationCounts = new HashMap<>();
  private final ScanSample evaluator;

  /** The table's enforced keys, as far as the scan reads all their columns. */
  private final List<List<Column>> enforcedKeys;

  ScanEstimator(Scan scan, Table table, Batch tableSample) {
    this.scan = scan;
    this.table = table;
    this.tableSample = tableSample;
    sample =
        tableSample.selectColumns(
            scan.columns().stream().mapToInt(ScanColumn::storageIndex).toArray());
    columns = scan.columns().stream().map(ScanColumn::column).toList();
    evaluator = new ScanSample(sample, columns, isSampleComplete());
    conjuncts = Expressions.splitConjuncts(scan.filter());
    enforcedKeys =
        table.listGuaranteedKeys().stream()
            .flatMap(key -> findColumns(table.findColumnIndexes(key)).stream())
            .toList();
    scan.columns().forEach(column -> unfiltered.put(column.column(), describeStoredColumn(column)));
  }

  /** Returns an estimator of the same scan, whose rows are independent of this one's. */
  ScanEstimator createAlias() {
    return new ScanEstimator(scan, table, tableSample);
  }

  public Table getTable() {
    return table;
  }

  /**
   * Returns the enforced keys, and the single columns and the distribution key as far as the
   * statistics suggest that they are unique.
   */
  List<List<Column>> findUniqueKeys() {
    double minCount = MIN_UNIQUE_FRACTION * getTableRowCount();
    List<List<Column>> keys = new ArrayList<>(enforcedKeys);
    scan.columns().stream()
        .filter(column -> getStatistics(column).getDistinctCount() >= minCount)
        .forEach(column -> keys.add(List.of(column.column())));
    if (table.statistics().distinctKeys().estimate() >= minCount) {
      findColumns(table.layout().keyIndexes()).ifPresent(keys::add);
    }
    return keys.stream().distinct().toList();
  }

  /** Returns nothing unless the scan reads all of {@code storageIndexes}. */
  private Optional<List<Column>> findColumns(List<Integer> storageIndexes) {
    List<Column> found =
        storageIndexes.stream().map(this::findColumn).filter(Objects::nonNull).toList();
    return found.size() == storageIndexes.size() ? Optional.of(found) : Optional.empty();
  }

  /** Returns the distinct values of {@code column} in the whole table, NULL included. */
  double countTableValues(Column column) {
    return requireNonNull(unfiltered.get(column)).countGroups();
  }

  /**
   * Returns whether a key with {@code valueCount} values in the table can be unique in this scan.
   * Only a column that the filter sets to one value separates the rows of a key reliably.
   */
  boolean mayHaveUniqueKey(double valueCount) {
    double combinationCount = valueCount;
    for (Column column : columns) {
      combinationCount *=
          countListedValues(findConjunctsOn(column)) == 1 ? countTableValues(column) : 1;
    }
    return combinationCount >= MIN_UNIQUE_FRACTION * getTableRowCount();
  }

  /** Returns the stored bytes of the scan's columns in one replica. */
  public double getStoredBytes() {
    return (double)
        table.statistics().getScanBytes(scan.columns().stream().mapToInt(ScanColumn::storageIndex));
  }

  /** Returns the plan column for a table column, or null if the scan does not read it. */
  public @Nullable Column findColumn(int storageIndex) {
    return scan.columns().stream()
        .filter(column -> column.storageIndex() == storageIndex)
        .map(ScanColumn::column)
        .findFirst()
        .orElse(null);
  }

  /** Returns the fraction of the pages that the filter's conjuncts on the sort column leave. */
  public double getPageFraction() {
    Column sortColumn = findColumn(table.layout().sortIndex());
    return sortColumn == null ? 1 : multiplySelectivities(findConjunctsOn(sortColumn));
  }

  /**
   * Returns the fraction of the pages in which {@code column} has a value within {@code range}. It
   * is below 1 for the sort column, and for any column that rises with it.
   */
  public double estimatePageFraction(Column column, ColumnEstimate.Range range) {
    int sortIndex = table.layout().sortIndex();
    if (sortIndex == TableLayout.UNSORTED
        || !table.layout().getTypes().get(sortIndex).isOrderedLong()
        || !(tableSample.getColumn(sortIndex) instanceof LongVector sortKeys)
        || !(sample.getColumn(column.findIndex(columns)) instanceof LongVector keys)) {
      return 1;
    }
    LongSummaryStatistics span =
        IntStream.range(0, sample.rowCount())
            .filter(row -> !keys.isNull(row) && range.contains((double) keys.values()[row]))
            .mapToLong(row -> sortKeys.values()[row])
            .summaryStatistics();
    if (span.getCount() < MIN_MATCH_COUNT && !column.equals(findColumn(sortIndex))) {
      return 1;
    }
    return (double)
            Arrays.stream(sortKeys.values(), 0, sample.rowCount())
                .filter(key -> key >= span.getMin() && key <= span.getMax())
                .count()
        / Math.max(1, sample.rowCount());
  }

  /**
   * Returns the combinations that {@code keys} could have in the table, given how they depend on
   * each other.
   */
  double countSampledCombinations(Set<Column> keys) {
    if (enforcedKeys.stream()
        .anyMatch(
            key ->
                keys.containsAll(key)
                    && key.stream()
                        .allMatch(
                            column ->
                                requireNonNull(unfiltered.get(column)).nullFraction() == 0))) {
      return getTableRowCount();
    }
    return combinationCounts.computeIfAbsent(
        keys,
        _ -> {
          List<Double> counts =
              keys.stream().map(key -> requireNonNull(unfiltered.get(key)).countGroups()).toList();
          return Math.max(
              Collections.max(counts),
              counts.stream().reduce(1.0, (first, second) -> first * second)
                  / SampleCorrelation.computeFactor(sample, columns, List.copyOf(keys)));
        });
  }

  /** Returns the sample rows that pass the filter, with the scan's columns; all if it fails. */
  Batch getMatchingSampleRows() {
    int[] matches = evaluator.selectRows(scan.filter());
    return matches == null
        ? sample
        : new BatchGatherer(columns.size()).filter(sample, matches, matches.length);
  }

  /**
   * Returns the other outputs' ranges in the rows that pass the filter and have {@code key} in
   * {@code keyRange}.
   */
  Map<Column, ColumnEstimate.Range> findCorrelatedRanges(
      Column key, ColumnEstimate.Range keyRange) {
    Batch rows = getMatchingSampleRows();
    LongVector keys = (LongVector) rows.getColumn(key.findIndex(columns));
    int[] matches =
        IntStream.range(0, rows.rowCount())
            .filter(row -> !keys.isNull(row) && keyRange.contains((double) keys.values()[row]))
            .toArray();
    if (matches.length < MIN_MATCH_COUNT) {
      return Map.of();
    }
    Batch matchingRows = new BatchGatherer(columns.size()).filter(rows, matches, matches.length);
    Map<Column, ColumnEstimate.Range> ranges = new LinkedHashMap<>();
    for (Column column : scan.outputs()) {
      ColumnEstimate.Range stored = requireNonNull(unfiltered.get(column)).range();
      ColumnEstimate.Range range =
          stored == null || column.equals(key)
              ? null
              : evaluator.findRange(column, stored, matchingRows);
      if (range != null) {
        ranges.put(column, range);
      }
    }
    return ranges;
  }

  double countSampledValues(Expression expression) {
    return evaluator.countValues(expression);
  }

  Estimate estimate() {
    int[] matches = evaluator.selectRows(scan.filter());
    boolean isReliable =
        matches != null && (matches.length >= MIN_MATCH_COUNT || isSampleComplete());
    double selectivity = multiplySelectivities(conjuncts);
    Batch matchingRows = null;
    if (matches != null && isReliable && sample.rowCount() > 0) {
      selectivity = (double) matches.length / sample.rowCount();
      matchingRows = new BatchGatherer(columns.size()).filter(sample, matches, matches.length);
    } else if (matches != null) {
      // Even a few matches disprove a product of correlated conjuncts that is far below their
      // share.
      double rowFraction = 1.0 / Math.max(1, sample.rowCount());
      selectivity =
          Math.clamp(
              selectivity, 0.5 * matches.length * rowFraction, MIN_MATCH_COUNT * rowFraction);
    }
    double rowCount = Math.max(1, Math.min(getTableRowCount() * selectivity, countListedKeys()));
    Map<Column, ColumnEstimate> estimates = new HashMap<>();
    for (Column column : scan.outputs()) {
      estimates.put(column, describeFilteredColumn(column, rowCount, matchingRows));
    }
    return new Estimate(rowCount, getTableRowCount(), estimates);
  }

  /** Returns the fewest values that the filter lists for an enforced key, which bound the rows. */
  private double countListedKeys() {
    return enforcedKeys.stream()
        .mapToDouble(
            key ->
                key.stream()
                    .mapToDouble(column -> countListedValues(findConjunctsOn(column)))
                    .reduce(1, (first, second) -> first * second))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private ColumnEstimate describeStoredColumn(ScanColumn column) {
    ColumnStatistics statistics = getStatistics(column);
    double rowCount = getTableRowCount();
    double distinctCount =
        Math.clamp(
            enforcedKeys.contains(List.of(column.column()))
                ? rowCount - statistics.nullCount()
                : (double) statistics.getDistinctCount(),
            1,
            rowCount);
    Domain domain = column.domain();
    ColumnEstimate.Range range = null;
    if (column.column().type().isOrderedLong()) {
      range = new ColumnEstimate.Range((double) domain.minimum(), (double) domain.maximum());
      distinctCount = Math.min(distinctCount, range.maximum() - range.minimum() + 1);
    }
    List<ColumnEstimate.FrequentValue> frequentValues =
        column.column().type().isString()
            ? FrequentKeys.findFrequentStrings(
                column.column().type(),
                tableSample.getColumn(column.storageIndex()),
                tableSample.rowCount())
            : statistics.frequentValues().stream()
                .map(
                    frequent ->
                        new ColumnEstimate.FrequentValue(
                            Constant.ofLong(column.column().type(), frequent.value()),
                            frequent.rowCount() / rowCount))
                .toList();
    return new ColumnEstimate(
        distinctCount,
        distinctCount,
        statistics.nullCount() / rowCount,
        range,
        statistics.valueBytes() / rowCount,
        frequentValues,
        null);
  }

  private ColumnEstimate describeFilteredColumn(
      Column column, double rowCount, @Nullable Batch matchingRows) {
    ColumnEstimate stored = requireNonNull(unfiltered.get(column));
    List<Expression> ownConjuncts = findConjunctsOn(column);
    double ownSelectivity = multiplySelectivities(ownConjuncts);
    boolean keepsAllValues =
        ownConjuncts.stream().allMatch(Predicates.createNotNullTest(column)::equals);
    double valueFraction =
        keepsAllValues ? 1 : ownSelectivity / Math.max(ownSelectivity, 1 - stored.nullFraction());
    double keySpaceSize =
        Math.max(
            1, Math.min(stored.distinctCount() * valueFraction, countListedValues(ownConjuncts)));
    double keptFraction = Math.min(1, rowCount / (getTableRowCount() * ownSelectivity));
    double rowsPerValue = Math.max(1, getTableRowCount() / stored.distinctCount());
    double distinctCount = keySpaceSize * (1 - Math.pow(1 - keptFraction, rowsPerValue));
    ColumnEstimate.Range range = stored.range();
    if (!conjuncts.isEmpty() && matchingRows != null && isSampleComplete()) {
      distinctCount =
          ScanSample.countDistinctValues(matchingRows, column.findIndex(columns), column.type());
    }
    if (!conjuncts.isEmpty() && range != null) {
      range =
          evaluator.findRange(
              column, range, matchingRows == null ? selectByRarestConjuncts() : matchingRows);
    }
    if (range != null && rowsPerValue >= ScanSample.MIN_ROWS_PER_SAMPLED_VALUE) {
      // A filter on the day leaves few years.
      distinctCount = Math.min(distinctCount, range.getLength());
    }
    return new ColumnEstimate(
        Math.max(1, distinctCount),
        keySpaceSize,
        ownConjuncts.isEmpty() ? stored.nullFraction() : 0,
        range,
        stored.averageLength(),
        keepsAllValues ? stored.frequentValues() : List.of(),
        new ColumnEstimate.Origin(this, column, rowCount, Set.of(), 0));
  }

  private static double countListedValues(List<Expression> ownConjuncts) {
    double count = Double.POSITIVE_INFINITY;
    for (Expression conjunct : ownConjuncts) {
      if (conjunct instanceof InList(Column _, List<Constant> values)) {
        count = Math.min(count, values.size());
      } else if (conjunct instanceof Call call
          && call.function().equals("=")
          && call.arguments().stream().anyMatch(Column.class::isInstance)) {
        count = 1;
      }
    }
    return count;
  }

  /**
   * Returns the sample rows of the most selective column whose conjuncts leave enough to span a
   * range.
   */
  private Batch selectByRarestConjuncts() {
    int[] fewest = null;
    for (List<Expression> group : groupByColumns(conjuncts)) {
      int[] matches = evaluator.selectRows(Expressions.combineConjuncts(group));
      if (matches != null
          && matches.length > 1
          && (fewest == null || matches.length < fewest.length)) {
        fewest = matches;
      }
    }
    return fewest == null
        ? new Batch(0, sample.columns())
        : new BatchGatherer(columns.size()).filter(sample, fewest, fewest.length);
  }

  private double estimateConjunct(Expression conjunct) {
    int[] matches = evaluator.selectRows(conjunct);
    if (matches != null && matches.length > 0) {
      return (double) matches.length / sample.rowCount();
    }
    double guess =
        new Selectivity(column -> requireNonNull(unfiltered.get(column)), this::countSampledValues)
            .estimate(conjunct);
    double limit = matches == null ? 1 : 0.5 / Math.max(1, sample.rowCount());
    return Math.max(Math.min(guess, limit), 0.5 / getTableRowCount());
  }

  /**
   * Conjuncts on one column are correlated, like the two bounds of a range, so they are tested
   * together.
   */
  private double multiplySelectivities(List<Expression> terms) {

    double product = 1;
    for (List<Expression> group : groupByColumns(terms)) {
      product *=
          selectivities.computeIfAbsent(
              Expressions.combineConjuncts(group), this::estimateConjunct);
    }
    return product;
  }

  private static Collection<List<Expression>> groupByColumns(List<Expression> terms) {
    return terms.stream()
        .collect(
            Collectors.groupingBy(
                Expressions::findColumns, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private List<Expression> findConjunctsOn(Column column) {
    return conjuncts.stream()
        .filter(conjunct -> Expressions.findColumns(conjunct).equals(Set.of(column)))
        .toList();
  }

  private boolean isSampleComplete() {
    return sample.rowCount() >= table.statistics().rowCount();
  }

  private double getTableRowCount() {
    return (double) Math.max(1, table.statistics().rowCount());
  }

  private ColumnStatistics getStatistics(ScanColumn column) {
    return table.statistics().columns().get(column.storageIndex());
  }
}

package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.Futures;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frequent values of a join key of any types and columns, in the row sample of the table
 * that supplies it. A wrong result costs time only, since both sides route by the same hashes.
 */
public final class FrequentKeys {
  /** With fewer sample rows, a key may be frequent by chance. */
  private static final int MIN_SAMPLE_ROW_COUNT = 6;

  /** The {@link KeyHasher} hash of a key's value, and the fraction of the rows that have it. */
  public record FrequentKey(long hash, double fraction) {}

  private record Request(List<Expression> keys, boolean nullSafe) {}

  private final Estimator estimator;
  private final Map<Request, List<FrequentKey>> results = new HashMap<>();

  FrequentKeys(Estimator estimator) {
    this.estimator = estimator;
  }

  /**
   * Returns the frequent values of {@code keys} in the join of the inputs in {@code mask}, most
   * frequent first. Unless {@code nullSafe}, values with a NULL are left out.
   */
  public List<FrequentKey> find(
      JoinEstimator joins, long mask, List<Expression> keys, boolean nullSafe) {
    // A load's sketch sees all rows, so it also knows keys that are too rare for the sample.
    List<ColumnEstimate.FrequentValue> sketched =
        keys.size() == 1 && keys.getFirst() instanceof Column key && key.type().isLong()
            ? joins.describe(key).frequentValues()
            : List.of();
    if (!sketched.isEmpty()) {
      return results.computeIfAbsent(
          new Request(keys, nullSafe), _ -> hashValues(keys.getFirst(), sketched));
    }
    JoinGraph graph = joins.getGraph();
    long largestInput = 0;
    List<Expression> inputKeys = List.of();
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      long input = Long.lowestOneBit(rest);
      List<Expression> mapped = mapToInput(graph, keys, input);
      if (mapped != null
          && (largestInput == 0
              || joins.estimateRowCount(input) > joins.estimateRowCount(largestInput))) {
        largestInput = input;
        inputKeys = mapped;
      }
    }
    return largestInput == 0
        ? List.of()
        : findInSource(graph.getNodes(largestInput).getFirst(), inputKeys, nullSafe);
  }

  /**
   * Follows {@code keys} to the scan that supplies them, through the operators that keep
   * duplicates.
   */
  private List<FrequentKey> findInSource(PlanNode node, List<Expression> keys, boolean nullSafe) {
    return switch (node) {
      case Scan scan ->
          results.computeIfAbsent(new Request(keys, nullSafe), key -> sampleKeys(scan, key));
      case Project project ->
          findInSource(
              project.input(),
              PlanNodes.substituteAll(
                  keys, PlanNodes.mapByIndex(project.outputs(), project.expressions())),
              nullSafe);
      case Union union -> {
        PlanNode largest =
            Collections.max(
                union.children(),
                Comparator.comparingDouble(child -> estimator.estimate(child).rowCount()));
        yield findInSource(
            largest,
            PlanNodes.substituteAll(keys, PlanNodes.mapByIndex(union.outputs(), largest.outputs())),
            nullSafe);
      }
      case Filter _, Window _, Shared _, Join _ ->
          node.children().stream()
              .filter(child -> child.outputs().containsAll(PlanNodes.findColumns(keys)))
              .findFirst()
              .map(child -> findInSource(child, keys, nullSafe))
              .orElse(List.of());
      default -> List.of();
    };
  }

  /** Returns expressions over one input that equal {@code keys}, or null if it has none. */
  private static @Nullable List<Expression> mapToInput(
      JoinGraph graph, List<Expression> keys, long input) {
    List<Expression> mapped = null;
    for (Expression key : keys) {
      Expression equal =
          key instanceof Column column
              ? graph.findEqualColumn(column, input)
              : graph.getMask(Expressions.findColumns(key)) == input ? key : null;
      if (equal == null) {
        return null;
      }
      mapped = mapped == null ? new ArrayList<>() : mapped;
      mapped.add(equal);
    }
    return mapped;
  }

  private static List<FrequentKey> hashValues(
      Expression key, List<ColumnEstimate.FrequentValue> frequentValues) {
    long[] values =
        frequentValues.stream()
            .mapToLong(frequent -> requireNonNull(frequent.value().longValue()))
            .toArray();
    long[] hashes = hashKeys(List.of(key), new Batch(values.length, new LongVector(values, null)));
    return IntStream.range(0, values.length)
        .mapToObj(index -> new FrequentKey(hashes[index], frequentValues.get(index).fraction()))
        .toList();
  }

  private List<FrequentKey> sampleKeys(Scan scan, Request request) {
    List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
    Batch rows = estimator.getScanEstimator(scan).getMatchingSampleRows();
    if (rows.rowCount() == 0
        || request.keys.stream()
            .anyMatch(
                key ->
                    ExpressionProperties.isVolatile(key)
                        || !columns.containsAll(Expressions.findColumns(key)))) {
      return List.of();
    }
    try {
      Vector[] values =
          request.keys.stream()
              .map(key -> ExpressionCompiler.evaluateSample(key, columns, rows))
              .toArray(Vector[]::new);
      return countKeys(request, new Batch(rows.rowCount(), values));
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      // An earlier join may keep the failing rows from the key's expression.
      return List.of();
    }
  }

  private static List<FrequentKey> countKeys(Request request, Batch values) {
    long[] hashes = hashKeys(request.keys, values);
    Map<Long, Integer> rowCounts = new HashMap<>();
    IntStream.range(0, values.rowCount())
        .filter(
            row ->
                request.nullSafe
                    || Arrays.stream(values.columns()).noneMatch(column -> column.isNull(row)))
        .forEach(row -> rowCounts.merge(hashes[row], 1, Integer::sum));
    return rowCounts.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_SAMPLE_ROW_COUNT)
        .map(
            entry -> new FrequentKey(entry.getKey(), (double) entry.getValue() / values.rowCount()))
        .sorted(Comparator.comparingDouble(FrequentKey::fraction).reversed())
        .toList();
  }

  /**
   * Returns the frequent values in the sample of a string column, for which loads keep no sketch.
   */
  static List<ColumnEstimate.FrequentValue> findFrequentStrings(
      DataType type, Vector sample, int rowCount) {
    return IntStream.range(0, rowCount)
        .filter(row -> !sample.isNull(row))
        .boxed()
        .collect(
            Collectors.groupingBy(
                row -> Constants.fromVector(type, sample, row),
                LinkedHashMap::new,
                Collectors.counting()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() >= MIN_SAMPLE_ROW_COUNT)
        .map(
            entry ->
                new ColumnEstimate.FrequentValue(
                    entry.getKey(), (double) entry.getValue() / rowCount))
        .sorted(Comparator.comparingDouble(ColumnEstimate.FrequentValue::fraction).reversed())
        .toList();
  }

  private static long[] hashKeys(List<Expression> keys, Batch values) {
    return new KeyHasher(
            keys.stream().map(Expression::type).toList(), IntStream.range(0, keys.size()).toArray())
        .hash(values);
  }
}

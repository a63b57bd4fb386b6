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
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** The inputs in {@code mask} supply a key with {@code frequentKeys}. */
  private record Source(long mask, Supplier<List<FrequentKey>> frequentKeys) {}

  private record GraphRequest(JoinEstimator joins, Request request) {}

  private final Estimator estimator;
  private final Map<GraphRequest, List<Source>> sources = new HashMap<>();
  private final Map<Source, List<FrequentKey>> sourceResults = new HashMap<>();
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
    GraphRequest request = new GraphRequest(joins, new Request(keys, nullSafe));
    for (Source source :
        sources.computeIfAbsent(request, _ -> listSources(joins, request.request))) {
      if ((source.mask & mask) != 0) {
        return sourceResults.computeIfAbsent(source, _ -> source.frequentKeys.get());
      }
    }
    return List.of();
  }

  /** Returns the inputs that have all keys of {@code request}, largest first. */
  private List<Source> listSources(JoinEstimator joins, Request request) {
    JoinGraph graph = joins.getGraph();
    List<Expression> keys = request.keys;
    // A load's sketch sees all rows, so it also knows keys that are too rare for the sample.
    List<ColumnEstimate.FrequentValue> sketched =
        keys.size() == 1 && keys.getFirst() instanceof Column key && key.type().isLong()
            ? joins.describe(key).frequentValues()
            : List.of();
    if (!sketched.isEmpty()) {
      return List.of(new Source(graph.getFullMask(), () -> hashValues(keys.getFirst(), sketched)));
    }
    List<Source> found = new ArrayList<>();
    for (int index = 0; index < graph.inputs().size(); index++) {
      PlanNode input = graph.inputs().get(index).node();
      List<Expression> inputKeys = mapToInput(graph, keys, 1L << index);
      if (inputKeys != null) {
        found.add(new Source(1L << index, () -> findInSource(input, inputKeys, request.nullSafe)));
      }
    }
    found.sort(Comparator.comparingDouble(source -> -joins.estimateRowCount(source.mask)));
    return found;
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
      case Shared shared ->
          findInSource(
              shared.input(),
              PlanNodes.substituteAll(
                  keys, PlanNodes.mapByIndex(shared.outputs(), shared.input().outputs())),
              nullSafe);
      case Filter _, Window _, Join _ ->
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
    int[] counts = SampleCounts.countOccurrences(hashes, values.rowCount());
    return findFrequentRows(counts)
        .filter(
            row ->
                request.nullSafe
                    || Arrays.stream(values.columns()).noneMatch(column -> column.isNull(row)))
        .map(row -> new FrequentKey(hashes[row], (double) counts[row] / values.rowCount()))
        .toList();
  }

  /**
   * Returns the frequent values in the sample of a string column, for which loads keep no sketch.
   */
  static List<ColumnEstimate.FrequentValue> findFrequentStrings(
      DataType type, Vector sample, int rowCount) {
    long[] hashes = new KeyHasher(List.of(type), new int[] {0}).hash(new Batch(rowCount, sample));
    int[] counts = SampleCounts.countOccurrences(hashes, rowCount);
    return findFrequentRows(counts)
        .filter(row -> !sample.isNull(row))
        .map(
            row ->
                new ColumnEstimate.FrequentValue(
                    Constants.fromVector(type, sample, row), (double) counts[row] / rowCount))
        .toList();
  }

  /** Returns the first sample row of each frequent value, most frequent first. */
  private static Stream<Integer> findFrequentRows(int[] counts) {
    List<Integer> rows = new ArrayList<>();
    for (int row = 0; row < counts.length; row++) {
      if (counts[row] >= MIN_SAMPLE_ROW_COUNT) {
        rows.add(row);
      }
    }
    return rows.stream().sorted(Comparator.comparingInt(row -> -counts[row]));
  }

  private static long[] hashKeys(List<Expression> keys, Batch values) {
    return new KeyHasher(
            keys.stream().map(Expression::type).toList(), IntStream.range(0, keys.size()).toArray())
        .hash(values);
  }
}

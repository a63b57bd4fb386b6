package dev.trivet.optimizer.estimate;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The session's factors and a run's corrections, for the input sets of one join graph. The error of
 * a set is assumed to carry over to every set that includes it.
 */
final class JoinCorrections {
  /** Replaces the estimate of the set {@code mask}, whose last join is between {@code keyMask}. */
  private record Change(long mask, long keyMask, DoubleUnaryOperator rowCount) {}

  private record Factor(long mask, double value) {}

  private final JoinGraph graph;
  private final List<Change> changes = new ArrayList<>();
  private final List<Factor> factors = new ArrayList<>();
  private final Set<Long> measuredMasks = new HashSet<>();

  JoinCorrections(
      JoinGraph graph, List<RowCountFactor> settings, Collection<RowCountCorrection> corrections) {
    this.graph = graph;
    for (RowCountFactor setting : settings) {
      long mask = findMask(setting.tableNames(), (name, bit) -> scansTable(bit, name));
      addChange(mask, mask, rowCount -> rowCount * setting.factor());
    }
    corrections.stream()
        .sorted(Comparator.comparingInt(correction -> correction.inputs().size()))
        .forEach(this::addCorrection);
  }

  /** Returns the estimates of the single inputs, corrected. */
  List<Estimate> correctInputs(List<Estimate> inputs) {
    List<Estimate> corrected = new ArrayList<>(inputs);
    for (Change change : changes) {
      if (Long.bitCount(change.mask) == 1) {
        int index = Long.numberOfTrailingZeros(change.mask);
        Estimate input = corrected.get(index);
        corrected.set(index, input.withRowCount(change.rowCount.applyAsDouble(input.rowCount())));
      }
    }
    return corrected;
  }

  /** Computes the factors of joins, given the estimates that follow from the corrected inputs. */
  void computeFactors(LongToDoubleFunction rowCounts, List<Estimate> inputs) {
    for (Change change : changes) {
      if (Long.bitCount(change.mask) > 1) {
        double rowCount = rowCounts.applyAsDouble(change.mask) * getFactor(change.mask);
        double factor = change.rowCount.applyAsDouble(rowCount) / rowCount;
        if (factor > 1) {
          // The last join's condition is blamed, so that no other order repeats the excess.
          factors.add(new Factor(change.keyMask, factor));
        } else if (factor < 1) {
          addShortfall(change.mask, factor, rowCounts, inputs);
        }
      }
    }
  }

  /**
   * Blames missing rows on the largest predicted fan-out between two inputs, as far as it explains
   * them. The rest stays with the whole set, since a wrong guess would cause an underestimate.
   */
  private void addShortfall(
      long mask, double factor, LongToDoubleFunction rowCounts, List<Estimate> inputs) {
    Factor blamed = new Factor(mask, 1);
    for (long pair : findJoinedPairs()) {
      double foreignKeyRowCount = estimateForeignKeyJoin(pair, inputs);
      double value =
          Math.max(factor, foreignKeyRowCount / (rowCounts.applyAsDouble(pair) * getFactor(pair)));
      blamed =
          JoinGraph.contains(mask, pair) && value < blamed.value ? new Factor(pair, value) : blamed;
    }
    factors.add(blamed);
    factors.add(new Factor(mask, factor / blamed.value));
  }

  /** Returns the rows of the join of {@code pair} if its key were unique in the smaller table. */
  private static double estimateForeignKeyJoin(long pair, List<Estimate> inputs) {
    Estimate first = inputs.get(Long.numberOfTrailingZeros(pair));
    Estimate second = inputs.get(Long.numberOfTrailingZeros(Long.highestOneBit(pair)));
    return first.rowCount()
        * second.rowCount()
        / Math.min(first.unfilteredRowCount(), second.unfilteredRowCount());
  }

  /** Returns the sets of two inputs that have a key in common. */
  private long[] findJoinedPairs() {
    return graph.keyClasses().stream()
        .flatMap(
            keyClass ->
                keyClass.members().stream()
                    .flatMap(
                        first ->
                            keyClass.members().stream()
                                .map(second -> graph.getMask(first) | graph.getMask(second))))
        .mapToLong(Long::longValue)
        .filter(pair -> Long.bitCount(pair) == 2)
        .distinct()
        .toArray();
  }

  double getFactor(long mask) {
    double product = 1;
    for (Factor factor : factors) {
      product *= JoinGraph.contains(mask, factor.mask) ? factor.value : 1;
    }
    return product;
  }

  boolean isMeasured(long mask) {
    return !measuredMasks.isEmpty() && measuredMasks.contains(mask);
  }

  private void addCorrection(RowCountCorrection correction) {
    BiPredicate<PlanNode, Long> matches = (input, bit) -> graph.identifyInputs(bit).contains(input);
    long mask = findMask(correction.inputs(), matches);
    addChange(mask, findMask(correction.keyInputs(), matches), correction::correct);
    if (!correction.isLowerBound()) {
      measuredMasks.add(mask);
    }
  }

  private void addChange(long mask, long keyMask, DoubleUnaryOperator rowCount) {
    if (mask != 0) {
      changes.add(new Change(mask, keyMask, rowCount));
    }
  }

  /** Returns the set with the first input that matches each of {@code items}; 0 if one has none. */
  private <T> long findMask(Collection<T> items, BiPredicate<T, Long> matches) {
    long mask = 0;
    for (T item : items) {
      long input =
          IntStream.range(0, graph.inputs().size())
              .mapToLong(index -> 1L << index)
              .filter(bit -> matches.test(item, bit))
              .findFirst()
              .orElse(0);
      if (input == 0) {
        return 0;
      }
      mask |= input;
    }
    return mask;
  }

  private boolean scansTable(long inputMask, String tableName) {
    PlanNode input = graph.inputs().get(Long.numberOfTrailingZeros(inputMask)).node();
    return input instanceof Scan scan && scan.tableName().equals(tableName);
  }
}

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

  private final List<Change> changes = new ArrayList<>();
  private final List<Factor> factors = new ArrayList<>();
  private final Set<Long> measuredMasks = new HashSet<>();

  JoinCorrections(
      JoinGraph graph, List<RowCountFactor> settings, Collection<RowCountCorrection> corrections) {
    for (RowCountFactor setting : settings) {
      long mask =
          findMask(graph, setting.tableNames(), (name, bit) -> scansTable(graph, bit, name));
      addChange(mask, mask, rowCount -> rowCount * setting.factor());
    }
    corrections.stream()
        .sorted(Comparator.comparingInt(correction -> correction.inputs().size()))
        .forEach(correction -> addCorrection(graph, correction));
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
  void computeFactors(LongToDoubleFunction rowCounts) {
    for (Change change : changes) {
      if (Long.bitCount(change.mask) > 1) {
        double rowCount = rowCounts.applyAsDouble(change.mask) * getFactor(change.mask);
        double factor = change.rowCount.applyAsDouble(rowCount) / rowCount;
        // An excess is blamed on the last join's condition, so that no other order repeats it. A
        // shortfall is not, because a wrong guess there would be an underestimate, which costs
        // more.
        factors.add(new Factor(factor > 1 ? change.keyMask : change.mask, factor));
      }
    }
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

  private void addCorrection(JoinGraph graph, RowCountCorrection correction) {
    BiPredicate<PlanNode, Long> matches = (input, bit) -> graph.identifyInputs(bit).contains(input);
    long mask = findMask(graph, correction.inputs(), matches);
    addChange(mask, findMask(graph, correction.keyInputs(), matches), correction::correct);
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
  private static <T> long findMask(
      JoinGraph graph, Collection<T> items, BiPredicate<T, Long> matches) {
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

  private static boolean scansTable(JoinGraph graph, long inputMask, String tableName) {
    PlanNode input = graph.inputs().get(Long.numberOfTrailingZeros(inputMask)).node();
    return input instanceof Scan scan && scan.tableName().equals(tableName);
  }
}

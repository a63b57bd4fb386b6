package dev.trivet.optimizer.estimate;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The session's factors and a run's corrections, for the input sets of one join graph. The error of
 * a set carries over to every set that includes it. Errors of overlapping sets may have one cause,
 * so they never multiply.
 */
final class JoinCorrections {
  /** Replaces the estimate of the set {@code mask}, whose last join is between {@code keyMask}. */
  private record Change(long mask, long keyMask, DoubleUnaryOperator rowCount) {}

  private record Factor(long mask, double value) {}

  private final JoinGraph graph;
  private final List<Change> changes = new ArrayList<>();

  /** Factors that are known before any run. They all multiply. */
  private final List<Factor> fixedFactors = new ArrayList<>();

  /** For each set, its corrected over its estimated rows. */
  private final Map<Long, Double> errors = new LinkedHashMap<>();

  private final Set<Long> measuredMasks = new HashSet<>();

  JoinCorrections(
      JoinGraph graph,
      List<RowCountFactor> settings,
      List<Reduction> reductions,
      Collection<RowCountCorrection> corrections) {
    this.graph = graph;
    for (RowCountFactor setting : settings) {
      long mask = findMask(setting.tableNames(), (name, bit) -> scansTable(bit, name));
      if (Long.bitCount(mask) > 1) {
        fixedFactors.add(new Factor(mask, setting.factor()));
      } else {
        addChange(mask, mask, rowCount -> rowCount * setting.factor());
      }
    }
    reductions.stream()
        .filter(reduction -> reduction.appliesTo(graph))
        .forEach(
            reduction ->
                fixedFactors.add(
                    new Factor(graph.getMask(reduction.joinedColumns()), reduction.factor())));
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

  /** Computes the errors of joins, given the estimates that follow from the corrected inputs. */
  void computeFactors(LongToDoubleFunction rowCounts, List<Estimate> inputs) {
    for (Change change : changes) {
      if (Long.bitCount(change.mask) > 1) {
        double knownError = combineErrors(change.mask);
        double rowCount = rowCounts.applyAsDouble(change.mask) * getFactor(change.mask);
        double correctedRowCount = change.rowCount.applyAsDouble(rowCount);
        double factor = Math.max(1, correctedRowCount) / Math.max(1, rowCount);
        if (factor > 1) {
          addExcess(change.keyMask, factor, correctedRowCount, rowCounts, inputs);
        } else if (factor < 1) {
          addShortfall(change.mask, factor, rowCounts, inputs);
        }
        if (factor != 1 || isMeasured(change.mask)) {
          errors.put(change.mask, knownError * correctedRowCount / rowCount);
        }
      }
    }
  }

  /**
   * Blames excess rows on the inputs of the last join's keys, so that no other order repeats the
   * error. The cause may also be correlated filters on other inputs, so the blame ends at the rows
   * that were counted or that a key join can have.
   */
  private void addExcess(
      long keyMask,
      double factor,
      double countedRowCount,
      LongToDoubleFunction rowCounts,
      List<Estimate> inputs) {
    double maxRowCount = countedRowCount;
    for (long rest = keyMask; rest != 0; rest &= rest - 1) {
      maxRowCount = Math.max(maxRowCount, inputs.get(Long.numberOfTrailingZeros(rest)).rowCount());
    }
    blameSet(
        keyMask,
        Math.clamp(
            maxRowCount / (rowCounts.applyAsDouble(keyMask) * getFactor(keyMask)), 1, factor));
  }

  private void blameSet(long mask, double factor) {
    if (Long.bitCount(mask) > 1 && factor != 1 && !isMeasured(mask)) {
      errors.put(mask, combineErrors(mask) * factor);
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
    blameSet(blamed.mask, blamed.value);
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
    double product = combineErrors(mask);
    for (Factor factor : fixedFactors) {
      product *= JoinGraph.contains(mask, factor.mask) ? factor.value : 1;
    }
    return product;
  }

  /**
   * Multiplies the errors of the maximal corrected subsets of {@code mask}. Of overlapping ones
   * that err in the same direction, only the largest error counts.
   */
  private double combineErrors(long mask) {
    if (errors.isEmpty()) {
      return 1;
    }
    List<Factor> subsets =
        errors.entrySet().stream()
            .filter(entry -> JoinGraph.contains(mask, entry.getKey()))
            .map(entry -> new Factor(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingDouble(error -> -Math.abs(Math.log(error.value))))
            .toList();
    double product = 1;
    long[] coveredMasks = new long[2];
    for (Factor error : subsets) {
      int direction = error.value > 1 ? 1 : 0;
      if ((coveredMasks[direction] & error.mask) == 0
          && subsets.stream()
              .noneMatch(
                  other ->
                      other.mask != error.mask && JoinGraph.contains(other.mask, error.mask))) {
        coveredMasks[direction] |= error.mask;
        product *= error.value;
      }
    }
    return product;
  }

  /** Returns the inputs of the corrected joins within {@code mask}. */
  long findCorrectedInputs(long mask) {
    return errors.keySet().stream()
        .filter(subset -> JoinGraph.contains(mask, subset))
        .reduce(0L, (first, second) -> first | second);
  }

  boolean isMeasured(long mask) {
    return !measuredMasks.isEmpty() && measuredMasks.contains(mask);
  }

  private void addCorrection(RowCountCorrection correction) {
    BiPredicate<PlanNode, Long> matches = (input, bit) -> graph.identifyInput(bit).equals(input);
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

package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNullElse;

import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the inputs of a join graph that cannot add rows, because the others join them by a unique
 * key.
 */
final class UniqueKeyJoins {
  /**
   * For each column of a unique key of the input {@code inputMask}, the other inputs that have a
   * value for it.
   */
  private record Lookup(long inputMask, List<Column> key, List<Long> sourceMasks) {}

  /**
   * The last dependent inputs and then the small tables first, so that removing one leaves the
   * others connected.
   */
  private final List<Lookup> lookups = new ArrayList<>();

  private final JoinGraph graph;
  private final Estimator estimator;

  UniqueKeyJoins(JoinGraph graph, Estimator estimator) {
    this.graph = graph;
    this.estimator = estimator;
    for (int index = 0; index < graph.inputs().size(); index++) {
      long inputMask = 1L << index;
      JoinGraph.Input input = graph.inputs().get(index);
      switch (input.dependentJoin() == null ? JoinType.INNER : input.dependentJoin().type()) {
        case INNER, LEFT ->
            findUniqueKeys(input.node(), estimator)
                .forEach(
                    key ->
                        lookups.add(
                            new Lookup(
                                inputMask,
                                key,
                                key.stream()
                                    .map(column -> findSources(inputMask, column))
                                    .toList())));
        case FULL -> {}
        default -> lookups.add(new Lookup(inputMask, List.of(), List.of()));
      }
    }
    lookups.sort(
        Comparator.<Lookup, Boolean>comparing(
                lookup -> graph.findDependentJoin(lookup.inputMask) == null)
            .thenComparingDouble(
                lookup ->
                    graph.findDependentJoin(lookup.inputMask) != null
                        ? Long.numberOfLeadingZeros(lookup.inputMask)
                        : estimator
                            .estimate(graph.getNodes(lookup.inputMask).getFirst())
                            .unfilteredRowCount()));
  }

  /**
   * Returns one of the inputs in {@code candidateMask} that adds no rows to the rest of {@code
   * mask}, or 0.
   */
  long findLookupInput(long mask, long candidateMask) {
    for (Lookup lookup : lookups) {
      if ((candidateMask & lookup.inputMask) != 0
          && lookup.sourceMasks.stream().allMatch(sources -> (sources & mask) != 0)) {
        return lookup.inputMask;
      }
    }
    return 0;
  }

  /**
   * Returns whether {@code keys} have too few values for the rows of a table that can add rows to
   * the join of {@code mask}. Filters and joins leave some of such duplicates, however few rows
   * pass.
   */
  boolean hasRepeatedKeys(List<Expression> keys, long mask, Estimate columns) {
    long sourceMask = mask;
    long lookupMask;
    while ((lookupMask = findLookupInput(sourceMask, sourceMask)) != 0) {
      sourceMask &= ~lookupMask;
    }
    for (long rest = sourceMask; rest != 0; rest &= rest - 1) {
      long inputMask = Long.lowestOneBit(rest);
      if (graph.getNodes(inputMask).getFirst() instanceof Scan scan
          && !estimator
              .getScanEstimator(scan)
              .mayHaveUniqueKey(countTableValues(keys, inputMask, columns))) {
        return true;
      }
    }
    return false;
  }

  /** Returns an upper bound of the values of {@code keys} before filters, which may be infinite. */
  private double countTableValues(List<Expression> keys, long inputMask, Estimate columns) {
    double count = 1;
    for (Expression key : keys) {
      ColumnEstimate.Origin origin =
          key instanceof Column column
              ? columns
                  .getColumn(requireNonNullElse(graph.findEqualColumn(column, inputMask), column))
                  .origin()
              : null;
      count *=
          origin == null
              ? Double.POSITIVE_INFINITY
              : origin.scan().countTableValues(origin.column());
    }
    return count;
  }

  boolean isKeyColumn(Column column) {
    return lookups.stream().anyMatch(lookup -> lookup.key.contains(column));
  }

  /**
   * Returns whether a row of one input of {@code mask} determines the rows of all of {@code
   * targetMask}.
   */
  boolean hasCommonSource(long mask, long targetMask) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      if (JoinGraph.contains(findDeterminedInputs(Long.lowestOneBit(rest), mask), targetMask)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Records in the origins of the whole join's {@code columns} which scans determine others. A
   * column that equals a unique key gets that key's origin.
   */
  void recordDependencies(Map<Column, ColumnEstimate> columns) {
    double[] hotRowFractions = estimateHotRowFractions(columns);
    for (int index = 0; index < graph.inputs().size(); index++) {
      if (graph.inputs().get(index).node() instanceof Scan scan) {
        Set<ScanEstimator> determined =
            graph
                .getNodes(findDeterminedInputs(1L << index, graph.getFullMask()) & ~(1L << index))
                .stream()
                .filter(Scan.class::isInstance)
                .map(node -> estimator.getScanEstimator((Scan) node))
                .collect(Collectors.toSet());
        double hotRowFraction = hotRowFractions[index];
        for (Column column : scan.outputs()) {
          columns.computeIfPresent(
              column,
              (_, estimate) ->
                  estimate.withDeterminedScans(determined).withHotRowFraction(hotRowFraction));
        }
      }
    }
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      lookups.stream()
          .filter(lookup -> lookup.key.size() == 1 && keyClass.members().containsAll(lookup.key))
          .findFirst()
          .map(lookup -> columns.get(lookup.key.getFirst()))
          .map(ColumnEstimate::origin)
          .ifPresent(
              origin ->
                  keyClass
                      .members()
                      .forEach(
                          member ->
                              columns.computeIfPresent(
                                  member, (_, estimate) -> estimate.withOrigin(origin))));
    }
  }

  /** Returns, for each input, the part of the join's rows that its most referenced row has. */
  private double[] estimateHotRowFractions(Map<Column, ColumnEstimate> columns) {
    double[] fractions = new double[graph.inputs().size()];
    for (Lookup lookup : lookups) {
      if (lookup.key.size() == 1) {
        double fraction = estimateHotKeyFraction(lookup, columns);
        for (long rest = findDeterminedInputs(lookup.inputMask, graph.getFullMask());
            rest != 0;
            rest &= rest - 1) {
          int index = Long.numberOfTrailingZeros(rest);
          fractions[index] = Math.max(fractions[index], fraction);
        }
      }
    }
    return fractions;
  }

  /** Returns the largest fraction of one value among the columns that reference {@code lookup}. */
  private double estimateHotKeyFraction(Lookup lookup, Map<Column, ColumnEstimate> columns) {
    double fraction = 0;
    for (long rest = lookup.sourceMasks.getFirst(); rest != 0; rest &= rest - 1) {
      for (Predicates.Equality key : findKeys(lookup.inputMask, Long.lowestOneBit(rest))) {
        ColumnEstimate reference =
            key.right() instanceof Column column ? columns.get(column) : null;
        if (key.left().equals(lookup.key.getFirst())
            && reference != null
            && !reference.frequentValues().isEmpty()) {
          fraction = Math.max(fraction, reference.frequentValues().getFirst().fraction());
        }
      }
    }
    return fraction;
  }

  /**
   * Returns {@code sourceMask} and the inputs of {@code mask} that a chain of unique keys leads to
   * from it.
   */
  private long findDeterminedInputs(long sourceMask, long mask) {
    long reached = 0;
    for (long next = sourceMask; next != 0; next = findLookupInput(reached, mask & ~reached)) {
      reached |= next;
    }
    return reached;
  }

  private long findSources(long inputMask, Column column) {
    long sources = 0;
    for (long rest = graph.getFullMask() & ~inputMask; rest != 0; rest &= rest - 1) {
      long other = Long.lowestOneBit(rest);
      sources |=
          findKeys(inputMask, other).stream().anyMatch(key -> key.left().equals(column))
              ? other
              : 0;
    }
    return sources;
  }

  private List<Predicates.Equality> findKeys(long inputMask, long otherMask) {
    JoinGraph.DependentJoin join = graph.findDependentJoin(inputMask);
    return join == null
        ? graph.findInnerKeys(inputMask, otherMask)
        : JoinGraph.findKeys(join.conditions(), inputMask, otherMask);
  }

  private static List<List<Column>> findUniqueKeys(PlanNode node, Estimator estimator) {
    return switch (node) {
      case Scan scan -> estimator.getScanEstimator(scan).findUniqueKeys();
      case Aggregate aggregate -> List.of(aggregate.keys());
      case Shared shared -> findUniqueKeys(shared.toProjection(), estimator);
      case Filter _, Window _, Sort _ -> findUniqueKeys(node.children().getFirst(), estimator);
      case Project project ->
          findUniqueKeys(project.input(), estimator).stream()
              .filter(project.expressions()::containsAll)
              .map(
                  key ->
                      key.stream()
                          .map(
                              column ->
                                  project.outputs().get(project.expressions().indexOf(column)))
                          .toList())
              .toList();
      default -> List.of();
    };
  }
}

package dev.trivet.optimizer.search;

import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns that each set of a graph's inputs must carry. A set carries one member of each key
 * class that it shares with other inputs, and the join of two sets compares those members.
 */
final class JoinColumns {
  final EarlyProjections projections;
  private final JoinGraph graph;

  /** Each column of each input, in input order, with the inputs that its conditions read. */
  private final List<Usage> usages = new ArrayList<>();

  /** The members of each key class, those that cost least to carry first. */
  private final List<List<Member>> members = new ArrayList<>();

  private final Map<Column, BitSet> equalIds = new HashMap<>();

  private record Usage(Column column, long inputMask, boolean isOutput, long readerMask) {}

  private record Member(Column column, long inputMask) {}

  JoinColumns(JoinEstimator estimator, EarlyProjections projections) {
    this.projections = projections;
    graph = estimator.getGraph();
    Set<Column> outputs = PlanNodes.findColumns(projections.getOutputExpressions());
    Map<Column, Long> readerMasks = findReaderMasks();
    PlanNodes.concat(graph.inputIndexes().keySet(), projections.getDefinitions().keySet()).stream()
        .sorted(Comparator.comparingInt(Column::id))
        .forEach(
            column ->
                usages.add(
                    new Usage(
                        column,
                        estimator.getInputMask(column),
                        outputs.contains(column),
                        readerMasks.getOrDefault(column, 0L))));
    // A member that is carried anyway is free. The largest input probes, so its member is no
    // payload.
    Comparator<Column> order =
        Comparator.<Column, Boolean>comparing(column -> !outputs.contains(column))
            .thenComparingDouble(column -> -estimator.estimateRowCount(graph.getMask(column)));
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      members.add(
          keyClass.members().stream()
              .sorted(order)
              .map(column -> new Member(column, graph.getMask(column)))
              .toList());
      BitSet ids = Distribution.getIds(keyClass.members());
      keyClass.members().forEach(column -> equalIds.put(column, ids));
    }
  }

  /**
   * Returns the columns of the inputs in {@code mask} that later joins or the graph's outputs read.
   */
  List<Column> getCarriedColumns(long mask) {
    List<Column> columns = new ArrayList<>();
    for (Usage usage : usages) {
      boolean isReadLater =
          (usage.readerMask() & ~mask) != 0
              || (usage.readerMask() != 0 && usage.inputMask() == mask);
      if ((usage.inputMask() & mask) != 0
          && (usage.isOutput() || isReadLater)
          && !isUndefinedMark(usage.column(), mask)) {
        columns.add(usage.column());
      }
    }
    for (int index = 0; index < members.size(); index++) {
      long classMask = graph.keyClasses().get(index).mask();
      if ((classMask & mask) != 0
          && (classMask & ~mask) != 0
          && !columns.contains(getMember(index, mask))) {
        columns.add(getMember(index, mask));
      }
    }
    return columns;
  }

  /** Returns the member of a key class that the inputs in {@code mask} carry. */
  Column getMember(int classIndex, long mask) {
    for (Member member : members.get(classIndex)) {
      if ((member.inputMask() & mask) != 0) {
        return member.column();
      }
    }
    throw new IllegalArgumentException(
        "key class " + classIndex + " has no member in mask " + mask);
  }

  /** Returns the ids of the columns that equal {@code column} wherever both are visible. */
  BitSet getEqualIds(Column column) {
    return equalIds.computeIfAbsent(column, _ -> Distribution.getIds(List.of(column)));
  }

  /** Returns {@code ids} together with the ids of the columns that equal one of them. */
  BitSet addEqualIds(BitSet ids) {
    BitSet all = (BitSet) ids.clone();
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      BitSet classIds = getEqualIds(keyClass.members().getFirst());
      if (classIds.intersects(ids)) {
        all.or(classIds);
      }
    }
    return all;
  }

  /** A mark belongs to its dependent input, but only that input's join defines it. */
  private boolean isUndefinedMark(Column column, long mask) {
    JoinGraph.DependentJoin join = graph.findDependentJoin(mask);
    return join != null && column.equals(join.mark());
  }

  private Map<Column, Long> findReaderMasks() {
    Map<Column, Long> readerMasks = new HashMap<>();
    for (JoinGraph.Condition condition : graph.conditions()) {
      addReader(readerMasks, condition, condition.mask());
    }
    for (int index = 0; index < graph.inputs().size(); index++) {
      JoinGraph.DependentJoin join = graph.findDependentJoin(1L << index);
      for (JoinGraph.Condition condition :
          join == null ? List.<JoinGraph.Condition>of() : join.conditions()) {
        addReader(readerMasks, condition, 1L << index);
      }
    }
    return readerMasks;
  }

  private void addReader(Map<Column, Long> readerMasks, JoinGraph.Condition condition, long mask) {
    Expressions.findColumns(projections.getPredicate(condition))
        .forEach(column -> readerMasks.merge(column, mask, (first, second) -> first | second));
  }
}

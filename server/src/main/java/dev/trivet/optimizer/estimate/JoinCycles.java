package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Finds the equalities between two lookups of one row, such as an order's payer and its buyer. They
 * are filters that often hold for most rows, and as keys they would divide the row count by their
 * distinct values.
 */
final class JoinCycles {
  /** The two inputs of such an equality, and the factor that undoes most of its selectivity. */
  private record Edge(long mask, double factor) {}

  private final UniqueKeyJoins uniqueKeys;
  private final List<Edge> edges = new ArrayList<>();

  JoinCycles(JoinGraph graph, UniqueKeyJoins uniqueKeys, Estimate columns) {
    this.uniqueKeys = uniqueKeys;
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      List<Column> values =
          keyClass.members().stream().filter(member -> !uniqueKeys.isKeyColumn(member)).toList();
      if (values.size() == 2
          && graph
                  .findInnerKeys(graph.getMask(values.getFirst()), graph.getMask(values.getLast()))
                  .size()
              == 1) {
        double valueCount =
            values.stream()
                .mapToDouble(value -> columns.getColumn(value).countKeysInRange())
                .max()
                .orElseThrow();
        edges.add(
            new Edge(
                graph.getMask(Set.copyOf(values)),
                Math.max(1, Selectivity.MIN_GUESSED_SELECTIVITY * valueCount)));
      }
    }
  }

  double getFactor(long mask) {
    double factor = 1;
    for (Edge edge : edges) {
      factor *=
          JoinGraph.contains(mask, edge.mask) && uniqueKeys.hasCommonSource(mask, edge.mask)
              ? edge.factor
              : 1;
    }
    return factor;
  }
}

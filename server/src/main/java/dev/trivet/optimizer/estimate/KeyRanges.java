package dev.trivet.optimizer.estimate;

import dev.trivet.optimizer.estimate.ColumnEstimate.Range;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Scan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts how the joins of one graph narrow the ranges of its columns. A join with one year of a
 * calendar narrows a date, and with it each identifier that rises with that date in the sample.
 */
final class KeyRanges {
  /** A range that covers more of a column's values is not propagated. */
  private static final double MAX_OVERLAP_FRACTION = 0.8;

  /** The number of paths through a graph can be exponential. */
  private static final int MAX_BOUND_COUNT = 64;

  private final JoinGraph graph;
  private final Estimate columns;
  private final List<Bound> bounds = new ArrayList<>();

  /** The range of {@code column} in each join that includes the inputs in {@code mask}. */
  private record Bound(Column column, Range range, long mask) {}

  /** {@code columns} describes the outputs of all inputs before any join. */
  KeyRanges(JoinGraph graph, Estimate columns) {
    this.graph = graph;
    this.columns = columns;
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      for (Column member : keyClass.members()) {
        Range range = columns.getColumn(member).range();
        if (range != null) {
          propagateBound(new Bound(member, range, graph.getMask(member)));
        }
      }
    }
  }

  /** Returns the range of {@code column} in the join of {@code mask}, or null if it is unknown. */
  @Nullable Range findRange(Column column, long mask) {
    Range range = columns.getColumn(column).range();
    for (Bound bound : bounds) {
      if (range != null && JoinGraph.contains(mask, bound.mask) && bound.column.equals(column)) {
        range = range.intersect(bound.range);
      }
    }
    return range;
  }

  private void propagateBound(Bound source) {
    for (long rest = graph.getFullMask() & ~source.mask; rest != 0; rest &= rest - 1) {
      long input = Long.lowestOneBit(rest);
      Column key = graph.findEqualColumn(source.column, input);
      if (key != null && bounds.size() < MAX_BOUND_COUNT) {
        addJoinedBounds(new Bound(key, source.range, source.mask | input));
      }
    }
  }

  private void addJoinedBounds(Bound keyBound) {
    ColumnEstimate.Origin origin = columns.getColumn(keyBound.column).origin();
    if (tryAddBound(keyBound)
        && origin != null
        && graph.getNodes(graph.getMask(keyBound.column)).getFirst() instanceof Scan) {
      origin
          .scan()
          .findCorrelatedRanges(keyBound.column, keyBound.range)
          .forEach(
              (column, range) -> {
                Bound bound = new Bound(column, range, keyBound.mask);
                if (tryAddBound(bound)) {
                  propagateBound(bound);
                }
              });
    }
  }

  private boolean tryAddBound(Bound bound) {
    Range known = findRange(bound.column, bound.mask);
    return known != null
        && known.getOverlapFraction(bound.range) <= MAX_OVERLAP_FRACTION
        && bounds.add(bound);
  }
}

package dev.trivet.execution.slice;

import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * A way to compute exactly those rows of a subplan in which one column is within a slice's range.
 *
 * @param leaf the filter of the scan at the start of the subplan's probe path
 * @param outputFilters the filters of joins on that path, which make the restriction exact where a
 *     small table maps the column to another
 * @param groupings the aggregates on that path, each with its key that is restricted
 * @param builds the restrictions that this one permits for the joins on that path
 */
record Restriction(
    Target leaf, List<Target> outputFilters, List<Target> groupings, List<Build> builds) {
  /** The rows of {@code node} whose {@code column} is within the range of {@code dimension}. */
  record Target(PlanNode node, Column column, Dimension dimension) {}

  /**
   * The build rows of {@code join} whose {@code key} is within the range of {@code dimension}. No
   * other one can match a probe row of the slice.
   */
  record Build(Join join, JoinKey key, Dimension dimension, Restriction rows) {
    /** Returns whether the join emits build rows, each of which must then be in one slice. */
    boolean isRequired() {
      return join.type().tracksRightMatches();
    }
  }

  /** Returns this restriction and all that it permits. */
  Stream<Restriction> streamAll() {
    return Stream.concat(Stream.of(this), builds.stream().flatMap(build -> build.rows.streamAll()));
  }
}

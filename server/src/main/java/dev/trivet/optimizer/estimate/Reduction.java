package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import java.util.Set;

/**
 * A semi join inside a join's input that anticipates that join, whose selectivity must not count
 * twice.
 *
 * @param joinedColumns the columns of one key of the anticipated join
 * @param reducerKey a column that only the semi join reads
 * @param factor the input's rows without the semi join over its rows with it
 */
public record Reduction(Set<Column> joinedColumns, Column reducerKey, double factor) {
  boolean appliesTo(JoinGraph graph) {
    return graph.inputIndexes().keySet().containsAll(joinedColumns)
        && graph.getNodes(graph.getMask(joinedColumns)).stream()
            .flatMap(input -> Plans.findNodes(input, Join.class).stream())
            .anyMatch(join -> Expressions.findColumns(join.residual()).contains(reducerKey));
  }
}

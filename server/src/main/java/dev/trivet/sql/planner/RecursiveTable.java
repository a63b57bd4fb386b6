package dev.trivet.sql.planner;

import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A recursive CTE. Plans read it by a scan of {@code tableId}, which is replaced with rows before
 * they are optimized: in {@code step} those of the previous iteration, and elsewhere those of all.
 *
 * @param anchor the non-recursive term, whose outputs are the table's columns in order
 * @param step the recursive term, likewise
 * @param distinct whether a row that equals an earlier one is dropped
 */
public record RecursiveTable(
    long tableId, String name, PlanNode anchor, PlanNode step, boolean distinct) {
  public List<PlanNode> getTerms() {
    return List.of(anchor, step);
  }

  /** Returns the inputs that must be computed once, because a second run may give other rows. */
  public List<PlanNode.Shared> findUnrepeatableInputs() {
    return streamNodes(getTerms(), PlanNode.Shared.class)
        .filter(shared -> !PlanProperties.isRepeatable(shared.input()))
        .filter(
            shared ->
                streamNodes(List.of(shared), PlanNode.Scan.class)
                    .noneMatch(scan -> scan.tableId() == tableId))
        .toList();
  }

  /**
   * Returns whether the table's rows depend on an enclosing query's row or on one of {@code
   * outerTableIds}.
   */
  public boolean isCorrelated(Set<Long> outerTableIds) {
    return getTerms().stream().anyMatch(PlanProperties::readsOuterColumn)
        || streamNodes(getTerms(), PlanNode.Scan.class)
            .anyMatch(scan -> outerTableIds.contains(scan.tableId()));
  }

  public RecursiveTable mapTerms(UnaryOperator<PlanNode> mapper) {
    return new RecursiveTable(tableId, name, mapper.apply(anchor), mapper.apply(step), distinct);
  }

  private static <T> Stream<T> streamNodes(List<PlanNode> plans, Class<T> nodeClass) {
    return plans.stream()
        .flatMap(plan -> Plans.listNodes(plan).stream())
        .filter(nodeClass::isInstance)
        .map(nodeClass::cast);
  }
}

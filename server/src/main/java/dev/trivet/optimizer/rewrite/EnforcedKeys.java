package dev.trivet.optimizer.rewrite;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;

/** Removes the joins and the DISTINCT steps that the tables' enforced keys make redundant. */
public final class EnforcedKeys {
  private EnforcedKeys() {}

  /** The columns of {@code root} must be pruned. */
  public static PlanNode removeOperators(PlanNode root, RuleContext context) {
    CatalogSnapshot snapshot = context.getSnapshot();
    if (Plans.findNodes(root, Scan.class).stream()
        .allMatch(scan -> snapshot.getTable(scan.tableId()).listGuaranteedKeys().isEmpty())) {
      return root;
    }
    UniqueKeys keys = new UniqueKeys(snapshot);
    return PlanNodes.transformBottomUp(
        new UnusedJoins(keys).rewriteNode(root, false),
        node ->
            node instanceof Aggregate aggregate
                    && aggregate.calls().isEmpty()
                    && !aggregate.keys().isEmpty()
                    && keys.areDistinct(aggregate.input(), aggregate.keys())
                ? PlanNodes.selectColumns(aggregate.input(), aggregate.keys())
                : node);
  }
}

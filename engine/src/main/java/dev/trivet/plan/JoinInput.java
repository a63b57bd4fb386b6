package dev.trivet.plan;

import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import java.util.ArrayList;
import java.util.List;

/**
 * One side of a join, where workers count rows while a fragment runs.
 *
 * @param joinId the join, or {@link #OUTPUT} for the fragment's output, which a later join may read
 * @param node the side's root, or its input if that is an exchange, so that no row is counted late
 *     or once for each worker
 * @param isPerBucket whether {@code node} runs once for each bucket, and not for each lane
 */
public record JoinInput(int joinId, boolean isBuild, PlanNode node, boolean isPerBucket) {
  public static final int OUTPUT = 0;

  /**
   * Returns the output of {@code root} and the inputs of its joins, in the same order on every
   * node.
   */
  public static List<JoinInput> findAll(PlanNode root) {
    List<JoinInput> inputs = new ArrayList<>();
    inputs.add(new JoinInput(OUTPUT, false, root, false));
    collectInputs(root, false, inputs);
    return inputs;
  }

  private static void collectInputs(PlanNode node, boolean isPerBucket, List<JoinInput> inputs) {
    if (node instanceof Join join) {
      inputs.add(create(join.id(), false, join.left(), isPerBucket));
      inputs.add(create(join.id(), true, join.right(), isPerBucket));
    }
    boolean areChildrenPerBucket =
        node instanceof PerBucket || (isPerBucket && !(node instanceof Exchange));
    node.children().forEach(child -> collectInputs(child, areChildrenPerBucket, inputs));
  }

  private static JoinInput create(int joinId, boolean isBuild, PlanNode side, boolean isPerBucket) {
    return side instanceof Exchange exchange
        ? new JoinInput(joinId, isBuild, exchange.input(), false)
        : new JoinInput(joinId, isBuild, side, isPerBucket);
  }
}

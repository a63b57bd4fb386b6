package dev.trivet.plan;

import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Unary;
import java.util.ArrayList;
import java.util.List;

/** Traversal of plans. */
public final class Plans {
  private Plans() {}

  /** Returns the nodes of {@code nodeClass} in the tree of {@code root}, parents first. */
  public static <T extends PlanNode> List<T> findNodes(PlanNode root, Class<T> nodeClass) {
    List<T> found = new ArrayList<>();
    collectNodes(root, nodeClass, found);
    return found;
  }

  /** Returns {@code node} and its probe inputs, down to a leaf, a union or a bucket loop. */
  public static List<PlanNode> listProbePath(PlanNode node) {
    List<PlanNode> path = new ArrayList<>(List.of(node));
    while (path.getLast() instanceof Join
        || (path.getLast() instanceof Unary && !(path.getLast() instanceof PerBucket))) {
      path.add(path.getLast().children().getFirst());
    }
    return path;
  }

  /** Like {@link #listProbePath}, but ends before an operator that retains its input rows. */
  public static List<PlanNode> listStreamingPath(PlanNode node) {
    return listProbePath(node).stream()
        .takeWhile(
            input ->
                !(input instanceof PlanNode.Aggregate
                    || input instanceof PlanNode.Window
                    || input instanceof PlanNode.Sort))
        .toList();
  }

  private static <T> void collectNodes(PlanNode node, Class<T> nodeClass, List<T> found) {
    if (nodeClass.isInstance(node)) {
      found.add(nodeClass.cast(node));
    }
    node.children().forEach(child -> collectNodes(child, nodeClass, found));
  }
}

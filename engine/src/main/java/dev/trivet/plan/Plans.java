package dev.trivet.plan;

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

  private static <T> void collectNodes(PlanNode node, Class<T> nodeClass, List<T> found) {
    if (nodeClass.isInstance(node)) {
      found.add(nodeClass.cast(node));
    }
    node.children().forEach(child -> collectNodes(child, nodeClass, found));
  }
}

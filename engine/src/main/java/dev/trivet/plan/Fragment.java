package dev.trivet.plan;

import java.util.Optional;

/**
 * The unit that a coordinator starts, commits and restarts: segments that run without a barrier
 * between them, and whose output each task stores. A join whose right input contains other joins is
 * a memory boundary within a fragment.
 *
 * @param residentFraction the part of the output that stays in memory while memory lasts: 1 for a
 *     memory boundary, 0 for a disk boundary, and between them for a hybrid one
 * @param mirrored whether each task's output is also written to another worker's disk
 * @param usesThreshold whether rows that cannot reach a limited sort's output are dropped early
 */
public record Fragment(
    int id, PlanNode root, double residentFraction, boolean mirrored, boolean usesThreshold) {
  public Fragment withRoot(PlanNode newRoot) {
    return new Fragment(id, newRoot, residentFraction, mirrored, usesThreshold);
  }

  public Optional<TopBounds> findTopBounds() {
    return usesThreshold ? TopBounds.find(root) : Optional.empty();
  }
}

package dev.trivet.plan;

import java.util.List;

/**
 * The work of a fragment that may move between tasks while it runs.
 *
 * @param secondOwnerJoinIds the repartitioned joins of which a part of the keys has two owners
 * @param isForced whether work moves although no task is slow, for tests
 */
public record MovableWork(
    List<StealSite> stealSites, List<Integer> secondOwnerJoinIds, boolean isForced) {
  public static final MovableWork NONE = new MovableWork(List.of(), List.of(), false);
}

package dev.trivet.plan;

import java.util.List;

/**
 * A query's assignment of work to lanes. A lane is a single-threaded instance of the plan; a worker
 * runs one or more, and a lane keeps its index if it moves to another worker after a failure.
 *
 * @param laneNodeIds the worker of each lane
 * @param scanLanes for each bucket, the lane that scans it
 * @param hashLanes for each bucket, the lane that owns it when both sides of a join or the input of
 *     an aggregate are repartitioned
 */
public record LaneLayout(List<String> laneNodeIds, int[] scanLanes, int[] hashLanes) {
  public int getLaneCount() {
    return laneNodeIds.size();
  }

  /** Returns this layout with each bucket's repartitioned rows on the lane that scans it. */
  public LaneLayout withHashingOnScanLanes() {
    return new LaneLayout(laneNodeIds, scanLanes, scanLanes);
  }
}

package dev.trivet.optimizer;

import dev.trivet.optimizer.cost.Work;
import java.util.List;
import java.util.Map;

/**
 * What the cost model expects of a plan.
 *
 * @param segments in an order in which each follows the segments that it reads
 * @param rowCounts the output rows of each join and exchange, by identifier
 * @param operatorRowCounts for each fragment, the output rows of each plan node, parents first
 * @param nominalCpuSeconds the CPU time of all workers, before any correction for their speed
 * @param spills whether a hash table, an aggregate or a sort is planned to exceed memory
 */
public record Prediction(
    double seconds,
    List<Segment> segments,
    Map<Integer, Double> rowCounts,
    List<List<Double>> operatorRowCounts,
    double nominalCpuSeconds,
    boolean spills) {
  /** What becomes of a segment's output. */
  public enum Boundary {
    MEMORY,
    DISK,
    HYBRID,
    RESULT
  }

  /**
   * One right-deep pipeline, with the builds of those of its hash tables that need no join.
   *
   * @param consumerJoinId the join that builds on the output, or {@link #NO_JOIN} if it is the
   *     fragment's
   */
  public record Segment(
      int fragmentId,
      int consumerJoinId,
      int joinCount,
      Boundary boundary,
      Work work,
      double rowCount,
      double outputBytes) {
    public static final int NO_JOIN = 0;

    public Segment withFragmentId(int id) {
      return new Segment(id, consumerJoinId, joinCount, boundary, work, rowCount, outputBytes);
    }
  }

  /** Returns the bytes of the segment outputs that go to disk, wholly or in part. */
  public double getStoredBytes() {
    return segments.stream()
        .filter(segment -> segment.boundary == Boundary.DISK || segment.boundary == Boundary.HYBRID)
        .mapToDouble(Segment::outputBytes)
        .sum();
  }

  /** Returns whether the plan spills, or stores a segment's output on disk. */
  boolean writesToDisk() {
    return spills || getStoredBytes() > 0;
  }

  /** Returns the work of all segments. */
  public Work getTotalWork() {
    return segments.stream().map(Segment::work).reduce(Work.NONE, Work::add);
  }
}

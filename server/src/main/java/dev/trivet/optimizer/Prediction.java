package dev.trivet.optimizer;

import dev.trivet.optimizer.cost.Work;
import java.util.List;
import java.util.Map;

/**
 * What the cost model expects of a plan.
 *
 * @param segments in an order in which each follows the segments that it reads
 * @param rowCounts the output rows of each join and exchange, by identifier
 */
public record Prediction(double seconds, List<Segment> segments, Map<Integer, Double> rowCounts) {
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

  /** Returns the work of all segments. */
  public Work getTotalWork() {
    return segments.stream().map(Segment::work).reduce(Work.NONE, Work::add);
  }
}

package dev.trivet.execution.slice;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Domain;
import dev.trivet.execution.slice.Restriction.Build;
import dev.trivet.execution.slice.Restriction.Target;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slices of a region, which are equal on all workers. A <em>sliced</em> join builds a table for
 * each slice. A <em>shared</em> join builds one for all of them.
 */
@SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
public final class SlicePlan {
  /** The restrictions that apply. {@code rows} includes those of {@code builds}. */
  record Restrictions(List<Restriction> rows, List<Build> builds) {}

  private final SliceRegion region;
  private final @Nullable ProbeBoxes boxes;
  private final int regularCount;
  private final boolean hasResidual;
  private final Restrictions restrictions;
  private final Map<Dimension, Ranges> rangesByDimension;
  private final long rowCount;
  private final List<PlanNode> slicedNodes = new ArrayList<>();
  private final List<Join> sharedJoins = new ArrayList<>();
  private boolean holdsLargeBucketJoin;

  SlicePlan(
      SliceRegion region,
      @Nullable ProbeBoxes boxes,
      int regularCount,
      boolean hasResidual,
      Restrictions restrictions,
      Map<Dimension, Ranges> rangesByDimension,
      long rowCount) {
    this.region = region;
    this.boxes = boxes;
    this.regularCount = regularCount;
    this.hasResidual = hasResidual;
    this.restrictions = restrictions;
    this.rangesByDimension = rangesByDimension;
    this.rowCount = rowCount;
    addPath(region.top());
  }

  public PlanNode getTop() {
    return region.top();
  }

  public boolean hasResidualSlice() {
    return hasResidual;
  }

  /** Returns the slices in the order of their starts. The residual one may be the longest. */
  public int[] listSlices() {
    return IntStream.concat(
            hasResidual ? IntStream.of(regularCount) : IntStream.empty(),
            IntStream.range(0, regularCount))
        .toArray();
  }

  /** Returns the nodes that run in each slice. That includes the probes of the shared joins. */
  public List<PlanNode> getSlicedNodes() {
    return slicedNodes;
  }

  public List<Join> getSharedJoins() {
    return sharedJoins;
  }

  public boolean isSliced(Join join) {
    return restrictions.builds.stream().anyMatch(build -> build.join() == join);
  }

  /** Returns one lane's filters for the columns of {@code scan}. */
  public List<ScanFilter> createScanFilters(Scan scan, int slice) {
    return boxes != null && scan == boxes.scan()
        ? boxes.createFilters(slice)
        : createFilters(restrictions.rows.stream().map(Restriction::leaf), scan, slice);
  }

  /** Returns one lane's filters for the outputs of {@code join}. */
  public List<ScanFilter> createOutputFilters(Join join, int slice) {
    return createFilters(
        restrictions.rows.stream().flatMap(rows -> rows.outputFilters().stream()), join, slice);
  }

  /** Returns the part of {@code domain} in which {@code key} can match, or null if it is empty. */
  @Nullable Domain narrowKey(Join join, JoinKey key, Domain domain, int slice) {
    return narrowDomain(
        restrictions.builds.stream()
            .filter(build -> build.join() == join && build.key().equals(key))
            .map(Build::dimension),
        domain,
        slice);
  }

  /**
   * Returns the part of {@code domain} that {@code key} has in the slice, or null if it is empty.
   */
  @Nullable Domain narrowKey(Aggregate aggregate, Column key, Domain domain, int slice) {
    return narrowDomain(
        restrictions.rows.stream()
            .flatMap(rows -> rows.groupings().stream())
            .filter(target -> target.node() == aggregate && target.column().equals(key))
            .map(Target::dimension),
        domain,
        slice);
  }

  /** Returns the mean number of rows that the largest scan of a slice reads, on all workers. */
  long getSliceRowCount() {
    return rowCount / regularCount;
  }

  /** Returns whether a large join that would hold a bucket at a time must hold all of them. */
  boolean holdsLargeBucketJoin() {
    return holdsLargeBucketJoin;
  }

  private Ranges getRanges(Dimension dimension) {
    return requireNonNull(rangesByDimension.get(dimension));
  }

  private @Nullable Domain narrowDomain(Stream<Dimension> dimensions, Domain domain, int slice) {
    long minimum = domain.minimum();
    long maximum = domain.maximum();
    for (Ranges ranges : dimensions.map(this::getRanges).toList()) {
      minimum = Math.max(minimum, ranges.getMinimum(slice));
      maximum = Math.min(maximum, ranges.getMaximum(slice));
    }
    return minimum > maximum ? null : Domain.ofRange(false, minimum, maximum);
  }

  private List<ScanFilter> createFilters(Stream<Target> targets, PlanNode node, int slice) {
    return targets
        .filter(target -> target.node() == node)
        .map(target -> createFilter(target, slice))
        .toList();
  }

  private ScanFilter createFilter(Target target, int slice) {
    Ranges ranges = getRanges(target.dimension());
    List<Column> columns =
        target.node() instanceof Scan scan ? PageRanges.listColumns(scan) : target.node().outputs();
    boolean isNullable =
        !(target.node() instanceof Scan scan)
            || PageRanges.findDomain(scan, target.column()).nullable();
    return new RangeScanFilter(
        target.column().findIndex(columns),
        ranges.getMinimum(slice),
        ranges.getMaximum(slice),
        isNullable ? RangeScanFilter.Nulls.DROPPED : RangeScanFilter.Nulls.ABSENT);
  }

  private void addPath(PlanNode start) {
    boolean isPerBucket = false;
    for (PlanNode node : SliceRegion.listPath(start)) {
      slicedNodes.add(node);
      isPerBucket |= node instanceof PerBucket;
      if (node instanceof Join join && isSliced(join)) {
        addPath(join.right());
      } else if (node instanceof Join join) {
        sharedJoins.add(join);
        holdsLargeBucketJoin |=
            isPerBucket && !join.isReplicated() && region.tracer().hasLargeBuild(join);
      }
    }
  }
}

package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.JoinInput;
import dev.trivet.plan.LaneLayout;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeFilter;
import dev.trivet.plan.TopBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The final row count of a join's input, as far as a running fragment's counters show it. */
public record InputObservation(int joinId, boolean isBuild, double rowCount, boolean isLowerBound) {
  /** Limits how far the first rows of a scan are extrapolated. */
  private static final double MIN_SCAN_FRACTION = 0.02;

  /** Buckets are sorted, so a shorter prefix of a scan may hold none of the matching rows. */
  private static final double MIN_REPRESENTATIVE_FRACTION = 0.2;

  /** With fewer rows, those that are still inside a pipeline are not negligible. */
  private static final long MIN_REPRESENTATIVE_LANE_ROW_COUNT = 32_768;

  /** Returns the observation of a committed fragment's output. */
  public static InputObservation ofOutput(long rowCount) {
    return new InputObservation(JoinInput.OUTPUT, false, (double) rowCount, false);
  }

  /** Extrapolates each input's rows by the progress of the scan that streams into it. */
  public static List<InputObservation> observeAll(
      Fragment fragment,
      LaneLayout layout,
      FragmentProgress progress,
      ToLongFunction<Scan> tableRowCounts) {
    PlanNode root = fragment.root();
    Optional<TopBounds> topBounds = fragment.findTopBounds();
    List<Scan> scans = Plans.findNodes(root, Scan.class);
    List<InputObservation> observations = new ArrayList<>();
    for (JoinInput input : JoinInput.findAll(root)) {
      int index = observations.size();
      double rowCount = (double) progress.inputRowCounts()[index];
      boolean isComplete =
          progress.inputFinishCounts()[index]
              == (input.isPerBucket() ? layout.scanLanes().length : layout.getLaneCount());
      if (!isComplete && findSource(input.node()) instanceof Scan scan) {
        int scanIndex = scans.indexOf(scan);
        double fraction = progress.getScanFraction(scanIndex, tableRowCounts.applyAsLong(scan));
        rowCount /= Math.max(MIN_SCAN_FRACTION, fraction);
        isComplete =
            isUnbuffered(input.node())
                && fraction >= MIN_REPRESENTATIVE_FRACTION
                && progress.readRowCounts()[scanIndex]
                    >= MIN_REPRESENTATIVE_LANE_ROW_COUNT * layout.getLaneCount();
      }
      observations.add(
          new InputObservation(
              input.joinId(),
              input.isBuild(),
              rowCount,
              !isComplete
                  || hasOuterFilter(input.node())
                  || topBounds.filter(top -> top.affects(input.node())).isPresent()));
    }
    return observations;
  }

  /** Returns the leaf or union at the start of the chain of probe sides. */
  private static PlanNode findSource(PlanNode node) {
    return node instanceof Join || node instanceof PlanNode.Unary
        ? findSource(node.children().getFirst())
        : node;
  }

  /** Returns whether a scanned row reaches {@code node} at once. */
  private static boolean isUnbuffered(PlanNode node) {
    return switch (node) {
      case Scan _ -> true;
      case Filter _, Project _, PerBucket _ -> isUnbuffered(node.children().getFirst());
      case Join join -> !join.type().tracksRightMatches() && isUnbuffered(join.left());
      default -> false;
    };
  }

  /** Returns whether a join outside {@code node} drops some of its rows by a runtime filter. */
  private static boolean hasOuterFilter(PlanNode node) {
    Set<Integer> ownFilterIds =
        Plans.findNodes(node, Join.class).stream()
            .flatMap(join -> join.runtimeFilters().stream())
            .map(RuntimeFilter::id)
            .collect(Collectors.toSet());
    return Plans.findNodes(node, Scan.class).stream()
        .flatMap(scan -> scan.runtimeFilters().stream())
        .anyMatch(target -> !ownFilterIds.contains(target.id()));
  }
}

package dev.trivet.coordinator.query;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import dev.trivet.plan.TaskLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;

/** Decides by the cost model where and how often a fragment is checkpointed. */
final class CheckpointPlanner {
  /** The part of a segment's predicted time that its checkpoints may cost. */
  private static final double MAX_COST_FRACTION = 0.03;

  /** A shorter range saves less than stopping and starting an attempt take. */
  private static final double MIN_RANGE_SECONDS = 0.5;

  /** The operators of all ranges exist at once. */
  private static final int MAX_RANGE_COUNT = 8;

  private static final int FORCED_RANGE_COUNT = 4;

  /** The part of a worker's memory for its own checkpoints. Those that it mirrors take as much. */
  private static final double MEMORY_FRACTION = 1.0 / 64;

  private final OptimizedPlan optimized;
  private final TaskLayout layout;
  private final ClusterResources resources;
  private final long maxBytes;

  CheckpointPlanner(OptimizedPlan optimized, TaskLayout layout, ClusterResources resources) {
    this.optimized = optimized;
    this.layout = layout;
    this.resources = resources;
    maxBytes =
        (long)
            (MEMORY_FRACTION
                * resources.workers().stream()
                    .mapToLong(ClusterResources.Worker::memoryBytes)
                    .min()
                    .orElseThrow());
  }

  /** Returns the checkpoints of the longest segment of {@code fragment} that can have any. */
  Optional<FragmentCheckpoints> planCheckpoints(Fragment fragment) {
    if (!optimized.settings().allows(Optimization.CHECKPOINTS) || layout.getTaskCount() == 1) {
      return Optional.empty();
    }
    return optimized.prediction().segments().stream()
        .filter(segment -> segment.fragmentId() == fragment.id())
        .filter(segment -> isForced() || getSeconds(segment) >= 2 * MIN_RANGE_SECONDS)
        .sorted(Comparator.comparingDouble(segment -> -getSeconds(segment)))
        .flatMap(segment -> planSegment(fragment, segment).stream())
        .findFirst();
  }

  private Optional<FragmentCheckpoints> planSegment(Fragment fragment, Segment segment) {
    List<Fragment> fragments = optimized.plan().fragments();
    CheckpointSites sites = new CheckpointSites(fragments, fragment);
    Optional<FragmentCheckpoints> found =
        segment.boundary() == Prediction.Boundary.RESULT
            ? sites
                .findSite(fragment.root())
                .flatMap(site -> planSite(fragment, segment, site, segment.rowCount()))
            : Optional.empty();
    PlanNode root =
        Plans.findNodes(fragment.root(), Join.class).stream()
            .filter(join -> join.id() == segment.consumerJoinId())
            .map(Join::right)
            .findAny()
            .orElse(fragment.root());
    for (PlanNode node : Plans.listProbePath(root)) {
      if (found.isEmpty() && node instanceof Exchange exchange) {
        double rowCount = optimized.prediction().rowCounts().getOrDefault(exchange.id(), 0.0);
        found =
            sites
                .findSite(exchange.input())
                .flatMap(site -> planSite(fragment, segment, site, rowCount));
      }
    }
    return found;
  }

  private Optional<FragmentCheckpoints> planSite(
      Fragment fragment, Segment segment, PlanNode site, double rowCount) {
    int rangeCount =
        isForced() ? FORCED_RANGE_COUNT : chooseRangeCount(site, rowCount, getSeconds(segment));
    return rangeCount < 2
        ? Optional.empty()
        : Optional.of(new FragmentCheckpoints(fragment, site, rangeCount, maxBytes));
  }

  /** Each range may emit all {@code rowCount} rows, since it may have all groups. */
  private int chooseRangeCount(PlanNode site, double rowCount, double seconds) {
    CostModel model = new CostModel(resources, layout);
    Tasks tasks = model.getHashTasks();
    int columnCount = site.outputs().size();
    RowSize rows = new RowSize(rowCount, columnCount, (double) columnCount * Long.SIZE, 0, 0);
    // The rows go to the mirror and to the next operator.
    Work rangeWork = model.getRepartitionWork(rows, tasks, tasks).multiply(2);
    for (PlanNode node : Plans.listProbePath(site)) {
      if (node instanceof Exchange exchange) {
        // Each stream ends with a block that is half empty, on average, and a lookup with a round.
        double messageCount = exchange.routing() instanceof Routing.Lookup ? 2 : 0.5;
        rangeWork = rangeWork.add(model.getMessageWork(tasks, tasks).multiply(messageCount));
      }
    }
    return (int)
        DoubleStream.of(
                1 + MAX_COST_FRACTION * seconds / rangeWork.getElapsedSeconds(),
                maxBytes / (rows.getEncodedBytes() * tasks.memoryFactor()),
                seconds / MIN_RANGE_SECONDS,
                (double) model.getBucketCount() / layout.getTaskCount(),
                MAX_RANGE_COUNT)
            .min()
            .orElseThrow();
  }

  private boolean isForced() {
    return optimized.settings().forces(Optimization.CHECKPOINTS);
  }

  private static double getSeconds(Segment segment) {
    return segment.work().getElapsedSeconds();
  }
}

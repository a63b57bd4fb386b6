package dev.trivet.optimizer;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.PlannerSettings.NodeShares;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.LaneAssigner;
import dev.trivet.optimizer.cost.NodeWeights;
import dev.trivet.optimizer.cost.RateNoise;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.Rewriter;
import dev.trivet.optimizer.search.LateMaterialization;
import dev.trivet.optimizer.search.PlanSearch;
import dev.trivet.optimizer.search.SearchContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.LaneLayout;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.Routing;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entry point: from the binder's logical plan to a distributed plan. */
public final class Optimizer {
  /**
   * A typical query's ratio of disk, network and CPU time, for the layout that the search assumes.
   */
  private static final Work TYPICAL_DEMAND = new Work(1, 0.5, 0.5, 0.5);

  /** A plan that may have to be abandoned must be clearly faster. */
  private static final double MAX_LATE_TIME_FRACTION = 0.95;

  private final PlanNode root;
  private final List<Column> resultColumns;
  private final ColumnAllocator allocator;
  private final ClusterResources resources;

  /** The rates that the search prices with. */
  private final ClusterResources assumedResources;

  private final PlannerSettings settings;
  private final Estimator estimator;
  private final List<List<String>> replicas;

  /**
   * The form of a top-N join that fetches wide columns last; null if there is none or it failed.
   */
  private @Nullable PlanNode lateRoot;

  /** The node shares that the search prices with. */
  private LaneLayout searchLayout;

  private int correctionCount;

  private Optimizer(
      PlanNode logicalRoot,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      ClusterResources resources,
      PlannerSettings settings) {
    this.resultColumns = resultColumns;
    this.allocator = allocator;
    this.resources = resources;
    this.settings = settings;
    assumedResources = resources.scaleRates(settings.diskRateFactor(), settings.linkRateFactor());
    root =
        Rewriter.rewrite(
            logicalRoot,
            resultColumns,
            allocator,
            scan -> snapshot.getTable(scan.tableId()).getRowCount());
    estimator = new Estimator(snapshot);
    replicas =
        Plans.findNodes(logicalRoot, Scan.class).isEmpty()
            ? Collections.nCopies(
                resources.workers().stream().mapToInt(Worker::laneCount).sum(), List.of())
            : snapshot.getScanPlacement().replicas();
    searchLayout = assignLanes(TYPICAL_DEMAND);
    PlanNode proposal =
        settings.strategy() == Strategy.BALANCED && settings.allows(Optimization.LATE_LOOKUPS)
            ? LateMaterialization.propose(root, estimator, allocator)
            : null;
    lateRoot = proposal == null ? null : ColumnPruner.prune(proposal, resultColumns);
  }

  /**
   * Returns the plan with the least predicted time. With one lane and no table, it is one fragment
   * without exchanges, unless a common table expression has several uses.
   */
  public static OptimizedPlan optimize(
      PlanNode root,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      ClusterResources resources,
      PlannerSettings settings) {
    long startNanos = System.nanoTime();
    ClusterResources all = RateNoise.removeNoise(resources);
    ClusterResources fast = NodeWeights.removeSlowWorkers(all);
    Optimizer optimizer = new Optimizer(root, resultColumns, allocator, snapshot, all, settings);
    if (settings.nodeShares() == NodeShares.UNIFORM || fast.equals(all)) {
      return optimizer.choosePlan(startNanos);
    }
    // Replicated work cannot be shared out, so a slow worker may cost more than it contributes.
    OptimizedPlan withSlow = optimizer.chooseWithFittedShares(startNanos);
    OptimizedPlan withoutSlow =
        new Optimizer(root, resultColumns, allocator, snapshot, fast, settings)
            .chooseWithFittedShares(startNanos);
    return withoutSlow.prediction().seconds() < withSlow.prediction().seconds()
        ? withoutSlow
        : withSlow;
  }

  /**
   * Searches twice, since shares for the typical demand misprice a worker with a slow link or CPU.
   */
  private OptimizedPlan chooseWithFittedShares(long startNanos) {
    searchLayout = choosePlan(startNanos).plan().layout();
    return choosePlan(startNanos);
  }

  private OptimizedPlan choosePlan(long startNanos) {
    PlanSearch.Result plain = search(root, settings);
    PlanSearch.Result late = lateRoot == null ? plain : search(lateRoot, settings);
    boolean isLate =
        late.prediction().seconds() < MAX_LATE_TIME_FRACTION * plain.prediction().seconds();
    PlanSearch.Result result = isLate ? late : plain;
    QueryPlan plan = fitLayout(result);
    double planningSeconds = (System.nanoTime() - startNanos) / 1e9;
    return new OptimizedPlan(
        plan,
        result.prediction(),
        settings,
        planningSeconds,
        this::predictAlternatives,
        error -> replan(result, isLate, error));
  }

  private @Nullable OptimizedPlan replan(
      PlanSearch.Result failed, boolean isLate, TrivetException error) {
    if (isLate && error.getSqlState() == SqlState.CARDINALITY_VIOLATION) {
      lateRoot = null;
      return choosePlan(System.nanoTime());
    }
    for (Map.Entry<Integer, RowCountCorrection> entry : failed.corrections().entrySet()) {
      if (error.getMessage().equals(Routing.Broadcast.describeExcess(entry.getKey()))) {
        estimator.addCorrection(entry.getValue());
        correctionCount++;
        return choosePlan(System.nanoTime());
      }
    }
    return null;
  }

  /**
   * Repartitioned rows are spilled and stored where they arrive. If the plan does either, it is
   * searched again with those rows divided like the scans, which moves them to the idler disks.
   */
  private PlanSearch.Result search(PlanNode plan, PlannerSettings restrictions) {
    CostModel model = new CostModel(assumedResources, searchLayout);
    PlanSearch.Result result = search(plan, restrictions, model);
    if (!result.writesToDisk()
        || !model.hasUnevenHashLaneDisks()
        || !settings.allows(Optimization.DISK_WEIGHTED_PARTITIONS)) {
      return result;
    }
    PlanSearch.Result weighted =
        search(
            plan,
            restrictions,
            new CostModel(assumedResources, searchLayout.withHashingOnScanLanes()));
    return weighted.prediction().seconds() < result.prediction().seconds() ? weighted : result;
  }

  private PlanSearch.Result search(PlanNode plan, PlannerSettings restrictions, CostModel model) {
    return new PlanSearch(
            new SearchContext(estimator, model, restrictions, allocator, correctionCount))
        .search(plan, resultColumns);
  }

  /** Fragments name no lane, so the node shares can follow the chosen plan's own mix of work. */
  private QueryPlan fitLayout(PlanSearch.Result result) {
    QueryPlan plan = result.plan();
    Work demand =
        new CostModel(assumedResources, plan.layout())
            .getMedianWorkerDemand(result.prediction().getTotalWork())
            .scaleTransfers(settings.diskRateFactor(), settings.linkRateFactor());
    LaneLayout layout = assignLanes(demand);
    return new QueryPlan(
        plan.fragments(),
        result.writesToDisk() && Arrays.equals(plan.layout().hashLanes(), plan.layout().scanLanes())
            ? layout.withHashingOnScanLanes()
            : layout,
        plan.resultColumns(),
        plan.resultOrder(),
        plan.offset(),
        plan.limit(),
        plan.memoryBytes());
  }

  private LaneLayout assignLanes(Work demand) {
    NodeWeights weights =
        settings.nodeShares() == NodeShares.UNIFORM
            ? NodeWeights.createUniform(resources)
            : NodeWeights.create(resources, demand);
    return LaneAssigner.assignLanes(resources, weights, replicas);
  }

  private Map<Strategy, Prediction> predictAlternatives() {
    Map<Strategy, Prediction> predictions = new TreeMap<>();
    for (Strategy strategy : Strategy.values()) {
      if (strategy != settings.strategy()) {
        predictions.put(strategy, search(root, settings.withStrategy(strategy)).prediction());
      }
    }
    return predictions;
  }
}

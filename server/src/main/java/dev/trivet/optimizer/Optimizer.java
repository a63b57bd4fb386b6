package dev.trivet.optimizer;

import static java.util.Objects.requireNonNull;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.PlannerSettings.NodeShares;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.NodeWeights;
import dev.trivet.optimizer.cost.RateNoise;
import dev.trivet.optimizer.cost.TaskAssigner;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.search.FinishedFragments;
import dev.trivet.optimizer.search.PlanSearch;
import dev.trivet.optimizer.search.SearchContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.TaskLayout;
import dev.trivet.sql.planner.PlanCopies;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The entry point: from the binder's logical plan to a distributed plan. */
public final class Optimizer {
  /**
   * A typical query's ratio of disk, network and CPU time, for the layout that the search assumes.
   */
  private static final Work TYPICAL_DEMAND = new Work(1, 0.5, 0.5, 0.5);

  /** A new plan must save this part of the remaining time, since both times are predictions. */
  private static final double MIN_REVISION_GAIN = 0.1;

  /** Stopping an attempt on every worker, and searching. */
  private static final double REVISION_SECONDS = 0.05;

  private static final int MAX_REVISION_COUNT = 4;

  private final LogicalForms forms;
  private final List<Column> resultColumns;
  private final ColumnAllocator allocator;
  private final ClusterResources resources;

  /** The rates that the search prices with. */
  private final ClusterResources assumedResources;

  private final PlannerSettings settings;
  private final Estimator estimator;
  private final LocalBroadcasts localBroadcasts;
  private final List<List<String>> replicas;
  private final long largestTableRowCount;

  /** The node shares that the search prices with. */
  private TaskLayout searchLayout;

  private int correctionCount;
  private int revisionCount;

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
    estimator = new Estimator(snapshot, settings.rowCountFactors());
    localBroadcasts = new LocalBroadcasts(snapshot, resources, settings);
    int laneCount = resources.workers().stream().mapToInt(Worker::laneCount).sum();
    forms =
        new LogicalForms(
            new RuleContext.Query(
                logicalRoot, resultColumns, allocator, snapshot, estimator, settings, laneCount));
    replicas =
        Plans.findNodes(logicalRoot, Scan.class).isEmpty()
            ? Collections.nCopies(laneCount, List.of())
            : snapshot.getScanPlacement().replicas();
    largestTableRowCount =
        Plans.findNodes(logicalRoot, Scan.class).stream()
            .mapToLong(scan -> snapshot.getTable(scan.tableId()).getRowCount())
            .max()
            .orElse(0);
    searchLayout = assignTasks(TYPICAL_DEMAND);
  }

  /**
   * Returns the plan with the least predicted time. With one task and no table, it is one fragment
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
    return choosePlan(startNanos, logical -> search(logical, settings), this::fitLayout);
  }

  private OptimizedPlan choosePlan(
      long startNanos,
      Function<PlanNode, PlanSearch.Result> searcher,
      Function<PlanSearch.Result, QueryPlan> finisher) {
    LogicalForms.Choice choice = forms.chooseForm(searcher);
    PlanCopies.checkSingleEvaluation(choice.form().getRoot(), allocator);
    PlanSearch.Result result = choice.result();
    QueryPlan plan = localBroadcasts.markBroadcasts(finisher.apply(result));
    double planningSeconds = (System.nanoTime() - startNanos) / 1e9;
    return new OptimizedPlan(
        plan,
        result.prediction(),
        settings,
        choice.form().getFiredRules(),
        planningSeconds,
        this::predictAlternatives,
        new ChosenPlan(result, plan.layout(), choice.speculation()));
  }

  private final class ChosenPlan implements OptimizedPlan.Replanner {
    private final PlanSearch.Result result;
    private final TaskLayout layout;
    private final @Nullable Optimization speculation;

    /**
     * Whether estimates were corrected while the current fragment ran. Its committed row count then
     * matches them, although this plan was chosen with the old ones.
     */
    private boolean needsSearchAtCommit;

    ChosenPlan(PlanSearch.Result result, TaskLayout layout, @Nullable Optimization speculation) {
      this.result = result;
      this.layout = layout;
      this.speculation = speculation;
    }

    @Override
    public @Nullable OptimizedPlan revise(RunState state) {
      if (!settings.allows(Optimization.REPLANNING) || revisionCount == MAX_REVISION_COUNT) {
        return null;
      }
      boolean isForced = settings.forces(Optimization.REPLANNING);
      List<RowCountCorrection> corrections =
          result.trace().findCorrections(state.fragmentId(), state.observations());
      boolean isCommitted = state.committedIds().contains(state.fragmentId());
      if (corrections.isEmpty() && !isForced && !(isCommitted && needsSearchAtCommit)) {
        return null;
      }
      needsSearchAtCommit = !isCommitted;
      estimator.addCorrections(corrections);
      double seconds = result.trace().predictRemainingSeconds(state.committedIds());
      // On a busy or slow cluster, elapsed time overstates what is done.
      double remainingSeconds =
          seconds - Math.min(state.runningSeconds(), state.scannedFraction() * seconds);
      double maxSeconds =
          isForced
              ? Double.POSITIVE_INFINITY
              : (1 - MIN_REVISION_GAIN) * remainingSeconds - REVISION_SECONDS;
      OptimizedPlan revised = maxSeconds > 0 ? planRemainder(state.committedIds()) : null;

      if (revised == null || revised.prediction().seconds() > maxSeconds) {
        return null;
      }
      revisionCount++;
      return revised;
    }

    @Override
    public OptimizedPlan replanLargeBroadcast(int joinId, Set<Integer> committedIds) {
      estimator.addCorrections(List.of(requireNonNull(result.corrections().get(joinId))));
      correctionCount++;
      return planRemainder(committedIds);
    }

    @Override
    public @Nullable OptimizedPlan replanWithoutSpeculation() {
      if (speculation == null) {
        return null;
      }
      forms.recordFailure(speculation);
      return choosePlan(System.nanoTime());
    }

    /** Committed outputs are partitioned by the running plan's layout, so that has to stay. */
    private OptimizedPlan planRemainder(Set<Integer> committedIds) {
      if (committedIds.isEmpty()) {
        return choosePlan(System.nanoTime());
      }
      FinishedFragments finished = result.trace().keepFragments(result, committedIds);
      CostModel model = new CostModel(assumedResources, layout);
      return choosePlan(
          System.nanoTime(),
          logical -> search(logical, settings, model, finished),
          PlanSearch.Result::plan);
    }
  }

  /**
   * Repartitioned rows are spilled and stored where they arrive. If the plan does either, it is
   * searched again with all rows divided by disk rate, which moves them to the idler disks.
   */
  private PlanSearch.Result search(PlanNode plan, PlannerSettings restrictions) {
    CostModel model = new CostModel(assumedResources, searchLayout);
    PlanSearch.Result result = search(plan, restrictions, model, FinishedFragments.NONE);
    if (!result.prediction().writesToDisk()
        || !model.hasUnevenHashTaskDisks()
        || !settings.allows(Optimization.DISK_WEIGHTED_PARTITIONS)) {
      return result;
    }
    TaskLayout weightedLayout =
        searchLayout.replicaShares().isEmpty()
            ? searchLayout.withHashingOnScanTasks()
            : assignDiskWeightedTasks(TYPICAL_DEMAND);
    PlanSearch.Result weighted =
        search(
            plan,
            restrictions,
            new CostModel(assumedResources, weightedLayout),
            FinishedFragments.NONE);
    return weighted.prediction().seconds() < result.prediction().seconds() ? weighted : result;
  }

  private PlanSearch.Result search(
      PlanNode plan, PlannerSettings restrictions, CostModel model, FinishedFragments finished) {
    return new PlanSearch(
            new SearchContext(estimator, model, restrictions, allocator, correctionCount, finished))
        .search(plan, resultColumns);
  }

  /** Fragments name no task, so the node shares can follow the chosen plan's own mix of work. */
  private QueryPlan fitLayout(PlanSearch.Result result) {
    QueryPlan plan = result.plan();
    Work demand =
        new CostModel(assumedResources, plan.layout())
            .getMedianWorkerDemand(result.prediction().getTotalWork())
            .scaleTransfers(settings.diskRateFactor(), settings.linkRateFactor());
    // A predicted fan-out is the least reliable estimate. Shares that wrongly assume a CPU limit
    // leave the slowest disks twice the work, while the opposite error costs about a tenth.
    boolean hasFanOut =
        result.prediction().rowCounts().values().stream()
            .anyMatch(
                rowCount -> rowCount > JoinEstimator.MAX_TRUSTED_FAN_OUT * largestTableRowCount);
    Work assumedDemand = hasFanOut ? TYPICAL_DEMAND : demand;
    return new QueryPlan(
        plan.fragments(),
        result.prediction().writesToDisk()
                && Arrays.equals(plan.layout().hashTasks(), plan.layout().scanTasks())
            ? assignDiskWeightedTasks(assumedDemand)
            : assignTasks(assumedDemand),
        plan.resultColumns(),
        plan.resultOrder(),
        plan.offset(),
        plan.limit(),
        plan.memoryBytes());
  }

  /** Cached buckets have to stay on their workers, so only reads can follow the disk rates. */
  private TaskLayout assignTasks(Work demand) {
    boolean isCacheInUse = resources.bufferCache().residentBytes() > 0;
    return assignTasks(
        demand,
        settings.allows(Optimization.REPLICA_READS)
            && (isCacheInUse || settings.forces(Optimization.REPLICA_READS)));
  }

  /** No other replica can take a worker's writes, so its rows have to follow its disk rate. */
  private TaskLayout assignDiskWeightedTasks(Work demand) {
    return assignTasks(demand, false).withHashingOnScanTasks();
  }

  private TaskLayout assignTasks(Work demand, boolean allowsReplicaReads) {
    NodeWeights weights =
        switch (settings.nodeShares()) {
          case UNIFORM -> NodeWeights.createUniform(resources);
          case MEASURED ->
              allowsReplicaReads
                  ? NodeWeights.createWithReplicaReads(resources, demand)
                  : NodeWeights.create(resources, demand);
        };
    return TaskAssigner.assignTasks(resources, weights, replicas);
  }

  private Map<Strategy, Prediction> predictAlternatives() {
    Map<Strategy, Prediction> predictions = new TreeMap<>();
    for (Strategy strategy : Strategy.values()) {
      if (strategy != settings.strategy()) {
        predictions.put(
            strategy,
            forms
                .chooseForm(logical -> search(logical, settings.withStrategy(strategy)))
                .result()
                .prediction());
      }
    }
    return predictions;
  }
}

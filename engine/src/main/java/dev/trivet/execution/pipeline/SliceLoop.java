package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.execution.join.KeyFilter;
import dev.trivet.execution.slice.DenseGroupSpec;
import dev.trivet.execution.slice.FetchSpec;
import dev.trivet.execution.slice.OwnerWeights;
import dev.trivet.execution.slice.SlicePlan;
import dev.trivet.execution.slice.SlicePlanner;
import dev.trivet.execution.slice.SliceRegion;
import dev.trivet.execution.slice.SliceScans;
import dev.trivet.execution.slice.SliceSizes;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.storage.scan.ScanFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the top of a {@link SliceRegion} once for each slice. All tasks start the slices in one
 * order and keep a few of them open, so the oldest unfinished one is open everywhere.
 */
final class SliceLoop implements Pipeline {
  final FragmentExecutor executor;
  final SlicePlan plan;
  final Scope regionScope;
  final int[] slices;
  final Map<Integer, FetchSpec> fetchSpecs;
  final IdentityHashMap<PlanNode, DenseGroupSpec> groupSpecs;

  private final Map<Integer, CompletableFuture<BuildSide>> sharedBuilds = new HashMap<>();
  private final Set<Integer> slicedFilterIds = new HashSet<>();
  private final List<ExchangeSpec> exchangeSpecs = new ArrayList<>();

  private final AtomicInteger startedCount = new AtomicInteger();

  SliceLoop(FragmentExecutor executor, SlicePlan plan, Scope taskScope) {
    this.executor = executor;
    this.plan = plan;
    regionScope = taskScope.enterRegion();
    slices = plan.listSlices();
    fetchSpecs =
        executor.context.getChoices().allows(Choice.FETCH_JOINS)
            ? FetchSpec.findAll(executor.analysis.getRoot(), plan, executor.analysis.getDomains())
            : Map.of();
    groupSpecs =
        executor.context.getChoices().allows(Choice.DENSE_GROUPS)
            ? DenseGroupSpec.findAll(plan, executor.analysis.getDomains())
            : new IdentityHashMap<>();
    for (PlanNode node : plan.getSlicedNodes()) {
      if (!(node instanceof Join join) || plan.isSliced(join)) {
        exchangeSpecs.addAll(executor.analysis.getExchanges(node));
      }
      if (node instanceof Join join && plan.isSliced(join)) {
        join.runtimeFilters().forEach(filter -> hideFilter(filter.id()));
      }
    }
    exchangeSpecs.forEach(spec -> executor.inputs.getExchanges().skipExchange(spec.id()));
    for (Join join : plan.getSharedJoins()) {
      sharedBuilds.put(
          join.id(),
          executor
              .getProfiler(join)
              .meter
              .callTask(() -> executor.joins.startBuild(join, regionScope)));
    }
    Choice.SLICES.recordUse();
    if (plan.hasResidualSlice()) {
      Choice.RESIDUAL_SLICES.recordUse();
    }
  }

  /** Plans the slices together with all other tasks. Returns null if the fragment is one slice. */
  static @Nullable SlicePlan planSlices(FragmentInputs inputs, int[] buckets) {
    List<SliceRegion> regions = inputs.findSliceRegions();
    return regions.isEmpty()
        ? null
        : SlicePlanner.planSlices(
                regions,
                new TaskScans(inputs.getTables().getSliceTables(), buckets),
                inputs.getExchanges().getPeerMessages())
            .orElse(null);
  }

  @Override
  public void run(List<BatchSink> sinks) {
    SinkPool pool = new SinkPool(sinks);
    int openCount = Math.min(slices.length, SliceSizes.getOpenSliceCount(sinks.size()));
    // Off unless forced: see journal/slices.md.
    boolean movesOwners = executor.context.getChoices().forces(Choice.MOVING_OWNERS);
    var weights =
        new OwnerWeights(
            executor.layout,
            slices.length,
            openCount,
            movesOwners,
            executor.inputs.getExchanges().getPeerMessages());
    executor.runConcurrently(openCount, _ -> runSlices(weights, pool));
    sharedBuilds.values().forEach(build -> Futures.await(build).release());
    regionScope.releaseFilterMemory();
    executor.runLanes(lane -> sinks.get(lane).finish());
  }

  /** Returns the table of a shared join, of which the caller must end one use. */
  CompletableFuture<BuildSide> retainSharedBuild(Join join) {
    return requireNonNull(sharedBuilds.get(join.id()))
        .thenApply(
            side -> {
              side.retain(1);
              return side;
            });
  }

  @SuppressWarnings("ReferenceEquality") // Equal subplans may occur in several places.
  int findNodeIndex(PlanNode node) {
    return (int) plan.getSlicedNodes().stream().takeWhile(other -> other != node).count();
  }

  @Nullable CompletableFuture<Optional<KeyFilter>> findSharedFilter(int filterId) {
    return slicedFilterIds.contains(filterId) ? null : getRegionFilter(filterId);
  }

  private CompletableFuture<Optional<KeyFilter>> getRegionFilter(int filterId) {
    return regionScope.find(executor.analysis.getFilterLevel(filterId)).getFilter(filterId);
  }

  /** A slice's filter covers only that slice, so a scan outside the slices runs without it. */
  private void hideFilter(int filterId) {
    slicedFilterIds.add(filterId);
    getRegionFilter(filterId).complete(Optional.empty());
  }

  private void runSlices(OwnerWeights weights, BatchSink sink) {
    for (int position; (position = startedCount.getAndIncrement()) < slices.length; ) {
      try (FragmentExchanges exchanges =
          executor.inputs.getExchanges().openSlice(position + 1, exchangeSpecs)) {
        new Slice(this, position, exchanges, weights).run(sink);
      }
    }
  }

  private record TaskScans(FragmentTables tables, int[] buckets) implements SliceScans {
    @Override
    public void visitPages(Scan scan, ScanFilter filter) {
      List<Column> columns = scan.columns().stream().map(ScanColumn::column).toList();
      List<ScanFilter> filters = new ArrayList<>(PredicateFilter.split(scan.filter(), columns));
      filters.add(filter);
      tables.openSource(scan).visitPages(buckets, filters);
    }

    @Override
    public BatchReader openReader(Scan scan, List<Column> outputs, List<ScanFilter> filters) {
      var narrowed =
          new Scan(
              scan.tableId(), scan.tableName(), scan.columns(), scan.filter(), List.of(), outputs);
      return tables.openSource(narrowed).openReader(buckets, filters);
    }
  }
}

package dev.trivet.optimizer;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Rewriter;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.optimizer.search.DeferredJoins;
import dev.trivet.optimizer.search.DependentAggregation;
import dev.trivet.optimizer.search.LateMaterialization;
import dev.trivet.optimizer.search.OuterJoinUnion;
import dev.trivet.optimizer.search.PlanSearch;
import dev.trivet.optimizer.search.SemiJoinReduction;
import dev.trivet.optimizer.search.TopRejoin;
import dev.trivet.optimizer.skew.SkewRewriter;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The equivalent logical plans of one query, which compete by cost. Each rewrite is offered the
 * best form so far. A form is made once, so that corrections and committed outputs apply to it in
 * every later search.
 */
final class LogicalForms {
  /** A plan that repeats work, or that may have to be abandoned, must be clearly faster. */
  private static final double MAX_RISKY_TIME_FRACTION = 0.95;

  /**
   * A common table expression with this part of its largest scan's rows may cost more to store than
   * to repeat.
   */
  private static final double MIN_INLINED_ROW_FRACTION = 0.25;

  /** Rewrites copy subplans and each form costs a search, so a larger plan runs as it is. */
  private static final int MAX_REWRITTEN_NODE_COUNT = 1000;

  private final PlanNode boundRoot;
  private final List<Column> resultColumns;
  private final ColumnAllocator allocator;
  private final CatalogSnapshot snapshot;
  private final Estimator estimator;
  private final PlannerSettings settings;
  private final int laneCount;
  private final PlanNode root;
  private final List<Rewrite> rewrites;
  private final List<Rewrite> speculativeRewrites;
  private final Rewrite rejoinRewrite;
  private final Set<Optimization> failedOptimizations = EnumSet.noneOf(Optimization.class);

  /**
   * A form and its best plan.
   *
   * @param speculation the optimization whose assumption the plan checks, or null. The plan raises
   *     a cardinality violation if that assumption is false.
   */
  record Choice(PlanNode root, PlanSearch.Result result, @Nullable Optimization speculation) {}

  LogicalForms(
      PlanNode boundRoot,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      Estimator estimator,
      PlannerSettings settings,
      int laneCount) {
    this.laneCount = laneCount;
    this.boundRoot = boundRoot;
    this.resultColumns = resultColumns;
    this.allocator = allocator;
    this.snapshot = snapshot;
    this.estimator = estimator;
    this.settings = settings;
    root = simplifyPlan(boundRoot);
    rewrites =
        List.of(
            new Rewrite(
                Optimization.CTE_INLINING, MAX_RISKY_TIME_FRACTION, _ -> inlineSharedInputs()),
            new Rewrite(
                Optimization.EAGER_AGGREGATION,
                1,
                plan ->
                    DependentAggregation.propose(
                        plan,
                        estimator,
                        allocator,
                        settings.forces(Optimization.EAGER_AGGREGATION))),
            new Rewrite(
                Optimization.REPLICATION,
                MAX_RISKY_TIME_FRACTION,
                plan ->
                    OuterJoinUnion.propose(
                        plan, estimator, allocator, settings.forces(Optimization.REPLICATION))),
            new Rewrite(
                Optimization.SEMI_JOIN_REDUCTION,
                MAX_RISKY_TIME_FRACTION,
                plan ->
                    SemiJoinReduction.propose(
                        plan,
                        estimator,
                        allocator,
                        settings.forces(Optimization.SEMI_JOIN_REDUCTION))));
    rejoinRewrite =
        new Rewrite(
            Optimization.LATE_LOOKUPS,
            MAX_RISKY_TIME_FRACTION,
            plan -> TopRejoin.propose(plan, estimator, allocator));
    speculativeRewrites =
        List.of(
            new Rewrite(
                Optimization.LATE_LOOKUPS,
                MAX_RISKY_TIME_FRACTION,
                plan -> LateMaterialization.propose(plan, estimator, allocator)),
            createDeferral(DeferredJoins.Extent.NARROW_CONDITIONS),
            createDeferral(DeferredJoins.Extent.ALL));
  }

  private Rewrite createDeferral(DeferredJoins.Extent extent) {
    boolean isForced = settings.forces(Optimization.DEFERRED_JOINS);
    return new Rewrite(
        Optimization.DEFERRED_JOINS,
        MAX_RISKY_TIME_FRACTION,
        plan -> DeferredJoins.propose(plan, estimator, allocator, extent, isForced));
  }

  Choice chooseForm(Function<PlanNode, PlanSearch.Result> searcher) {
    Choice best = new Choice(root, searcher.apply(root), null);
    for (Rewrite rewrite : rewrites) {
      best = rewrite.improveChoice(best, best.root(), searcher);
    }
    // These are alternatives.
    PlanNode base = best.root();
    for (Rewrite rewrite : speculativeRewrites) {
      if (!failedOptimizations.contains(rewrite.optimization)) {
        best = rewrite.improveChoice(best, root, searcher);
      }
    }
    return rejoinRewrite.improveChoice(best, base, searcher);
  }

  /** Leaves out the forms with {@code speculation} from now on. */
  void recordFailure(Optimization speculation) {
    failedOptimizations.add(speculation);
    // A form with deferred joins has late lookups too.
    failedOptimizations.add(Optimization.DEFERRED_JOINS);
  }

  private PlanNode simplifyPlan(PlanNode plan) {
    PlanNode rewritten =
        Rewriter.rewrite(
            plan,
            resultColumns,
            allocator,
            scan -> snapshot.getTable(scan.tableId()).getRowCount());
    return settings.allows(Optimization.PARTITION_SPLITTING)
        ? SkewRewriter.rewritePlan(
            rewritten,
            resultColumns,
            estimator,
            allocator,
            laneCount,
            settings.forces(Optimization.PARTITION_SPLITTING))
        : rewritten;
  }

  /**
   * Inlines all shared inputs or none: one that stayed could get other columns under the same
   * identifier.
   */
  private @Nullable PlanNode inlineSharedInputs() {
    List<Shared> uses = Plans.findNodes(SharedInputs.inlineCheapInputs(boundRoot), Shared.class);
    boolean isPromising =
        !uses.isEmpty() && Plans.findNodes(root, Shared.class).stream().anyMatch(this::isLarge);
    return isPromising && uses.stream().allMatch(use -> PlanProperties.isRepeatable(use.input()))
        ? simplifyPlan(
            PlanNodes.transformBottomUp(
                boundRoot, node -> node instanceof Shared shared ? shared.input() : node))
        : null;
  }

  private boolean isLarge(Shared shared) {
    return settings.forces(Optimization.CTE_INLINING)
        || Plans.findNodes(shared, Scan.class).stream()
            .allMatch(
                scan ->
                    estimator.estimate(shared).rowCount()
                        >= MIN_INLINED_ROW_FRACTION * estimator.estimate(scan).rowCount());
  }

  /** One rewrite, and what it has made of each form. */
  private final class Rewrite {
    private final Optimization optimization;
    private final double maxTimeFraction;
    private final Function<PlanNode, @Nullable PlanNode> proposer;
    private final IdentityHashMap<PlanNode, Optional<PlanNode>> forms = new IdentityHashMap<>();

    Rewrite(
        Optimization optimization,
        double maxTimeFraction,
        Function<PlanNode, @Nullable PlanNode> proposer) {
      this.optimization = optimization;
      this.maxTimeFraction = maxTimeFraction;
      this.proposer = proposer;
    }

    /**
     * Returns the rewritten form of {@code plan} if it beats {@code best}, and otherwise {@code
     * best}.
     */
    Choice improveChoice(
        Choice best, PlanNode plan, Function<PlanNode, PlanSearch.Result> searcher) {
      if (!settings.allows(optimization)
          || Plans.findNodes(plan, PlanNode.class).size() > MAX_REWRITTEN_NODE_COUNT) {
        return best;
      }
      return forms
          .computeIfAbsent(
              plan,
              _ ->
                  Optional.ofNullable(proposer.apply(plan))
                      .map(form -> ColumnPruner.prune(form, resultColumns)))
          .map(
              form ->
                  new Choice(
                      form,
                      searcher.apply(form),
                      speculativeRewrites.contains(this) ? optimization : null))
          .filter(
              choice ->
                  settings.forces(optimization)
                      || choice.result().getCostSeconds()
                          < maxTimeFraction * best.result().getCostSeconds())
          .orElse(best);
    }
  }
}

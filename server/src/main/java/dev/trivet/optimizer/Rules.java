package dev.trivet.optimizer;

import static dev.trivet.optimizer.rewrite.Rule.forEachNode;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.rewrite.AggregateSimplifier;
import dev.trivet.optimizer.rewrite.CalendarRanges;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.ConstantJoins;
import dev.trivet.optimizer.rewrite.DecimalNarrowing;
import dev.trivet.optimizer.rewrite.DistinctAggregates;
import dev.trivet.optimizer.rewrite.EnforcedKeys;
import dev.trivet.optimizer.rewrite.NumericSplitting;
import dev.trivet.optimizer.rewrite.PredicatePushdown;
import dev.trivet.optimizer.rewrite.RankLimits;
import dev.trivet.optimizer.rewrite.Rule;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.rewrite.SharedFilters;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.optimizer.rewrite.Simplifier;
import dev.trivet.optimizer.rewrite.UnusedJoins;
import dev.trivet.optimizer.search.DeferredJoins;
import dev.trivet.optimizer.search.DependentAggregation;
import dev.trivet.optimizer.search.LateMaterialization;
import dev.trivet.optimizer.search.OuterJoinUnion;
import dev.trivet.optimizer.search.SemiJoinReduction;
import dev.trivet.optimizer.search.TopRejoin;
import dev.trivet.optimizer.skew.SkewRewriter;
import dev.trivet.plan.PlanNode;
import java.util.List;

/** Every rewrite of logical plans, in order. A new {@link Rule} gets a line in one of the lists. */
final class Rules {
  /** A plan that repeats work, or that may have to be abandoned, must be clearly faster. */
  private static final double MAX_RISKY_TIME_FRACTION = 0.95;

  private static final Step PREDICATE_PUSHDOWN =
      new NamedRule(Optimization.PREDICATE_PUSHDOWN, PredicatePushdown::pushPredicates);
  private static final Step SHARED_FILTERS =
      new NamedRule(Optimization.SHARED_FILTERS, SharedFilters::pushIntoSharedInputs);

  /** It also drops the unread values that could raise an error. */
  private static final Step COLUMN_PRUNING =
      new Required((plan, context) -> ColumnPruner.prune(plan, context.getResultColumns()));

  /**
   * The result cache and materialized views identify a query by the result of these steps, and
   * apply it to later rows. So these keep every type and call, and use no estimate or value range.
   */
  static final List<Step> NORMALIZATION =
      List.of(
          new NamedRule(Optimization.CHEAP_CTE_INLINING, SharedInputs::inlineCheapInputs),
          new Required(forEachNode((node, _) -> Simplifier.normalizeNode(node))),
          new NamedRule(
              Optimization.SINGLE_ROW_JOINS,
              forEachNode((node, _) -> Simplifier.simplifySingleRowJoin(node))),
          PREDICATE_PUSHDOWN,
          SHARED_FILTERS,
          COLUMN_PRUNING,
          new Loop(
              List.of(
                  new NamedRule(
                      Optimization.CONSTANT_JOINS,
                      forEachNode((node, _) -> ConstantJoins.inlineConstants(node))),
                  new NamedRule(
                      Optimization.UNUSED_JOINS, (plan, _) -> UnusedJoins.removeJoins(plan))),
              List.of(PREDICATE_PUSHDOWN, SHARED_FILTERS, COLUMN_PRUNING)));

  /** These follow {@link #NORMALIZATION}, and may rely on the snapshot's statistics and keys. */
  static final List<Step> SPECIALIZATION =
      List.of(
          new Loop(
              List.of(new NamedRule(Optimization.ENFORCED_KEYS, EnforcedKeys::removeOperators)),
              List.of(COLUMN_PRUNING)),
          new NamedRule(Optimization.CALENDAR_RANGES, forEachNode(CalendarRanges::rewriteScan)),
          new NamedRule(
              Optimization.RANK_LIMITS, forEachNode((node, _) -> RankLimits.limitWindow(node))),
          new Required(DistinctAggregates::removeDistinctCalls),
          new NamedRule(
              Optimization.AGGREGATE_SIMPLIFICATION, AggregateSimplifier::simplifyAggregates),
          new NamedRule(Optimization.NUMERIC_SPLITTING, NumericSplitting::splitNumerics),
          new NamedRule(Optimization.DECIMAL_NARROWING, DecimalNarrowing::narrowDecimals),
          COLUMN_PRUNING,
          new NamedRule(Optimization.PARTITION_SPLITTING, SkewRewriter::splitPartitions));

  /** The rules that can lose. Each costs a search if it fires: see {@link LogicalForms}. */
  static final List<Alternative> ALTERNATIVES =
      List.of(
          createRisky(Optimization.CTE_INLINING, CteInlining::propose, Base.BEST),
          new Alternative(
              new NamedRule(Optimization.EAGER_AGGREGATION, DependentAggregation::propose),
              Base.BEST,
              1),
          createRisky(Optimization.REPLICATION, OuterJoinUnion::propose, Base.BEST),
          createRisky(Optimization.SEMI_JOIN_REDUCTION, SemiJoinReduction::propose, Base.BEST),
          createRisky(Optimization.LATE_LOOKUPS, LateMaterialization::propose, Base.SPECULATION),
          createRisky(
              Optimization.DEFERRED_JOINS,
              DeferredJoins.createRule(DeferredJoins.Extent.NARROW_CONDITIONS),
              Base.SPECULATION),
          createRisky(
              Optimization.DEFERRED_JOINS,
              DeferredJoins.createRule(DeferredJoins.Extent.ALL),
              Base.SPECULATION),
          createRisky(Optimization.LATE_LOOKUPS, TopRejoin::propose, Base.BEST));

  sealed interface Step {}

  /** A step that execution or the meaning of SQL needs. It is no rule, and cannot be disabled. */
  record Required(Rule rewrite) implements Step {}

  /** A rule with its name in the settings and in EXPLAIN. */
  record NamedRule(Optimization name, Rule rule) implements Step {
    /** Returns {@code plan} itself unless the rule fires. */
    PlanNode applyTo(PlanNode plan, RuleContext context) {
      return context.applyRule(name, plan, input -> rule.rewritePlan(input, context));
    }
  }

  /**
   * Rules that can enable each other, and that are repeated until none fires. Each gets a plan with
   * pushed predicates and pruned columns, because {@code cleanup} follows each one that fires.
   */
  record Loop(List<NamedRule> rules, List<Step> cleanup) implements Step {}

  /** The form that an {@link Alternative} rewrites. */
  enum Base {
    /** The cheapest one so far that is no speculation. */
    BEST,

    /**
     * The one without any alternative. The result checks an assumption while it runs, and raises a
     * cardinality violation if that is false.
     */
    SPECULATION
  }

  /** A rule whose result wins if it takes less than {@code maxTimeFraction} of the best time. */
  record Alternative(NamedRule rule, Base base, double maxTimeFraction) {}

  private Rules() {}

  private static Alternative createRisky(Optimization name, Rule rule, Base base) {
    return new Alternative(new NamedRule(name, rule), base, MAX_RISKY_TIME_FRACTION);
  }
}

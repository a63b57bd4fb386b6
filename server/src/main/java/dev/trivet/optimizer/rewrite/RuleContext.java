package dev.trivet.optimizer.rewrite;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a {@link Rule} may know of its query, and the rules that have fired on one of its plans. */
public final class RuleContext {
  /**
   * What all forms of a plan have in common.
   *
   * @param boundPlan the plan before any rewrite
   * @param laneCount the lanes of all workers
   */
  public record Query(
      PlanNode boundPlan,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot,
      Estimator estimator,
      PlannerSettings settings,
      int laneCount) {}

  private final Query query;
  private final Set<Optimization> firedRules = EnumSet.noneOf(Optimization.class);

  public RuleContext(Query query) {
    this.query = query;
  }

  /** Returns a context with the default settings, for a plan that is analyzed and not executed. */
  public static RuleContext createForAnalysis(
      PlanNode plan,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      CatalogSnapshot snapshot) {
    return new RuleContext(
        new Query(
            plan,
            resultColumns,
            allocator,
            snapshot,
            new Estimator(snapshot, List.of()),
            PlannerSettings.DEFAULT,
            1));
  }

  /**
   * Returns what {@code rewrite} makes of {@code input}, and records that {@code rule} has fired.
   * Returns {@code input} itself if the rule is disabled, or if the result is null or equal to it.
   */
  public <T> T applyRule(Optimization rule, T input, Function<T, @Nullable T> rewrite) {
    if (!rule.isRule()) {
      throw new IllegalArgumentException("the optimization " + rule + " is not declared as a rule");
    }
    T result = query.settings().allows(rule) ? rewrite.apply(input) : null;
    if (result == null || result.equals(input)) {
      return input;
    }
    firedRules.add(rule);
    return result;
  }

  /** Returns a context for another form of the plan, whose further rules do not count here. */
  public RuleContext fork() {
    RuleContext copy = new RuleContext(query);
    copy.firedRules.addAll(firedRules);
    return copy;
  }

  /** Returns the plan before any rewrite, and forgets the rules that have fired since. */
  public PlanNode restartFromBoundPlan() {
    firedRules.clear();
    return query.boundPlan();
  }

  public Set<Optimization> getFiredRules() {
    return Collections.unmodifiableSet(firedRules);
  }

  /** Returns whether {@code rule} must apply even where it is predicted to lose. */
  public boolean isForced(Optimization rule) {
    return query.settings().forces(rule);
  }

  public List<Column> getResultColumns() {
    return query.resultColumns();
  }

  public ColumnAllocator getAllocator() {
    return query.allocator();
  }

  public CatalogSnapshot getSnapshot() {
    return query.snapshot();
  }

  /** It accepts only plans without RIGHT joins and DISTINCT calls. */
  public Estimator getEstimator() {
    return query.estimator();
  }

  public int getLaneCount() {
    return query.laneCount();
  }
}

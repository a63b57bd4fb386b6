package dev.trivet.optimizer;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.Rules.Alternative;
import dev.trivet.optimizer.Rules.Base;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.search.PlanSearch;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.Plans;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The equivalent logical plans of one query, which {@link Rules#ALTERNATIVES} make and which
 * compete by cost. A form is made once, so that corrections and committed outputs apply to it in
 * every later search.
 */
final class LogicalForms {
  /** Rewrites copy subplans and each form costs a search, so a larger plan runs as it is. */
  private static final int MAX_REWRITTEN_NODE_COUNT = 1000;

  private final Form initial;
  private final Set<Optimization> failedSpeculations = EnumSet.noneOf(Optimization.class);

  /**
   * A form and its best plan.
   *
   * @param speculation the optimization whose assumption the plan checks, or null. The plan raises
   *     a cardinality violation if that assumption is false.
   */
  record Choice(Form form, PlanSearch.Result result, @Nullable Optimization speculation) {}

  /** One logical plan, and what each alternative has made of it. */
  static final class Form {
    private final PlanNode root;
    private final RuleContext context;
    private final Map<Alternative, Optional<Form>> successors = new HashMap<>();

    private Form(PlanNode root, RuleContext context) {
      this.root = root;
      this.context = context;
    }

    PlanNode getRoot() {
      return root;
    }

    Set<Optimization> getFiredRules() {
      return context.getFiredRules();
    }

    private Optional<Form> applyAlternative(Alternative alternative) {
      if (Plans.findNodes(root, PlanNode.class).size() > MAX_REWRITTEN_NODE_COUNT) {
        return Optional.empty();
      }
      RuleContext fork = context.fork();
      PlanNode plan = alternative.rule().applyTo(root, fork);
      return plan.equals(root)
          ? Optional.empty()
          : Optional.of(new Form(ColumnPruner.prune(plan, context.getResultColumns()), fork));
    }
  }

  LogicalForms(RuleContext.Query query) {
    RuleContext context = new RuleContext(query);
    initial = new Form(Rewriter.rewritePlan(query.boundPlan(), context), context);
  }

  Choice chooseForm(Function<PlanNode, PlanSearch.Result> searcher) {
    Choice best = new Choice(initial, searcher.apply(initial.root), null);
    Form bestWithoutSpeculation = initial;
    for (Alternative alternative : Rules.ALTERNATIVES) {
      Optimization name = alternative.rule().name();
      boolean isSpeculation = alternative.base() == Base.SPECULATION;
      if (isSpeculation && failedSpeculations.contains(name)) {
        continue;
      }
      Form base = isSpeculation ? initial : bestWithoutSpeculation;
      Form form = base.successors.computeIfAbsent(alternative, base::applyAlternative).orElse(null);
      if (form == null) {
        continue;
      }

      PlanSearch.Result result = searcher.apply(form.root);
      if (form.context.isForced(name)
          || result.getCostSeconds()
              < alternative.maxTimeFraction() * best.result().getCostSeconds()) {
        best = new Choice(form, result, isSpeculation ? name : null);
        bestWithoutSpeculation = isSpeculation ? bestWithoutSpeculation : form;
      }
    }
    return best;
  }

  /** Leaves out the forms with {@code speculation} from now on. */
  void recordFailure(Optimization speculation) {
    failedSpeculations.add(speculation);
    // A form with deferred joins has late lookups too.
    failedSpeculations.add(Optimization.DEFERRED_JOINS);
  }
}

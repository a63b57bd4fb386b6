package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.plan.Routing;
import java.util.function.Predicate;

/**
 * Prices a chosen plan again after its row counts were corrected, by repeating its steps. The
 * search cannot do that, because it prunes a plan that has become a bad one.
 */
final class PlanRepricer {
  private final SearchContext context;
  private final SearchContext contextWithoutFilters;
  private final Predicate<Step> isCommitted;

  /** {@code isCommitted} tests whether the output of a {@link Step.Materialize} exists. */
  PlanRepricer(SearchContext context, Predicate<Step> isCommitted) {
    this.context = context;
    this.isCommitted = isCommitted;
    contextWithoutFilters = context.withoutRuntimeFilters();
  }

  /** Returns {@code planned} with the sizes and the cost that follow from the current estimates. */
  Candidate reprice(Candidate planned) {
    return switch (planned.step()) {
      case Step.Source _ -> planned;
      case Step.HashJoin join -> repriceJoin(planned, join);
      case Step.Operator operator -> repriceOperator(planned, operator.input());
      case Step.Transfer transfer -> repriceTransfer(planned, transfer, reprice(transfer.input()));
      case Step.Materialize stored ->
          isCommitted.test(stored)
              ? planned.reread(stored, planned.size())
              : reprice(stored.input()).materialize(stored.residentFraction());
      case Step.Concatenate union ->
          replaceCost(
              planned,
              planned.size(),
              union.inputs().stream()
                  .map(input -> reprice(input).cost())
                  .reduce(Cost::concatenate)
                  .orElseThrow());
    };
  }

  /** An operator's work is taken to grow with its input, and the groups of an aggregate to stay. */
  private Candidate repriceOperator(Candidate planned, Candidate plannedInput) {
    Candidate input = reprice(plannedInput);
    double ratio = input.size().rowCount() / plannedInput.size().rowCount();
    Cost before = plannedInput.cost();
    Cost after = planned.cost();
    Work work = after.getFragmentWork().add(before.getFragmentWork().multiply(-1)).multiply(ratio);
    double stateBytes = after.heldBytes() - before.heldBytes();
    return after.past().phaseDepth() > before.past().phaseDepth()
        ? replaceCost(planned, planned.size(), input.cost().closePipeline(work, after.heldBytes()))
        : replaceCost(
            planned,
            planned.size().multiplyRows(stateBytes > 0 ? 1 : ratio),
            input.cost().addStage(work, stateBytes));
  }

  private Candidate repriceTransfer(Candidate planned, Step.Transfer transfer, Candidate input) {
    if (transfer.routing() instanceof Routing.Broadcast) {
      Work work = context.model().getBroadcastWork(input.size());
      return replaceCost(planned, input.size(), input.cost().addStage(work, 0));
    }
    if (transfer.routing() instanceof Routing.Lookup) {
      Cost before = transfer.input().cost();
      double ratio = input.size().rowCount() / planned.size().rowCount();
      Work work = planned.cost().getOpenWork().add(before.getOpenWork().multiply(-1));
      double poolBytes = planned.cost().heldBytes() - before.heldBytes();
      return replaceCost(
          planned, input.size(), input.cost().addStage(work.multiply(ratio), poolBytes));
    }
    return input.addExchange(transfer.routing(), planned.distribution(), context.model());
  }

  private Candidate repriceJoin(Candidate planned, Step.HashJoin join) {
    JoinProblem problem = join.problem();
    double outputRatio = computeRatio(problem, problem.probeMask() | problem.buildMask());
    double probeRatio = computeRatio(problem, problem.probeMask());
    boolean isReplicated =
        join.build().step() instanceof Step.Transfer transfer
            && transfer.routing() instanceof Routing.Broadcast;
    boolean hasFilter =
        join.globalFilter()
            || ColocatedFilter.isAvailable(problem, join.probe(), join.build())
            || RangeFilter.chooseFilter(
                    context,
                    problem,
                    problem.findFilterKeys(join.probe().sourceIds()),
                    join.probe().size().rowCount())
                != null;
    Candidate repriced =
        JoinCosts.createJoin(
            hasFilter ? context : contextWithoutFilters,
            problem.withOutput(
                problem.outputSize().multiplyRows(outputRatio),
                Math.min(1, problem.matchFraction() * outputRatio / probeRatio)),
            repriceSide(join.probe(), probeRatio),
            repriceSide(join.build(), computeRatio(problem, problem.buildMask())),
            isReplicated
                ? JoinCosts.Locality.REPLICATED
                : join.perBucket() ? JoinCosts.Locality.PER_BUCKET : JoinCosts.Locality.PER_TASK);
    return repriced.withDistribution(planned.distribution());
  }

  private Candidate repriceSide(Candidate planned, double ratio) {
    if (planned.step() instanceof Step.Transfer transfer) {
      return repriceTransfer(planned, transfer, repriceSide(transfer.input(), ratio));
    }
    RowSize size = planned.size().multiplyRows(ratio);
    return planned.step() instanceof Step.Materialize && isCommitted.test(planned.step())
        ? planned.reread(planned.step(), size)
        : replaceCost(planned, size, reprice(planned).cost());
  }

  private double computeRatio(JoinProblem problem, long mask) {
    JoinEstimator planned = problem.estimator();
    return context.estimator().findCounterpart(planned).estimateRowCount(mask)
        / planned.estimateRowCount(mask);
  }

  private static Candidate replaceCost(Candidate planned, RowSize size, Cost cost) {
    return new Candidate(planned.step(), size, planned.distribution(), cost, planned.sourceIds());
  }
}

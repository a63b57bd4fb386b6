package dev.trivet.optimizer.search;

import dev.trivet.optimizer.Prediction;
import dev.trivet.optimizer.cost.CostModel;
import dev.trivet.optimizer.cost.CpuCosts;
import dev.trivet.optimizer.estimate.RowCountCorrection;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.SortKey;
import java.util.List;
import java.util.Map;

/** Finds the fastest distributed plan for a rewritten logical plan. */
public final class PlanSearch {
  private final SearchContext context;
  private final PlanBuilder builder;
  private final RelationPlanner planner;

  /**
   * The chosen plan and its prediction.
   *
   * @param corrections for each replicated join, what to assume if its build side exceeds its limit
   * @param evictionSeconds what the plan's memory costs later scans
   */
  public record Result(
      QueryPlan plan,
      Prediction prediction,
      Map<Integer, RowCountCorrection> corrections,
      PlanTrace trace,
      double evictionSeconds) {
    public double getCostSeconds() {
      return prediction.seconds() + evictionSeconds;
    }
  }

  public PlanSearch(SearchContext context) {
    this.context = context;
    builder = new PlanBuilder(context);
    planner = new RelationPlanner(context, builder);
  }

  /** Plans {@code root}. A {@link Sort} that only projections follow gives the result's order. */
  public Result search(PlanNode root, List<Column> resultColumns) {
    Sort sort = PlanNodes.findResultSort(root);
    Candidate best;
    if (sort == null) {
      best = planner.plan(root).getFastest();
    } else {
      best =
          planner
              .planSortInput(sort)
              .map(candidate -> new SortPlanner(context).sortEachTask(candidate, sort))
              .getFastest();
    }
    List<SortKey> order = sort == null || best.distribution().isSingle() ? List.of() : sort.keys();
    List<Column> orderColumns = PlanNodes.getSortColumns(order);
    List<Column> outputs =
        PlanNodes.concat(resultColumns, orderColumns).stream().distinct().toList();
    Candidate result =
        best.addOperator(
            node ->
                PlanNodes.selectColumns(
                    sort == null ? node : addProjections(root, node, orderColumns), outputs),
            best.size(),
            best.distribution(),
            CpuCosts.getTransferNanos(best.size()));
    boolean isLimited = sort != null && !best.distribution().isSingle();
    CostModel model = context.model();
    QueryPlan plan =
        new QueryPlan(
            builder.finish(result),
            model.getLayout(),
            resultColumns,
            order,
            sort != null && isLimited ? sort.offset() : 0,
            sort != null && isLimited ? sort.limit() : Sort.NO_LIMIT,
            (long) builder.getPeakBytes(result));
    return new Result(
        plan,
        builder.createPrediction(result, model.getDeliverySeconds(result.size())),
        builder.getCorrections(),
        builder.getTrace(),
        model.getEvictionSeconds((double) plan.memoryBytes()));
  }

  /**
   * Applies the projections above the result's sort to {@code sorted}, and keeps {@code
   * orderColumns}.
   */
  private static PlanNode addProjections(
      PlanNode node, PlanNode sorted, List<Column> orderColumns) {
    if (!(node instanceof Project project)) {
      return sorted;
    }
    return PlanNodes.defineColumns(
        addProjections(project.input(), sorted, orderColumns),
        PlanNodes.concat(project.outputs(), orderColumns).stream().distinct().toList(),
        PlanNodes.mapByIndex(project.outputs(), project.expressions()));
  }
}

package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A plan node with its estimate and its measurements.
 *
 * @param isOutput whether this is the operator that stores the rows of a fragment's root {@code
 *     node}
 * @param nodeIndex the index in {@link FragmentRun#operators}
 * @param statistics null until a worker has reported
 */
public record PlanOperator(
    PlanNode node,
    boolean isOutput,
    int nodeIndex,
    boolean isPerBucket,
    double estimatedRowCount,
    @Nullable OperatorStatistics statistics,
    List<PlanOperator> inputs) {

  /** Returns the output operator of {@code fragment}. {@code run} is null if it has not started. */
  public static PlanOperator createTree(
      OptimizedPlan plan, Fragment fragment, @Nullable FragmentRun run) {
    TreeBuilder builder =
        new TreeBuilder(
            plan.prediction().operatorRowCounts().get(fragment.id()),
            run == null ? List.of() : run.operators(),
            plan.plan().layout().getTaskCount());
    PlanOperator root = builder.createOperator(fragment.root(), false);
    int index = builder.nextIndex;
    return new PlanOperator(
        root.node,
        true,
        index,
        false,
        root.estimatedRowCount,
        builder.findStatistics(index),
        List.of(root));
  }

  /** Returns the sum over the workers, or 0 without statistics. */
  public double getSum(OperatorMetric metric) {
    return statistics == null ? 0 : (double) statistics.getSum(metric);
  }

  /** Passes each operator of this tree and its depth to {@code action}, parents first. */
  void visitTree(int depth, ObjIntConsumer<PlanOperator> action) {
    action.accept(this, depth);
    for (PlanOperator input : inputs) {
      input.visitTree(depth + 1, action);
    }
  }

  private static final class TreeBuilder {
    private final List<Double> estimatedRowCounts;
    private final List<OperatorStatistics> statistics;
    private final int workerCount;
    private int nextIndex;

    TreeBuilder(
        List<Double> estimatedRowCounts, List<OperatorStatistics> statistics, int workerCount) {
      this.estimatedRowCounts = estimatedRowCounts;
      this.statistics = statistics;
      this.workerCount = workerCount;
    }

    PlanOperator createOperator(PlanNode node, boolean isPerBucket) {
      int index = nextIndex++;
      boolean isBroadcast =
          node instanceof Exchange exchange && exchange.routing() instanceof Routing.Broadcast;
      boolean runsPerBucket = isPerBucket && !(node instanceof Exchange);
      List<PlanOperator> inputs = new ArrayList<>();
      for (PlanNode child : node.children()) {
        inputs.add(createOperator(child, runsPerBucket || node instanceof PerBucket));
      }
      double rowCount = estimatedRowCounts.get(index) * (isBroadcast ? workerCount : 1);
      return new PlanOperator(
          node, false, index, runsPerBucket, rowCount, findStatistics(index), inputs);
    }

    @Nullable OperatorStatistics findStatistics(int index) {
      return statistics.isEmpty() ? null : statistics.get(index);
    }
  }
}

package dev.trivet.plan;

import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Values;
import java.util.List;

/** The memory that follows from a fragment's plan alone, whatever rows it meets. */
public final class FragmentSize {
  /** The values of one batch in every operator of a lane: 2,048 rows of 512 columns in all. */
  private static final int MAX_BATCH_VALUE_COUNT = 1 << 20;

  /** A decoded term or IN list value with its type, and its share of the message. */
  private static final int BYTES_PER_TERM = 160;

  private FragmentSize() {}

  /** Returns {@code batchRowCount}, or fewer rows for a fragment with many columns or operators. */
  public static int limitBatchRowCount(Fragment fragment, int batchRowCount) {
    long columnCount = 1;
    for (PlanNode node : Plans.findNodes(fragment.root(), PlanNode.class)) {
      columnCount += node.outputs().size();
    }
    return Math.clamp(MAX_BATCH_VALUE_COUNT / columnCount, 1, batchRowCount);
  }

  /** Returns the heap that a worker with a pool of {@code memoryBytes} has for all its plans. */
  public static long getMaxPlanBytes(long memoryBytes) {
    return (32 << 20) + memoryBytes / 8;
  }

  /** Returns the heap that a worker needs to receive and decode {@code plan}. */
  public static long estimatePlanBytes(QueryPlan plan) {
    return plan.fragments().stream()
        .map(Fragment::root)
        .mapToLong(FragmentSize::estimateTreeBytes)
        .sum();
  }

  /** Like {@link #estimatePlanBytes}, for {@code root} and its inputs. */
  public static long estimateTreeBytes(PlanNode root) {
    long bytes = 0;
    for (PlanNode node : Plans.findNodes(root, PlanNode.class)) {
      bytes += (long) node.outputs().size() * BYTES_PER_TERM;
      for (List<Expression> expressions : getExpressionLists(node)) {
        ExpressionSize size = ExpressionSize.of(expressions);
        bytes += (size.getTermCount() + size.getListValueCount()) * BYTES_PER_TERM;
        bytes += 3 * size.getConstantBytes();
      }
    }
    return bytes;
  }

  private static List<List<Expression>> getExpressionLists(PlanNode node) {
    return switch (node) {
      case Scan scan -> List.of(List.of(scan.filter()));
      case Filter filter -> List.of(List.of(filter.predicate()));
      case Join join -> List.of(List.of(join.residual()));
      case Project project -> List.of(project.expressions());
      case Expand expand -> expand.projections();
      case Values values -> values.rows();
      default -> List.of();
    };
  }
}

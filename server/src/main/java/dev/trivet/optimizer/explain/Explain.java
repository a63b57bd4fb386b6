package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.QueryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of EXPLAIN, and of EXPLAIN ANALYZE if there are statistics. */
public final class Explain {
  private Explain() {}

  /** Returns the lines of the text format. */
  public static List<String> toText(OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    return new TextExplainer(plan, new Measurements(statistics)).explain();
  }

  /** Returns the operators of the fragments that have started, parents first. */
  public static List<OperatorRow> listOperators(
      OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    OperatorProfile profile = OperatorProfile.create(plan, new Measurements(statistics));
    return profile.listRows(new PipelinePrinter(plan, profile));
  }

  /** Returns one JSON object. */
  public static String toJson(OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    return new JsonExplainer(plan, new Measurements(statistics)).explain();
  }
}

package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.QueryStatistics;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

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

  /** Returns the lines of either format for a query whose plan its user may not see. */
  public static List<String> summarizeHiddenPlan(
      @Nullable QueryStatistics statistics, double elapsedSeconds, boolean isJson) {
    String reason = "the query reads a view that hides rows or values from the current role";
    if (isJson) {
      ObjectNode root = JsonMapper.shared().createObjectNode().put("hidden_because", reason);
      if (statistics != null) {
        root.put("elapsed_seconds", elapsedSeconds)
            .put("row_count", statistics.resultRowCount())
            .putArray("operators");
      }
      root.putArray("segments");
      return List.of(root.toPrettyString());
    }
    String line = "The plan is hidden, because " + reason;
    return statistics == null
        ? List.of(line)
        : List.of(
            line,
            String.format(
                Locale.ROOT,
                "Result: %d rows in %.3f s",
                statistics.resultRowCount(),
                elapsedSeconds));
  }

  /** Returns one JSON object. */
  public static String toJson(OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    return new JsonExplainer(plan, new Measurements(statistics)).explain();
  }
}

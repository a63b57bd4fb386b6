package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.WorkerReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ExplainTest {
  private static final OptimizedPlan PLAN = TestPlanner.SILTMARK.planQuery(2);

  @Test
  void fitsANineTableJoinOnOneScreen() {
    List<String> lines = Explain.toText(PLAN, null);
    assertThat(lines).hasSizeLessThan(50);
    assertThat(lines.indexOf("Stages of segment 1:")).isBetween(8, 24);
    assertThat(String.join("\n", lines))
        .contains(
            "output result",
            "bottleneck ",
            "local per bucket",
            "replicated",
            "materialize_all: ",
            "more disk time: it stores ");
  }

  @Test
  void sumsEachWorkersMeasurementsOverFragments() {
    FragmentStatistics worker =
        new FragmentStatistics(100, 0.5, 0, 20, 30, 0, 0.25, 0.2, 0.2, 4000, 1, 7);
    QueryStatistics statistics =
        new QueryStatistics(
            0.02, 0, 3, 7, 0, 0, List.of(createRun(0, 2, 0, worker), createRun(1, 1, 1.5, worker)));
    JsonNode json = JsonMapper.shared().readTree(Explain.toJson(PLAN, statistics));
    JsonNode node = json.get("nodes").get(0);
    assertThat(node.get("disk_bytes").asLong()).isEqualTo(200);
    assertThat(node.get("peak_memory_bytes").asLong()).isEqualTo(4000);
    assertThat(node.get("finish_seconds").asDouble()).isEqualTo(2.5);
    JsonNode task = json.get("tasks").valueStream().toList().getLast();
    assertThat(task.get("fragment_id").asInt()).isEqualTo(1);
    assertThat(task.get("disk_busy_seconds").asDouble()).isEqualTo(0.5);
    assertThat(
            json.get("segments")
                .valueStream()
                .mapToInt(segment -> segment.get("join_count").asInt())
                .sum())
        .isEqualTo(8);
    assertThat(json.get("segments").get(0).get("attempt_count").asInt()).isEqualTo(2);
    assertThat(Explain.toText(PLAN, statistics))
        .anyMatch(line -> line.contains("actual 2.5k at 0.75 s"));
  }

  /** Each operator emits 1,234 rows on each of two workers. */
  private static FragmentRun createRun(
      int fragmentId, int attemptCount, double startSeconds, FragmentStatistics worker) {
    long[] metrics = new long[OperatorMetric.values().length];
    metrics[OperatorMetric.ROW_COUNT.ordinal()] = 1234;
    metrics[OperatorMetric.FINISH_NANOS.ordinal()] = 750_000_000;
    long[] none = {};
    int operatorCount =
        PLAN.prediction().operatorRowCounts().stream().mapToInt(List::size).max().orElseThrow() + 1;
    WorkerReport report =
        new WorkerReport(
            worker,
            new FragmentProgress(none, none, none, none, none),
            Collections.nCopies(operatorCount, metrics));
    return new FragmentRun(
        fragmentId,
        attemptCount,
        true,
        startSeconds,
        1,
        QueryStatistics.RangeStatistics.NONE,
        Map.of("a", worker, "b", worker),
        OperatorStatistics.combineReports(Map.of("a", report, "b", report)));
  }
}

package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.LaneReport;
import dev.trivet.io.LaneState;
import dev.trivet.io.LaneTimes;
import dev.trivet.io.cpu.ProcessUsage;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.OperatorMetric;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.WorkerActivity;
import dev.trivet.plan.WorkerReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ExplainTest {
  static final WorkerActivity ACTIVITY =
      new WorkerActivity(
          new LaneReport(
              2,
              LaneTimes.of(LaneState.DISK, 0.5),
              new LaneTimes(Map.of(LaneState.COMPUTING, 0.5, LaneState.CREDITS, 0.8)),
              0.25,
              0.9,
              Map.of("b", LaneTimes.of(LaneState.CREDITS, 0.8))),
          new ProcessUsage(0, 0, 0, 0, 0, 0, 0, 0),
          1000,
          2,
          0,
          0);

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
  void namesTheWaitsAndTheAwaitedWorker() {
    FragmentStatistics worker =
        new FragmentStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 7, ACTIVITY);
    QueryStatistics statistics =
        new QueryStatistics(0, 0, 3, 7, 0, List.of(), List.of(createRun(0, 1, 0, worker)));
    assertThat(Explain.toText(PLAN, statistics))
        .containsSequence(
            "Time of all lanes, 4.00 s:",
            "  Builds 25%: disk 25%",
            "  Probes 75%: computing 25%, credits 40%, finished 10%",
            "Waited for b 40%: credits 40%. Its rows are 1.0 times the median, and its CPU time per row 1.0 times:");
    JsonNode json = JsonMapper.shared().readTree(Explain.toJson(PLAN, statistics));
    assertThat(json.at("/awaited_workers/0/wait_seconds/credits").asDouble()).isEqualTo(1.6);
    assertThat(json.at("/nodes/0/lane_seconds/build/disk").asDouble()).isEqualTo(0.5);
  }

  @Test
  void sumsEachWorkersMeasurementsOverFragments() {
    FragmentStatistics worker =
        new FragmentStatistics(100, 0.5, 0, 20, 30, 0, 0.25, 0.2, 0.2, 4000, 1, 7, ACTIVITY);
    QueryStatistics statistics =
        new QueryStatistics(
            0.02,
            0,
            3,
            7,
            0,
            List.of(),
            List.of(createRun(0, 2, 0, worker), createRun(1, 1, 1.5, worker)));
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

package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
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
        new FragmentStatistics(
            100, 0.5, 0, 20, 30, 0, 0.25, 4000, 1, 7, Map.of(1, 1234L), Map.of(1, 0.75));
    QueryStatistics statistics =
        new QueryStatistics(
            0.02,
            0,
            3,
            7,
            0,
            List.of(
                new FragmentRun(
                    0, 2, 0, 1, QueryStatistics.RangeStatistics.NONE, Map.of("a", worker)),
                new FragmentRun(
                    1, 1, 1.5, 1, QueryStatistics.RangeStatistics.NONE, Map.of("a", worker))));
    JsonNode json = JsonMapper.shared().readTree(Explain.toJson(PLAN, statistics));
    JsonNode node = json.get("nodes").get(0);
    assertThat(node.get("disk_bytes").asLong()).isEqualTo(200);
    assertThat(node.get("peak_memory_bytes").asLong()).isEqualTo(4000);
    assertThat(node.get("finish_seconds").asDouble()).isEqualTo(2.5);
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
}

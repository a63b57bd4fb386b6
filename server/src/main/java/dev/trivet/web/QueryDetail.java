package dev.trivet.web;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.monitoring.QueryStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One query with its plan, as far as it has run.
 *
 * @param plan the output of EXPLAIN (ANALYZE, FORMAT JSON), or null if there is no plan
 * @param segmentInputs for each of the plan's segments, the indexes of the segments that it reads
 * @param otherCpuSeconds see {@link ResourceUsage#findOtherCpuSeconds}
 */
record QueryDetail(
    QueryStatus status,
    @Nullable JsonNode plan,
    List<List<Integer>> segmentInputs,
    Map<QueryProgress.Phase, Double> phaseSeconds,
    List<ResourceUsage> usages,
    double otherCpuSeconds) {
  static QueryDetail of(QueryRecord query, boolean isSuperuser) {
    QueryProgress progress = query.getProgress();
    Optional<QueryProgress.Profile> profile = progress.getVisibleProfile(isSuperuser);
    QueryStatistics statistics = profile.map(QueryProgress.Profile::statistics).orElse(null);
    OptimizedPlan plan = profile.map(QueryProgress.Profile::plan).orElse(null);
    return new QueryDetail(
        query.getStatus(QueryRecord.MAX_TEXT_LENGTH),
        plan == null ? null : explainPlan(plan, statistics),
        plan == null ? List.of() : findInputs(plan),
        progress.getPhaseSeconds(),
        statistics == null ? List.of() : ResourceUsage.summarizeAll(statistics),
        statistics == null ? 0 : ResourceUsage.findOtherCpuSeconds(statistics));
  }

  private static JsonNode explainPlan(OptimizedPlan plan, @Nullable QueryStatistics statistics) {
    return JsonMapper.shared().readTree(Explain.toJson(plan, statistics));
  }

  private static List<List<Integer>> findInputs(OptimizedPlan plan) {
    List<Segment> segments = plan.prediction().segments();
    List<List<Integer>> inputs =
        Stream.<List<Integer>>generate(ArrayList::new).limit(segments.size()).toList();
    for (Fragment fragment : plan.plan().fragments()) {
      int index = findSegment(segments, fragment.id(), Segment.NO_JOIN);
      if (index >= 0) {
        collectInputs(fragment.root(), index, segments, inputs);
      }
    }
    return inputs;
  }

  /** Visits {@code node}, which belongs to the segment at {@code index}. */
  private static void collectInputs(
      PlanNode node, int index, List<Segment> segments, List<List<Integer>> inputs) {
    int input =
        switch (node) {
          case PlanNode.ReadOutput read ->
              findSegment(segments, read.fragmentId(), Segment.NO_JOIN);
          case PlanNode.Join join ->
              findSegment(segments, segments.get(index).fragmentId(), join.id());
          default -> -1;
        };
    if (input >= 0) {
      inputs.get(index).add(input);
    }
    if (input >= 0 && node instanceof PlanNode.Join join) {
      collectInputs(join.left(), index, segments, inputs);
      collectInputs(join.right(), input, segments, inputs);
    } else {
      node.children().forEach(child -> collectInputs(child, index, segments, inputs));
    }
  }

  private static int findSegment(List<Segment> segments, int fragmentId, int consumerJoinId) {
    return IntStream.range(0, segments.size())
        .filter(
            index ->
                segments.get(index).fragmentId() == fragmentId
                    && segments.get(index).consumerJoinId() == consumerJoinId)
        .findAny()
        .orElse(-1);
  }
}

package dev.trivet.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.TestPlanner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointPlannerTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 7, 11})
  void segmentThatRepartitionsAmongHundredsOfSmallWorkersGetsNoRanges(int queryNumber) {
    OptimizedPlan plan = TestPlanner.SILTMARK.planQuery(queryNumber);
    CheckpointPlanner planner =
        new CheckpointPlanner(plan, plan.plan().layout(), TestPlanner.SILTMARK.resources());
    assertThat(plan.plan().fragments())
        .allMatch(fragment -> planner.planCheckpoints(fragment).isEmpty());
  }
}

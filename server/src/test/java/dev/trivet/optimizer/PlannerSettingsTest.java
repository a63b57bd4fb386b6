package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.cost.Work;
import org.junit.jupiter.api.Test;

class PlannerSettingsTest {
  private static final Work DISK_BOUND_BACKLOG = new Work(8, 4, 2, 0);

  @Test
  void loadAwarePlanningPricesTheBusiestResourceHighest() {
    PlannerSettings enabled = PlannerSettings.DEFAULT.withValue("trivet.load_aware_planning", "on");

    assertThat(enabled.withBacklog(DISK_BOUND_BACKLOG).diskRateFactor()).isEqualTo(0.5);
    assertThat(enabled.withBacklog(DISK_BOUND_BACKLOG).linkRateFactor()).isEqualTo(0.75);
    assertThat(enabled.withBacklog(Work.NONE)).isEqualTo(enabled);
    assertThat(PlannerSettings.DEFAULT.withBacklog(DISK_BOUND_BACKLOG))
        .isEqualTo(PlannerSettings.DEFAULT);
  }
}

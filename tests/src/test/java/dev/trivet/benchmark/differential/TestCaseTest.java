package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TestCaseTest {
  private static final String FORCED_OPTIMIZATIONS = "trivet.forced_optimizations";

  @Test
  void settingsForceEveryOptimizationThatCanBeForced() {
    Set<Optimization> drawn = EnumSet.noneOf(Optimization.class);
    for (long seed = 0; seed < 500; seed++) {
      String statement = TestCase.generateSettings(new Choices(seed)).getLast();
      assertThat(statement).startsWith("SET " + FORCED_OPTIMIZATIONS);
      drawn.addAll(parseForcedOptimizations(statement.split("'", -1)[1]));
    }

    assertThat(drawn)
        .containsExactlyElementsOf(
            Arrays.stream(Optimization.values()).filter(Optimization::canBeForced).toList());
  }

  private static Set<Optimization> parseForcedOptimizations(String value) {
    return PlannerSettings.DEFAULT.withValue(FORCED_OPTIMIZATIONS, value).forcedOptimizations();
  }
}

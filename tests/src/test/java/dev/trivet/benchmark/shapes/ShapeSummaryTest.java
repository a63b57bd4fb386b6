package dev.trivet.benchmark.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeSummaryTest {
  @Test
  void countsSlowAndFailedDefaultsAsRegret() {
    List<ShapeResult> results =
        """
        a/keyed/close default measured 2 2.3 2.4 5:result
        a/keyed/close right_deep measured 2 2.0 2.1 5:result
        a/keyed/slow default measured 1 4.0 4.1 5:result
        a/keyed/slow left_deep stopped 9 4.2 4.2 5:result
        a/keyed/slow right_deep measured 2 2.0 2.1 5:result
        a/keyed/failed default failed 1 Infinity Infinity 5:result
        a/keyed/failed right_deep failed 1 Infinity Infinity 5:result
        a/keyed/unrivaled default measured 1 1.0 1.0 5:result
        a/keyed/unrivaled uniform stopped 2 3.0 3.0 5:result
        """
            .lines()
            .map(ShapeResult::parse)
            .toList();
    assertThat(new ShapeSummary(results).format())
        .contains(
            "uniform: at least 3.00 times the default's time (geometric mean of 1)",
            "regret in a/keyed/slow: 4.00 s against 2.00 s of right_deep")
        .anyMatch(line -> line.startsWith("regret: 1 of 3 cases"));
  }
}
